//! Work that waits in vain for the memory that another call holds.

use std::rc::Rc;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use curlew_protocol::access::{AccessCheck, AccessVerdict, GrantId};
use curlew_script::{Host, Interpreter, LogLevel, limit_call_memory};
use curlew_types::{Auth, ErrorOutcome, Position, Seq, SystemCode};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::slow_calls::{Leader, create_interpreter, create_json_call};
use super::{START_MS, create_state};
use crate::room_access::{AccessJob, RuleEvaluator};
use crate::{LinkId, ReplyAddress};

/// Keeps a call that has allocated its buffer running, until the sender of `release` is dropped.
struct BlockingHost {
    allocated: Sender<()>,
    release: Receiver<()>,
}

impl Host for BlockingHost {
    fn read_clock(&self) -> Duration {
        Duration::ZERO
    }

    fn write_log(&self, _level: LogLevel, _source: &str, message: &str) {
        if message == "allocated" {
            self.allocated.send(()).unwrap();
            self.release.recv().unwrap_err();
        }
    }
}

fn evaluate_rules<T>(interpreter: &mut Interpreter, evaluate: impl FnOnce(RuleEvaluator<'_>) -> T) -> T {
    let (version, random) = (&create_state().publish(), &mut ChaCha8Rng::from_seed([0; 32]));
    evaluate(RuleEvaluator {
        version,
        time_ms: START_MS,
        interpreter,
        random,
        blamed_work: &Default::default(),
        has_timed_refusal: false,
    })
}

fn create_auth() -> Arc<Auth> {
    Arc::new(Auth { subject: Some("ann".into()), ..Auth::ANONYMOUS })
}

fn check_large_room(interpreter: &mut Interpreter) -> Result<usize, Option<SystemCode>> {
    let result = evaluate_rules(interpreter, |mut evaluator| {
        evaluator.check_rooms(&create_auth(), &["largeRoom".into()])
    });
    result.map(|(refused, _)| refused.len()).map_err(|error| error.system_code())
}

/// The cases run side by side, because each waits for the whole timeout.
#[test]
fn work_that_gets_no_memory_is_refused_or_postponed_and_leaves_no_record() {
    // The budget has 32 MiB, so one call at a time can have its buffer.
    limit_call_memory(256 << 20);
    let ((allocated, has_allocated), (release_sender, release)) = (channel(), channel());
    let holder =
        std::thread::spawn(|| check_large_room(&mut Interpreter::new(BlockingHost { allocated, release })));
    has_allocated.recv().unwrap();
    let cases: [fn(); 3] = [
        || {
            let mut leader = Leader::start();
            leader.send_call(create_json_call("allocate", 1, 1, "{}"));
            leader.run_job();
            assert_eq!(leader.list_outcomes(), []);
            let refusal = (leader.refusals[0].system_code(), leader.refusals[0].outcome);
            assert_eq!(refusal, (Some(SystemCode::Overloaded), ErrorOutcome::NotExecuted));
        },
        || {
            let result = check_large_room(&mut create_interpreter(Rc::default()).borrow_mut());
            assert_eq!(result, Err(Some(SystemCode::Overloaded)));
        },
        || {
            let (auth, through) = (create_auth(), Position::end_of(Seq(0)));
            let check = AccessCheck {
                missing_after: None,
                is_for_history: false,
                grant: GrantId(1),
                auth,
                room: "largeRoom".into(),
                through,
                search: None,
            };
            let job = AccessJob {
                address: ReplyAddress::new(LinkId(1), 1),
                checks: [check].into(),
                needs_permits: false,
            };
            let checked =
                evaluate_rules(&mut create_interpreter(Rc::default()).borrow_mut(), |mut evaluator| {
                    job.run(&mut evaluator, &mut Default::default())
                });
            assert!(matches!(checked.results[..], [(_, Err(AccessVerdict::Postponed))]));
        },
    ];
    let threads = cases.map(std::thread::spawn);
    let mut leader = Leader::start();
    leader.send_call(create_json_call("scheduleAllocation", 1, 1, "{}"));
    leader.run_job();
    assert_eq!(leader.task_outcomes, [""; 0]);
    threads.into_iter().for_each(|thread| thread.join().unwrap());

    drop(release_sender);
    assert_eq!(holder.join().unwrap(), Ok(0));
    leader.run_jobs_until(Duration::from_secs(2));
    assert_eq!(leader.task_outcomes, ["large"]);
}
