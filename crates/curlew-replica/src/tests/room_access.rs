//! A query worker's search for the record that withdrew a listener's access.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::access::{AccessCheck, AccessResponse, AccessVerdict, GrantId, WithdrawalSearch};
use curlew_protocol::link::LinkResponse;
use curlew_queue::Share;
use curlew_script::TopLevelBudget;
use curlew_state::{State, StateConfig, Version};
use curlew_types::{Auth, Payload, Position};

use super::executor::Leader;
use super::slow_calls::create_interpreter;
use super::{EPOCH, START_MS, create_now, deploy_source};
use crate::query_queue::QueryQueue;
use crate::query_worker::{QueryRequest, QueryWork, QueryWorker};
use crate::room_access::{AccessJob, RuleEvaluator};
use crate::{LinkId, Outbox, Output, ReplyAddress, RouterInput, StateMachine};

/// Each `slow` line advances the worker's clock by 100 ms.
const SOURCE: &str = r#"
    import { mutation, room, t, table } from "@curlew/server";
    export const bans = table({ id: t.int() }, { primaryKey: "id" });
    const createRule = (lineCount) => (ctx) => {
      for (let index = 0; index < lineCount; index++) console.log("slow");
      return ctx.db.get(bans, 1) === null;
    };
    export const fastRoom = room({ key: null, access: createRule(1) });
    export const slowRoom = room({ key: null, access: createRule(2) });
    export const slowestRoom = room({ key: null, access: createRule(9) });
    export const scanningRoom = room({ key: null, access: (ctx) => ctx.db.scan(bans, { limit: 1 })[0]?.id !== 1 });
    export const fill = mutation({ access: "public", handler(ctx) {
      for (let id = 2; id < 1100; id++) ctx.db.insert(bans, { id });
    } });
    export const ban = mutation({ access: "public", handler: (ctx) => void ctx.db.insert(bans, { id: 1 }) });
    export const noop = mutation({ access: "public", handler() {} });
"#;

/// Returns a worker's verdict on `version`, for a listener of `room` that is allowed through `through`.
/// Like a gateway, it asks again while the search continues.
fn check_access(version: Version, room: &str, mut through: Position) -> AccessVerdict {
    let mut search = None;
    for _ in 0..20 {
        match run_job(version.clone(), room, through, search) {
            AccessVerdict::Searching(position, next_search) => {
                (through, search) = (position, Some(next_search))
            }
            verdict => return verdict,
        }
    }
    panic!("the search does not end")
}

fn run_job(
    version: Version,
    room: &str,
    through: Position,
    search: Option<WithdrawalSearch>,
) -> AccessVerdict {
    let (queue, auth) =
        (QueryQueue::new(1), Arc::new(Auth { subject: Some("ann".into()), ..Auth::ANONYMOUS }));
    let check = AccessCheck {
        missing_after: None,
        is_for_history: false,
        grant: GrantId(1),
        auth: auth.clone(),
        room: room.into(),
        through,
        search,
    };
    let job =
        AccessJob { address: ReplyAddress::new(LinkId(1), 1), checks: [check].into(), needs_permits: false };
    let request = QueryRequest {
        work: QueryWork::Access(job),
        share: Share::Calls(room.into()),
        version,
        time_ms: START_MS,
        auth,
        rooms: Vec::new(),
        call: None,
        is_time_confirmed: false,
    };
    let mut outbox = Outbox::new("n1".into());
    queue.submit(Duration::ZERO, std::iter::once(request), &mut outbox);
    let mut worker = QueryWorker::new(queue, create_interpreter(Rc::default()), [0; 32]);
    (0..3).for_each(|_| _ = worker.run_step(create_now(Duration::ZERO), &mut outbox));
    let verdict = outbox.drain().find_map(|output| match output {
        Output::Router(RouterInput::AccessChecked(mut checked)) => checked.results.remove(0).1.err(),
        Output::Link(_, LinkResponse::Access(AccessResponse::Checked { verdicts, .. })) => {
            verdicts.first().cloned()
        }
        _ => None,
    });
    verdict.expect("the worker allowed the listener, or did not answer")
}

/// Returns a function that commits a call of a procedure for each id, and returns the next version.
fn start_leader() -> impl FnMut(&str, std::ops::Range<u128>) -> Version {
    let mut state = State::new();
    state.set_epoch(EPOCH, StateConfig::default());
    let mut leader = Leader::new(deploy_source(state, SOURCE, "", 0), Duration::ZERO, 1);
    leader.grant_permit();
    move |name, ids| {
        for id in ids {
            leader.send_call(name, id);
            (0..2).for_each(|_| leader.run_step(Duration::ZERO));
        }
        leader.state.publish()
    }
}

#[test]
fn a_slow_rule_refuses_its_listener_after_many_records() {
    let mut commit_calls = start_leader();
    let through = Position::end_of(commit_calls("noop", 1..2).seq());
    commit_calls("noop", 2..202);
    let withdrawal = Position::end_of(commit_calls("ban", 202..203).seq());
    let version = commit_calls("noop", 203..403);
    for room in ["fastRoom", "slowRoom", "slowestRoom"] {
        let verdict = check_access(version.clone(), room, through);
        let AccessVerdict::Refused(position, refused_seq, _) = verdict else { panic!("{room}: {verdict:?}") };
        assert_eq!((position, refused_seq), (withdrawal, withdrawal.seq), "{room}");
    }
}

