//! A listener on each gateway queues slow joins and then a token refresh, and its subject is revoked meanwhile.
//! Only its first token allows its room, and the revocation covers only that one.

use std::time::Duration;

use curlew_gateway::token::TokenKey;
use curlew_protocol::frame::{ClientFrame, ServerFrame};
use curlew_types::{Cursor, Seq};

use super::{ms, run_scenario};
use crate::application::{Mutation, USER_ROLE, format_room};
use crate::host::SECRET;

const SLOW_JOIN_COUNT: u64 = 30;

fn mint_token(roles: &[String], issue_time_ms: u64) -> String {
    TokenKey::new(&SECRET).mint("listener", roles, issue_time_ms, Duration::from_secs(3600)).unwrap()
}

#[test]
fn a_queued_refresh_does_not_keep_the_room_of_a_revoked_token() {
    run_scenario::<3>(|world, members| {
        let clients = members.map(|gateway| {
            let client = world.add_scripted_client(
                gateway,
                mint_token(&[USER_ROLE.to_owned()], world.get_time_ms() - 10_000),
            );
            let join = ClientFrame::Join { id: 0, rooms: vec![format_room(0)], query: None, after: None };
            world.send_scripted_frame(client, join);
            client
        });
        world.wait_until("every listener has joined", |world| {
            let is_joined = |frame: &ServerFrame| matches!(frame, ServerFrame::Joined { .. });
            world.clients.scripted.iter().all(|client| client.frames.iter().any(is_joined))
        });
        // A cursor past the last record makes a join wait for a periodic read barrier.
        let after = Some(Cursor::end_of(world.checker.newest_cursor.unwrap().epoch, Seq(1 << 40)));
        let token = mint_token(&[], world.get_time_ms() + 1_000);
        for client in clients {
            for id in 1..=SLOW_JOIN_COUNT {
                world.send_scripted_frame(
                    client,
                    ClientFrame::Join { id, rooms: Vec::new(), query: None, after },
                );
            }
            world.send_scripted_frame(client, ClientFrame::Authenticate { token: token.clone() });
        }
        world.run_for(ms(50));
        for mutation in [Mutation::RevokeListeners, Mutation::Post { zones: vec![0], padding_bytes: 0 }] {
            let call = world.start_mutation(members[0], mutation);
            assert_eq!(world.wait_for_commit(call), None);
        }
        world.run_for(ms(5_000));
        for client in &world.clients.scripted {
            let event = client.frames.iter().find(|frame| matches!(frame, ServerFrame::Events { .. }));
            assert_eq!(event, None, "an event has followed the revocation");
            let last_frame = client.frames.last();
            assert!(
                matches!(last_frame, Some(ServerFrame::Closed { error }) if &*error.code == "token_revoked"),
                "{last_frame:?}"
            );
        }
    });
}
