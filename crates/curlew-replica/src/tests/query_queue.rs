//! The order in which query workers get their jobs, and which jobs are refused.

use std::sync::Arc;
use std::time::Duration;

use curlew_state::State;
use curlew_types::Auth;

use crate::query_queue::QueryQueue;
use crate::query_worker::QueryRequest;
use crate::{LinkId, Outbox, Output, QueryWork, ReplyAddress};

fn submit_jobs(queue: &QueryQueue, now_ms: u64, subject: &str, job_count: usize) {
    let version = State::new().publish();
    for _ in 0..job_count {
        let request = QueryRequest {
            work: QueryWork::Call(ReplyAddress { link: LinkId(1), id: 1, call: None }),
            version: version.clone(),
            time_ms: 0,
            auth: Arc::new(Auth { subject: Some(subject.into()), ..Auth::ANONYMOUS }),
            rooms: Vec::new(),
            call: None,
        };
        queue.submit(Duration::from_millis(now_ms), request, &mut Outbox::new("n1".into()));
    }
}

#[test]
fn slow_callers_leave_a_worker_free() {
    let (queue, outbox) = (QueryQueue::new(2), &mut Outbox::new("n1".into()));
    let now = Duration::from_millis(100);
    submit_jobs(&queue, 0, "slow", 10);
    let (slow_id, _) = queue.start_job(Duration::ZERO, outbox).unwrap();
    assert!(queue.start_job(now, outbox).is_none());

    submit_jobs(&queue, 100, "fast", 1);
    assert_eq!(queue.start_job(now, outbox).unwrap().1.auth.subject.as_deref(), Some("fast"));
    queue.finish_job(now, slow_id, outbox);
    assert!(matches!(outbox.drain().collect::<Vec<_>>()[..], [Output::QueryWorker(_)]));
    assert!(queue.start_job(now, outbox).is_some());
}

#[test]
fn a_lasting_backlog_is_shed_and_a_burst_is_not() {
    let (queue, outbox) = (QueryQueue::new(2), &mut Outbox::new("n1".into()));
    // Runs two jobs a millisecond, and returns the number of refusals.
    let mut run_for = |range_ms: std::ops::Range<u64>, arrival_count| {
        for now_ms in range_ms {
            let now = Duration::from_millis(now_ms);
            submit_jobs(&queue, now_ms, "ann", arrival_count);
            for _ in 0..2 {
                if let Some((id, _)) = queue.start_job(now, outbox) {
                    queue.finish_job(now, id, outbox);
                }
            }
        }
        outbox.drain().filter(|output| matches!(output, Output::Link(..))).count()
    };
    assert_eq!(run_for(5_000..5_001, 800) + run_for(5_001..7_000, 1), 0);
    // All of the excess is refused, but for the 50 ms of arrivals that still wait.
    assert!(run_for(7_000..9_000, 4).abs_diff(2 * 2_000 - 4 * 50) <= 4);
}
