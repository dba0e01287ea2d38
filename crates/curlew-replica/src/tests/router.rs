//! The router of a cluster of one node.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::access::{AccessCheck, AccessRequest, AccessResponse, AccessVerdict, GrantId};
use curlew_protocol::admin::AdminRequest;
use curlew_protocol::link::{Call, CallMode, LinkRequest, LinkResponse, MemberStatus, Role};
use curlew_script::Compiler;
use curlew_state::{StateConfig, Version};
use curlew_types::limits::MAX_PENDING_BYTES;
use curlew_types::{Arguments, Auth, Dialect, Epoch, LogIndex, NodeName, Payload, Release, Term};

use super::executor::Leader;
use super::slow_calls::{create_interpreter, create_json_call};
use super::{create_call, create_now, create_state, receive_call};
use crate::peer_message::{MemberReport, PeerMessage};
use crate::router::ConsensusView;
use crate::{
    DriverInput, ExecutorInput, LinkId, MIN_WATCH_WORKER_COUNT, Now, Outbox, Output, QueryWorker,
    ReplicaConfig, Router, RouterInput, StateMachine, Subscriptions, WatchQueue,
};

const LINK: LinkId = LinkId(1);
const NOW: Duration = Duration::from_secs(100);

pub(super) fn run_router(router: &mut Router, now: Duration, inputs: Vec<RouterInput>) -> Vec<Output> {
    let mut outbox = Outbox::new("n1".into());
    inputs.into_iter().for_each(|input| router.handle_input(create_now(now), input, &mut outbox));
    router.run_step(create_now(now), &mut outbox);
    outbox.drain().collect()
}

/// Returns the view at `now` of a node that leads.
pub(super) fn create_view(now: Duration) -> Box<ConsensusView> {
    let name = NodeName::from("n1");
    let member = MemberStatus {
        name: name.clone(),
        peer_address: String::new(),
        voter: true,
        lost: false,
        replica: false,
        round_trip_us: None,
        client_url: None,
        environment_hash: None,
        zone: None,
        role: None,
        applied_seq: None,
        ready: false,
    };
    Box::new(ConsensusView {
        observed_at: now,
        cluster_id: Some(1),
        epoch: super::EPOCH,
        role: Role::Leader,
        leader: Some(name),
        term: Term(1),
        members: vec![member],
        leader_commit_index: LogIndex(1),
        writable_after: Some(LogIndex(1)),
        has_majority: true,
        is_settled: true,
        is_removed: false,
        not_ready_reason: None,
        loss_delay: Duration::ZERO,
        majority_round_trips: Default::default(),
    })
}

fn create_config() -> ReplicaConfig {
    ReplicaConfig::new("n1".into(), [].into(), [0; 32])
}

/// Returns a router that leads, and that is available from its next step on.
fn start_router() -> Router {
    let mut router = Router::new(&create_config());
    let inputs = vec![
        RouterInput::LinkOpened(LINK),
        RouterInput::Applied { version: create_state().publish(), index: LogIndex(1), records: None },
        RouterInput::Consensus(create_view(NOW)),
    ];
    run_router(&mut router, NOW, inputs);
    router
}

#[test]
fn a_new_leader_starts_its_actions_only_once_it_has_applied_the_earlier_records() {
    let source = r#"import { action } from "@curlew/server";
        export const notify = action({ request: () => ({ url: "http://localhost" }) });"#;
    let mut state = curlew_state::State::new();
    state.set_epoch(super::EPOCH, Default::default());
    let version = super::deploy_source(state, source, "", 0).publish();
    let (mut router, mut now) = (Router::new(&create_config()), NOW);
    let mut check_leadership = |applied_index, writable_after: Option<u64>| {
        now += Duration::from_secs(1);
        let view = ConsensusView { writable_after: writable_after.map(LogIndex), ..*create_view(now) };
        let inputs = vec![
            RouterInput::Applied { version: version.clone(), index: LogIndex(applied_index), records: None },
            RouterInput::Consensus(Box::new(view)),
        ];
        let find_leadership = |output| match output {
            Output::Integrations(crate::IntegrationsInput::SetLeadership(leadership)) => leadership,
            _ => None,
        };
        // The leadership itself does not wait, because it renews the former leader's lease on its attempts.
        run_router(&mut router, now, inputs).into_iter().find_map(find_leadership).unwrap().is_caught_up
    };
    assert!(!check_leadership(2, None));
    assert!(!check_leadership(2, Some(3)));
    assert!(check_leadership(3, Some(3)));
    // A refused proposal or a failed handover does not stop the term's claims.
    assert!(check_leadership(3, None));
    assert!(check_leadership(3, Some(9)));
}