#[test]
fn a_refusal_names_a_later_record_if_the_node_lacks_the_state_at_the_hold() {
    let mut commit_calls = start_leader();
    let through = Position::end_of(commit_calls("noop", 1..2).seq());
    commit_calls("fill", 2..3);
    let version = commit_calls("ban", 3..4);
    let verdict = check_access(version.clone(), "scanningRoom", through);
    let AccessVerdict::Refused(position, refused_seq, _) = verdict else { panic!("{verdict:?}") };
    assert_eq!((position, refused_seq), (through, version.seq()));
}

#[test]
fn a_slow_rule_runs_only_briefly_beside_other_callers_checks() {
    let source = SOURCE.replace(
        r#"console.log("slow");"#,
        r#"{ console.log("slow"); for (let step = 0; step < 100_000; step++); }"#,
    );
    let mut state = State::new();
    state.set_epoch(EPOCH, StateConfig::default());
    let (version, clock) = (deploy_source(state, &source, "", 0).publish(), Rc::default());
    let checks = [("ann", "slowestRoom"), ("bob", "scanningRoom")].map(|(subject, room)| AccessCheck {
        missing_after: None,
        is_for_history: false,
        grant: GrantId(1),
        auth: Arc::new(Auth { subject: Some(subject.into()), ..Auth::ANONYMOUS }),
        room: room.into(),
        through: version.cursor().position,
        search: None,
    });
    let interpreter = create_interpreter(Rc::clone(&clock));
    let mut evaluator = RuleEvaluator {
        version: &version,
        time_ms: START_MS,
        interpreter: &mut interpreter.borrow_mut(),
        random: &mut rand::SeedableRng::seed_from_u64(0),
        blamed_work: &Default::default(),
        has_timed_refusal: false,
    };
    let job =
        AccessJob { address: ReplyAddress::new(LinkId(1), 1), checks: checks.into(), needs_permits: false };
    let results = job.run(&mut evaluator, &mut Default::default()).results;
    assert!(matches!(results[..], [(_, Err(AccessVerdict::Failed)), (_, Ok(_))]));
    assert_eq!(clock.get(), Duration::from_millis(100), "the whole rule takes 900 ms");
}

/// Resumes five times from before a deploy that grants access, on an interpreter with `share_bytes` for top levels.
/// Returns how many top levels have run, and whether each resume has found the grant.
fn resume_across_deploy(share_bytes: usize, other_tokens: &[Arc<Auth>]) -> (u128, bool) {
    let create_source = |result: &str| {
        format!(
            r#"import {{ room }} from "@curlew/server";
            console.log("slow");
            export const team = room({{ key: null, access: (ctx) => {result} }});"#
        )
    };
    let mut state = State::new();
    state.set_epoch(EPOCH, StateConfig::default());
    let mut state = deploy_source(state, &create_source("ctx.auth.roles.length > 0"), "", 0);
    let after = Position { seq: state.publish().seq(), index: 0 };
    let version = deploy_source(state, &create_source("true"), "", 1).publish();
    let (auth, rooms) = (Auth { subject: Some("ann".into()), ..Auth::ANONYMOUS }, ["team".into()]);
    let clock = Rc::default();
    let interpreter = Rc::into_inner(create_interpreter(Rc::clone(&clock))).unwrap().into_inner();
    let mut evaluator = RuleEvaluator {
        version: &version,
        time_ms: START_MS,
        interpreter: &mut interpreter.with_top_level_budget(TopLevelBudget::new(share_bytes, usize::MAX)),
        random: &mut rand::SeedableRng::seed_from_u64(0),
        blamed_work: &Default::default(),
        has_timed_refusal: false,
    };
    let grant_counts = [(); 5].map(|()| {
        assert_eq!(evaluator.check_rooms(&auth, &rooms).unwrap().0, []);
        evaluator.list_late_grants(&auth, other_tokens, rooms.iter(), after).unwrap().len()
    });
    (clock.get().as_millis() / 100, grant_counts == [1; 5])
}

#[test]
fn a_rule_of_the_previous_bundle_runs_only_if_both_bundles_fit() {
    assert_eq!(resume_across_deploy(usize::MAX, &[]), (2, true));
    assert_eq!(resume_across_deploy(1, &[]).0, 1);
}

#[test]
#[should_panic(expected = "known issue: a large top level hides a grant")]
fn a_resume_finds_the_grant_of_a_deploy_whose_top_level_is_large() {
    assert!(resume_across_deploy(1, &[]).1, "known issue: a large top level hides a grant");
}

#[test]
fn an_earlier_token_covers_a_resume_only_if_it_had_not_expired_at_the_grant() {
    for (expiry_ms, expects_grant) in [(START_MS + 1_000, false), (START_MS - 1_000, true)] {
        let claims = Payload::from_value(&serde_json::json!({ "exp": expiry_ms / 1_000 })).unwrap();
        let token =
            Auth { subject: Some("ann".into()), roles: vec!["member".into()], claims, ..Auth::ANONYMOUS };
        assert_eq!(resume_across_deploy(usize::MAX, &[token.into()]).1, expects_grant, "exp {expiry_ms} ms");
    }
}
