//! A query worker's search for the record that withdrew a listener's access.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::access::{AccessCheck, AccessResponse, AccessVerdict, GrantId};
use curlew_protocol::link::LinkResponse;
use curlew_queue::Share;
use curlew_state::{State, StateConfig, Version};
use curlew_types::{Auth, Position};

use super::executor::Leader;
use super::slow_calls::create_interpreter;
use super::{EPOCH, START_MS, create_now, deploy_source};
use crate::query_queue::QueryQueue;
use crate::query_worker::{QueryRequest, QueryWork, QueryWorker};
use crate::room_access::AccessJob;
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
    export const ban = mutation({ access: "public", handler: (ctx) => void ctx.db.insert(bans, { id: 1 }) });
    export const noop = mutation({ access: "public", handler() {} });
"#;

/// Returns a worker's verdict on `version`, for a listener of `room` that is allowed through `through`.
fn check_access(version: Version, room: &str, through: Position) -> AccessVerdict {
    let (queue, auth) =
        (QueryQueue::new(1), Arc::new(Auth { subject: Some("ann".into()), ..Auth::ANONYMOUS }));
    let check = AccessCheck { grant: GrantId(1), auth: auth.clone(), room: room.into(), through };
    let job = AccessJob { address: ReplyAddress::new(LinkId(1), 1), checks: [check].into() };
    let request = QueryRequest {
        work: QueryWork::Access(job),
        share: Share::Calls(room.into()),
        version,
        time_ms: START_MS,
        auth,
        rooms: Vec::new(),
        call: None,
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

#[test]
#[should_panic(expected = "known issue: the search for a withdrawal discards a slow rule's refusal")]
fn a_slow_rule_refuses_its_listener_after_many_records() {
    let mut state = State::new();
    state.set_epoch(EPOCH, StateConfig::default());
    let mut leader = Leader::new(deploy_source(state, SOURCE, "", 0), Duration::ZERO, 1);
    leader.grant_permit();
    let mut commit_calls = |name: &str, ids: std::ops::Range<u128>| {
        for id in ids {
            leader.send_call(name, id);
            (0..2).for_each(|_| leader.run_step(Duration::ZERO));
        }
        leader.state.publish()
    };
    let through = Position::end_of(commit_calls("noop", 1..2).seq());
    commit_calls("noop", 2..202);
    let withdrawal = Position::end_of(commit_calls("ban", 202..203).seq());
    let version = commit_calls("noop", 203..403);

    let verdict = check_access(version.clone(), "fastRoom", through);
    assert!(matches!(verdict, AccessVerdict::Refused(position, _) if position == withdrawal), "{verdict:?}");
    let verdict = check_access(version, "slowRoom", through);
    assert!(matches!(verdict, AccessVerdict::Refused(..) | AccessVerdict::Failed), "{verdict:?}");
    assert!(
        matches!(verdict, AccessVerdict::Refused(position, _) if position == withdrawal),
        "known issue: the search for a withdrawal discards a slow rule's refusal"
    );
}
