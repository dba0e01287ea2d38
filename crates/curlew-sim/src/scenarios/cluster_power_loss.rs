//! All five nodes lose power at the instant of an acknowledgement, while later calls are in flight. A node
//! that answered or emitted before a majority had synced would lose that call.

use super::{ms, run_scenario};
use crate::application::Mutation;
use crate::host::Exit;

#[test]
fn a_power_loss_of_all_nodes_loses_no_acknowledged_write() {
    run_scenario(|world, members: [_; 5]| {
        for gateway in members {
            let session = world.add_session(vec![gateway]);
            for _ in 0..20 {
                world.mutate_in_session(session, Mutation::Post { zones: vec![0], padding_bytes: 0 });
            }
            world.step_until("a call is answered", |world| {
                !world.clients.sessions[session].replies.is_empty()
            });
            members.into_iter().for_each(|host| world.stop_process(host, Exit::PowerLoss));
            world.run_for(ms(10));
            members.into_iter().for_each(|host| world.start_process(host));
            world.check_progress();
            assert_eq!(world.clients.sessions[session].replies.len(), 20);
        }
    });
}
