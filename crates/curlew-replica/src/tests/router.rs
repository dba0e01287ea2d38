//! The router of a cluster of one node.

use std::time::Duration;

use curlew_protocol::link::{Call, CallMode, LinkRequest, LinkResponse, MemberStatus, Role};
use curlew_types::limits::MAX_FORWARDED_CALL_AGE_MS;
use curlew_types::{LogIndex, NodeName, SystemCode, Term};

use super::{START_MS, create_call, create_now, create_state};
use crate::router::ConsensusView;
use crate::{
    ExecutorInput, ForwardedCall, LinkId, Outbox, Output, ReplicaConfig, Router, RouterInput, StateMachine,
};

const LINK: LinkId = LinkId(1);
const NOW: Duration = Duration::from_secs(100);

fn run_router(router: &mut Router, now: Duration, inputs: Vec<RouterInput>) -> Vec<Output> {
    let mut outbox = Outbox::new("n1".into());
    inputs.into_iter().for_each(|input| router.handle_input(create_now(now), input, &mut outbox));
    router.run_step(create_now(now), &mut outbox);
    outbox.drain().collect()
}

/// Returns a router that leads, and that is available from its next step on.
fn start_router() -> Router {
    let name = NodeName::from("n1");
    let mut router = Router::new(&ReplicaConfig::new(name.clone(), [].into(), [0; 32]));
    let member = MemberStatus {
        name: name.clone(),
        peer_address: String::new(),
        voter: true,
        role: None,
        applied_seq: None,
        ready: false,
    };
    let view = ConsensusView {
        observed_at: NOW,
        role: Role::Leader,
        leader: Some(name),
        term: Term(1),
        members: vec![member],
        leader_commit_index: LogIndex(1),
        has_majority: true,
        is_settled_voter: true,
        is_removed: false,
        not_ready_reason: None,
    };
    let inputs = vec![
        RouterInput::LinkOpened(LINK),
        RouterInput::Applied { version: create_state().publish(), index: LogIndex(1), records: None },
        RouterInput::Consensus(Box::new(view)),
    ];
    run_router(&mut router, NOW, inputs);
    router
}

/// The gateway may have sent the call to another node meanwhile, and that outcome may have expired.
#[test]
fn an_http_mutation_that_the_network_delayed_is_not_forwarded() {
    let mut router = start_router();
    let mut send_call = |id: u64, age_ms: u64| {
        let ForwardedCall { auth, name, arguments, call_id, .. } = create_call("noop", id.into());
        let mode =
            CallMode::Any { call_id, after: None, sent_ms: START_MS + NOW.as_millis() as u64 - age_ms };
        let request = LinkRequest::Call { id, call: Call { auth, name, arguments, mode } };
        let outputs = run_router(&mut router, NOW, vec![RouterInput::LinkRequests(LINK, vec![request])]);
        let get_verdict = |output| match output {
            Output::Executor(ExecutorInput::Calls(_)) => Some(Ok(())),
            Output::Link(_, LinkResponse::Reply { result, .. }) => Some(Err(result.err()?.system_code())),
            _ => None,
        };
        outputs.into_iter().filter_map(get_verdict).collect::<Vec<_>>()
    };
    assert_eq!(send_call(1, MAX_FORWARDED_CALL_AGE_MS), [Ok(())]);
    assert_eq!(send_call(2, MAX_FORWARDED_CALL_AGE_MS + 1), [Err(Some(SystemCode::CallExpired))]);
}

#[test]
fn an_available_node_asks_its_executor_once_to_load_the_bundle() {
    let mut router = start_router();
    let is_load = |output: &Output| matches!(output, Output::Executor(ExecutorInput::LoadBundle(_)));
    let load_counts = [100, 200].map(|delay_ms| {
        run_router(&mut router, NOW + Duration::from_millis(delay_ms), Vec::new())
            .iter()
            .filter(|output| is_load(output))
            .count()
    });
    assert_eq!(load_counts, [1, 0]);
}
