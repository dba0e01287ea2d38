//! A member is removed while the old leader is paused. Asked to add that member again, the old leader
//! finds it in its own configuration, and must not report that as a success.

use std::cell::Cell;
use std::rc::Rc;

use curlew_protocol::admin::AdminRequest;
use curlew_protocol::link::Role;

use super::{ms, run_scenario};
use crate::host::ThreadKind;
use crate::network::{Closure, list_routes_between};

#[test]
fn a_change_that_needs_no_entry_is_answered_only_by_a_confirmed_leader() {
    run_scenario(|world, [deposed, first, second, third, removed]| {
        let partition = list_routes_between(&[deposed], &[first, second, third, removed]);
        world.close_routes(&partition, Closure::Drop);
        world.stall_threads(deposed, &ThreadKind::ALL, ms(4000));
        let name = world.servers[removed].name.clone();
        world.faults.members = vec![first, second, third];
        world.repeat_admin_request(AdminRequest::RemoveMember { name: name.clone() }, |_| {});
        world.wait_until("the pause has ended", |world| world.faults.active_count == 0);
        assert!(world.get_node_status(removed).is_removed);

        let is_answered = Rc::new(Cell::new(false));
        let answer = Rc::clone(&is_answered);
        let request = AdminRequest::AddMember { peer_address: name.to_string(), name };
        world.send_admin_request(deposed, request, move |_, _| answer.set(true));
        world.run_for(ms(200));
        assert_eq!(world.get_node_status(deposed).role, Role::Leader);
        assert!(!is_answered.get());

        world.open_routes(&partition);
        world.faults.members.extend([deposed, removed]);
    });
}
