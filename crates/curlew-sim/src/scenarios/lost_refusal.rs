//! The leader refuses a session's mutation without a record, and only its memory lets the next one run.

use curlew_types::{ErrorOutcome, SystemCode};

use super::{accept_job, ms, run_scenario};
use crate::application::{Defect, Mutation};
use crate::host::Exit;
use crate::network::Closure;

const INVALID_CALL: Mutation = Mutation::Invalid(Defect::InvalidArguments);

/// The resend finds the session past its number. It has no outcome, which proves that it never ran.
#[test]
fn a_call_whose_refusal_was_lost_is_reported_as_not_executed() {
    run_scenario(|world, [_, first_gateway, second_gateway]| {
        let session = world.add_session(vec![first_gateway, second_gateway]);
        world.run_for(ms(200));
        let socket = world.clients.sessions[session].socket.unwrap();
        world.set_socket_capacity(socket, Some(0));
        let refused_call = world.mutate_in_session(session, INVALID_CALL);
        let next_call = world.mutate_in_session(session, accept_job(0, 1));
        assert_eq!(world.wait_for_commit(next_call), None);
        assert!(world.clients.sessions[session].replies.is_empty());

        world.wait_until("the calls have ended", |world| world.clients.is_idle());
        let error = world.clients.sessions[session].replies[&refused_call].result.as_ref().unwrap_err();
        assert_eq!(
            (error.system_code(), error.outcome),
            (Some(SystemCode::CallSkipped), ErrorOutcome::NotExecuted)
        );
    });
}

/// The next leader knows nothing of the refusal, and would hold the next mutation for 2 s.
#[test]
fn the_mutation_behind_a_refused_one_does_not_wait_at_the_next_leader() {
    run_scenario(|world, [leader, gateway, _]| {
        let session = world.add_session(vec![gateway]);
        world.run_for(ms(200));
        let client = world.clients.sessions[session].host;
        world.close_routes(&[(gateway, client)], Closure::Hold);
        let refused_call = world.mutate_in_session(session, INVALID_CALL);
        world.run_for(ms(50));
        // It names the refused call as its previous one, because the client has no reply yet.
        world.restart_process(leader, Exit::Kill, ms(5000));
        let next_call = world.mutate_in_session(session, accept_job(0, 1));
        world.open_routes(&[(gateway, client)]);

        world.step_until("another node leads", |world| world.find_leader().is_some());
        world.run_for(ms(500));
        assert!(world.checker.has_committed(next_call));
        let error = world.clients.sessions[session].replies[&refused_call].result.as_ref().unwrap_err();
        assert_eq!(error.system_code(), Some(SystemCode::InvalidArguments));
    });
}