#[test]
fn a_compiler_mismatch_spreads_to_the_members_that_compile_with_the_same_release() {
    // Returns the report that a node with `compiler` sends after it has received `report`.
    let exchange_reports = |compiler: &Arc<Compiler>, report: Option<MemberReport>| {
        let mut view = create_view(NOW);
        view.members.push(MemberStatus { name: "n2".into(), ..view.members[0].clone() });
        let mut inputs = vec![RouterInput::SetCompiler(compiler.clone()), RouterInput::Consensus(view)];
        inputs.extend(report.map(|report| RouterInput::MemberReported("n2".into(), report)));
        let outputs = run_router(&mut Router::new(&create_config()), NOW, inputs);
        let find_report = |output| match output {
            Output::Peer(_, PeerMessage::MemberReport(report)) => Some(report),
            _ => None,
        };
        outputs.into_iter().find_map(find_report).unwrap()
    };
    let [first, second, upgraded, disabled] = [true, true, true, false].map(Compiler::new);
    exchange_reports(&second, Some(exchange_reports(&first, None)));
    assert!(second.is_enabled());

    first.record_mismatch();
    let report = exchange_reports(&second, Some(exchange_reports(&first, None)));
    assert!(!second.is_enabled());
    let restarted = Compiler::new(true);
    exchange_reports(&restarted, Some(report.clone()));
    assert!(!restarted.is_enabled());

    assert!(!exchange_reports(&disabled, Some(report.clone())).has_compiler_mismatch);
    let release = Release { number: "0.0.1".to_owned(), ..report.release.clone() };
    exchange_reports(&upgraded, Some(MemberReport { release, ..report }));
    assert!(upgraded.is_enabled());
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

#[test]
fn a_barrier_of_the_previous_history_holds_no_read_after_a_recovery() {
    let mut router = start_router();
    let answer_barrier = |router: &mut Router, outputs: Vec<Output>, index| {
        let ids = outputs.into_iter().filter_map(|output| match output {
            Output::Driver(DriverInput::RequestBarrier(id)) => Some(id),
            _ => None,
        });
        run_router(router, NOW, ids.map(|id| RouterInput::BarrierReached(id, LogIndex(index))).collect())
    };
    let create_read = |id| {
        let (auth, request) = (
            Arc::new(Auth::ANONYMOUS),
            AdminRequest::ReadLog { from: None, epoch: None, tables: Vec::new() },
        );
        RouterInput::LinkRequests(LINK, vec![LinkRequest::Admin { id, auth, request }])
    };
    let outputs = run_router(&mut router, NOW, vec![create_read(1)]);
    answer_barrier(&mut router, outputs, 100);

    let mut state = create_state();
    state.set_epoch(Epoch(u64::MAX), StateConfig::default());
    let founding = RouterInput::Applied {
        version: state.publish(),
        index: LogIndex(2),
        records: Some(Default::default()),
    };
    let view =
        RouterInput::Consensus(Box::new(ConsensusView { epoch: Epoch(u64::MAX), ..*create_view(NOW) }));
    let outputs = run_router(&mut router, NOW, vec![view, founding, create_read(2)]);
    let outputs = answer_barrier(&mut router, outputs, 2);
    let reads = outputs.iter().filter(|output| matches!(output, Output::Driver(DriverInput::ReadLog(..))));
    assert_eq!(reads.count(), 2);
}

#[test]
fn a_node_serves_no_read_until_it_has_applied_the_epoch_of_consensus() {
    let view = Box::new(ConsensusView { epoch: Epoch(u64::MAX), ..*create_view(NOW) });
    let after = Some(create_state().publish().cursor());
    let join = LinkRequest::Authorize {
        id: 1,
        resumed_from: None,
        auth: Arc::new(Auth::ANONYMOUS),
        rooms: Vec::new(),
        query: None,
        after,
    };
    let inputs = vec![RouterInput::Consensus(view), RouterInput::LinkRequests(LINK, vec![join])];
    let is_refusal = |output: &Output| matches!(output, Output::Link(_, LinkResponse::Authorized { result: Err(error), .. }) if &*error.code == "unavailable");
    assert!(run_router(&mut start_router(), NOW, inputs).iter().any(is_refusal));
}

#[test]
fn a_join_that_names_an_unknown_room_or_query_waits_for_a_barrier() {
    let after = Some(create_state().publish().cursor());
    for (room, query, expects_barrier) in
        [("$deploys", None, false), ("newRoom", None, true), ("$deploys", Some("newQuery"), true)]
    {
        let query = query.map(|name| (name.into(), create_call(name, 1).arguments));
        let auth = Arc::new(Auth::ANONYMOUS);
        let join = LinkRequest::Authorize {
            id: 1,
            resumed_from: None,
            auth,
            rooms: vec![room.into()],
            query,
            after,
        };
        assert_eq!(has_requested_barrier(join), expects_barrier, "{room}");
    }
}

fn has_requested_barrier(request: LinkRequest) -> bool {
    let outputs = run_router(&mut start_router(), NOW, vec![RouterInput::LinkRequests(LINK, vec![request])]);
    outputs.iter().any(|output| matches!(output, Output::Driver(DriverInput::RequestBarrier(_))))
}

#[test]
fn a_read_with_an_unknown_argument_or_without_a_role_waits_for_a_barrier() {
    let (after, auth) = (Some(create_state().publish().cursor()), Arc::new(Auth::ANONYMOUS));
    let create_join = |room: &str, query| LinkRequest::Authorize {
        id: 1,
        resumed_from: None,
        auth: Arc::clone(&auth),
        rooms: vec![room.into()],
        query,
        after,
    };
    assert!(has_requested_barrier(create_join("staffRoom", None)));
    // The router does not validate large arguments.
    let large_json = format!(r#"{{"text":"{}"}}"#, "x".repeat(5_000));
    for (name, json, expects_barrier) in [
        ("getNull", "{}", false),
        ("getNull", r#"{"filter":1}"#, true),
        ("getStaffNull", "{}", true),
        ("findNull", r#"{"text":"x"}"#, false),
        ("findNull", &large_json, true),
    ] {
        let arguments = Arguments { payload: Payload::from_json(json).unwrap(), dialect: Dialect::Json };
        let join = create_join("$deploys", Some((name.into(), arguments.clone())));
        let call = Call {
            auth: Arc::clone(&auth),
            name: name.into(),
            arguments,
            mode: CallMode::Query { after },
            refusal: None,
        };
        let requests = [join, LinkRequest::Call { id: 1, call }];
        assert_eq!(requests.map(has_requested_barrier), [expects_barrier; 2], "{name} {json}");
    }
}

#[test]
fn large_queries_that_wait_for_a_barrier_fill_only_their_callers_share() {
    const QUERY_BYTES: usize = 1 << 20;
    let payload = Payload::from_json(format!(r#"{{"text":"{}"}}"#, "x".repeat(QUERY_BYTES))).unwrap();
    let count_admitted = |router: &mut Router, subject: &str, query_count: usize| {
        let call = Call {
            auth: Arc::new(Auth { subject: Some(subject.into()), ..Auth::ANONYMOUS }),
            name: "findNull".into(),
            arguments: Arguments { payload: payload.clone(), dialect: Dialect::Json },
            mode: CallMode::Query { after: None },
            refusal: None,
        };
        let requests =
            (0..query_count as u64).map(|id| LinkRequest::Call { id, call: call.clone() }).collect();
        let outputs = run_router(router, NOW, vec![RouterInput::LinkRequests(LINK, requests)]);
        query_count - outputs.iter().filter(|output| matches!(output, Output::Link(..))).count()
    };
    let mut router = start_router();
    run_router(&mut router, NOW, Vec::new());
    let share_count = MAX_PENDING_BYTES / 4 * 3 / QUERY_BYTES;
    assert_eq!(count_admitted(&mut router, "ann", 200), share_count);
    assert_eq!(count_admitted(&mut router, "bob", 1), 1);
    run_router(&mut router, NOW, vec![RouterInput::BarrierReached(share_count as u64 + 1, LogIndex(1))]);
    assert_eq!(count_admitted(&mut router, "ann", 200), share_count);
}

/// Returns whether `request` is allowed, and the barriers that it took, on a node that applies `committed` only for a barrier.
fn check_access_on_stale_node(request: LinkRequest, committed: &Version) -> (bool, usize) {
    let check_count = match &request {
        LinkRequest::Access(AccessRequest::Check { checks, .. }) => checks.len(),
        _ => 0,
    };
    let mut router = start_router();
    let queue = router.get_receiver().get_query_queue().clone();
    let mut worker = QueryWorker::new(queue, create_interpreter(Rc::default()), [0; 32]);
    let watch_queue = WatchQueue::new(MIN_WATCH_WORKER_COUNT);
    let mut subscriptions = Subscriptions::new(&create_config(), router.get_receiver(), watch_queue);
    let start = LinkRequest::StartStream { after: None, is_movable: false };
    let (mut inputs, mut barrier_count) = (vec![RouterInput::LinkRequests(LINK, vec![start, request])], 0);
    for _ in 0..10 {
        let mut outputs = run_router(&mut router, NOW, std::mem::take(&mut inputs));
        let mut outbox = Outbox::new("n1".into());
        (0..3).for_each(|_| _ = worker.run_step(create_now(NOW), &mut outbox));
        for output in outputs.extract_if(.., |output| matches!(output, Output::Subscriptions(_))) {
            let Output::Subscriptions(input) = output else { unreachable!() };
            subscriptions.handle_input(create_now(NOW), input, &mut outbox);
        }
        outputs.extend(outbox.drain());
        for output in outputs {
            match output {
                Output::Router(input) => inputs.push(input),
                Output::Driver(DriverInput::RequestBarrier(id)) => {
                    barrier_count += 1;
                    let (version, index) = (committed.clone(), LogIndex(2));
                    inputs.push(RouterInput::Applied { version, index, records: None });
                    inputs.push(RouterInput::BarrierReached(id, index));
                }
                Output::Link(_, LinkResponse::Authorized { result, .. }) => {
                    return (result.unwrap().refused.is_empty(), barrier_count);
                }
                Output::Link(_, LinkResponse::Access(AccessResponse::Checked { verdicts, .. })) => {
                    assert_eq!(verdicts.len(), check_count);
                    return match verdicts[..] {
                        [AccessVerdict::Watched, ..] => (true, barrier_count),
                        [AccessVerdict::Refused(..), ..] => (false, barrier_count),
                        _ => panic!("expected a final verdict, got {verdicts:?}"),
                    };
                }
                _ => {}
            }
        }
    }
    panic!("the request got no answer")
}

#[test]
fn a_room_refusal_that_read_the_time_is_decided_after_a_barrier() {
    let stale = create_state().publish();
    let renewed = {
        let mut leader = Leader::new(create_state(), Duration::ZERO, 1);
        leader.grant_permit();
        let call = create_json_call("add", 1, 1, r#"{"id":1,"line":""}"#);
        leader.send_input(ExecutorInput::Calls(vec![receive_call(Duration::ZERO, call)]));
        (0..2).for_each(|_| leader.run_step(Duration::ZERO));
        leader.state.publish()
    };
    let (auth, after) = (Arc::new(Auth { subject: Some("ann".into()), ..Auth::ANONYMOUS }), stale.cursor());
    for (room, committed, expected) in [
        ("leasedRoom", &renewed, (true, 1)),
        ("leasedRoom", &stale, (false, 1)),
        ("countedRoom", &renewed, (false, 0)),
    ] {
        let (auth, through) = (Arc::clone(&auth), after.position);
        let check = AccessCheck {
            missing_after: None,
            is_for_history: false,
            grant: GrantId(1),
            auth: auth.clone(),
            room: room.into(),
            through,
            search: None,
        };
        let requests = [
            LinkRequest::Access(AccessRequest::Check { id: 1, checks: vec![check], after }),
            LinkRequest::Authorize {
                id: 1,
                resumed_from: None,
                auth,
                rooms: vec![room.into()],
                query: None,
                after: Some(after),
            },
        ];
        assert_eq!(
            requests.map(|request| check_access_on_stale_node(request, committed)),
            [expected; 2],
            "{room}"
        );
    }
}

#[test]
fn a_check_needs_no_barrier_for_another_callers_refusal_that_read_the_time() {
    let version = create_state().publish();
    let create_check = |(id, room): (u64, &&str)| AccessCheck {
        missing_after: None,
        is_for_history: false,
        grant: GrantId(id),
        auth: Arc::new(Auth { subject: Some(format!("user{id}").into()), ..Auth::ANONYMOUS }),
        room: (*room).into(),
        through: version.cursor().position,
        search: None,
    };
    let count_barriers = |rooms: &[&str]| {
        let checks = (1..).zip(rooms).map(create_check).collect();
        let request = AccessRequest::Check { id: 1, checks, after: version.cursor() };
        check_access_on_stale_node(LinkRequest::Access(request), &version).1
    };
    assert_eq!(count_barriers(&["countedRoom"]), 0);
    assert_eq!(
        count_barriers(&["countedRoom", "leasedRoom"]),
        0,
        "a check waits for the barrier of another caller's refusal"
    );
}

#[test]
fn a_command_that_arrives_long_after_its_link_opened_is_refused() {
    let send_request = |request: AdminRequest, now: Now| {
        let (mut router, mut outbox) = (start_router(), Outbox::new("n1".into()));
        let request = LinkRequest::Admin { id: 1, auth: Arc::new(Auth::ANONYMOUS), request };
        router.handle_input(now, RouterInput::LinkRequests(LINK, vec![request]), &mut outbox);
        outbox.drain().find_map(|output| match output {
            Output::Driver(DriverInput::Admin(_, _, deadline)) => Some(deadline),
            _ => None,
        })
    };
    let create_removal = || AdminRequest::RemoveMember { name: "n2".into() };
    let [prompt, late] = [1, 6].map(|delay_s| create_now(NOW + Duration::from_secs(delay_s)));
    assert_eq!(send_request(create_removal(), prompt), Some(NOW + Duration::from_secs(5)));
    assert_eq!(send_request(create_removal(), late), None);
    let after_suspension = Now { wall_ms: late.wall_ms, ..prompt };
    assert_eq!(send_request(create_removal(), after_suspension), None);
}
