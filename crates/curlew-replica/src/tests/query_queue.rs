//! The order in which query workers get their jobs, when their answers are written, and how large those are.

use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::link::LinkResponse;
use curlew_queue::{FAIRNESS_DELAY, Share};
use curlew_script::Interpreter;
use curlew_state::State;
use curlew_types::Auth;
use curlew_types::limits::MAX_QUERY_WAIT_MS;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::{START_MS, TestHost};
use crate::executor::BlamedWork;
use crate::query_batch::JobBatch;
use crate::query_queue::{Job, QueryQueue};
use crate::query_worker::{QueryRequest, QueryWork};
use crate::room_access::RuleEvaluator;
use crate::{LinkId, Outbox, Output, ReplyAddress};

fn submit_jobs(queue: &QueryQueue, now: Duration, subject: &str, job_count: usize) {
    submit_link_jobs(queue, now, LinkId(1), subject, job_count);
}

fn submit_link_jobs(queue: &QueryQueue, now: Duration, link: LinkId, subject: &str, job_count: usize) {
    let version = State::new().publish();
    let create_request = |_| QueryRequest {
        work: QueryWork::Call(ReplyAddress::new(link, 1)),
        share: Share::Calls("read".into()),
        version: version.clone(),
        time_ms: 0,
        auth: Arc::new(Auth { subject: Some(subject.into()), ..Auth::ANONYMOUS }),
        rooms: Vec::new(),
        call: None,
        is_time_confirmed: false,
    };
    queue.submit(now, (0..job_count).map(create_request), &mut Outbox::new("n1".into()));
}

/// Returns a worker's next job, and the number of answers that it writes before it.
fn exchange_job(queue: &QueryQueue, now: Duration, finished: Option<&Job>) -> (Option<Job>, usize) {
    exchange_batched_job(queue, now, finished, &JobBatch::default())
}

fn exchange_batched_job(
    queue: &QueryQueue,
    now: Duration,
    finished: Option<&Job>,
    batch: &JobBatch,
) -> (Option<Job>, usize) {
    let mut outbox = Outbox::new("n1".into());
    let job = queue.exchange_job(
        now,
        finished.map(|job| (job, Some(LinkResponse::Subscribed { id: 1 }))),
        batch,
        &mut outbox,
    );
    (job, count_answers(&mut outbox))
}

fn count_answers(outbox: &mut Outbox) -> usize {
    outbox.drain().filter(|output| matches!(output, Output::Link(..))).count()
}

#[test]
fn slow_callers_leave_a_worker_free() {
    let (queue, now) = (QueryQueue::new(2), Duration::from_millis(100));
    submit_jobs(&queue, Duration::ZERO, "slow", 10);
    let slow_job = exchange_job(&queue, Duration::ZERO, None).0.unwrap();
    assert!(exchange_job(&queue, now, None).0.is_none());

    submit_jobs(&queue, now, "fast", 1);
    assert_eq!(exchange_job(&queue, now, None).0.unwrap().request.auth.subject.as_deref(), Some("fast"));
    let (next_job, answer_count) = exchange_job(&queue, now, Some(&slow_job));
    assert_eq!((next_job.is_some(), answer_count), (true, 1));
}

#[test]
fn a_batch_that_two_workers_share_is_answered_with_one_write() {
    let (queue, now) = (QueryQueue::new(2), Duration::from_millis(100));
    submit_jobs(&queue, now, "ann", 3);
    let [first, second] = [(); 2].map(|()| exchange_job(&queue, now, None).0.unwrap());
    let (third, first_count) = exchange_job(&queue, now, Some(&first));
    let counts = [
        first_count,
        exchange_job(&queue, now, Some(&second)).1,
        exchange_job(&queue, now, third.as_ref()).1,
    ];
    assert_eq!(counts, [0, 0, 3]);
}

#[test]
fn another_worker_takes_over_the_jobs_and_the_answers_behind_a_slow_query() {
    let (queue, now) = (QueryQueue::new(2), Duration::from_millis(100));
    submit_jobs(&queue, now, "ann", 2);
    submit_jobs(&queue, now, "bob", 1);
    let first = exchange_job(&queue, now, None).0.unwrap();
    let (_slow_job, answer_count) = exchange_job(&queue, now, Some(&first));
    assert_eq!(answer_count, 0);
    let (job, answer_count) = exchange_job(&queue, now + Duration::from_millis(1), None);
    assert_eq!((job.unwrap().request.auth.subject.as_deref(), answer_count), (Some("bob"), 1));
}

#[test]
fn a_slow_query_in_a_workers_batch_gives_back_the_rest_and_counts_against_its_own_caller() {
    let (queue, batch, now) = (QueryQueue::new(2), JobBatch::default(), Duration::from_millis(100));
    for (subject, job_count) in [("ann", 2), ("slow", 2), ("bob", 3)] {
        submit_jobs(&queue, Duration::ZERO, subject, job_count);
    }
    let mut slow_job = None;
    for _ in 0..3 {
        slow_job = exchange_batched_job(&queue, Duration::ZERO, slow_job.as_ref(), &batch).0;
    }
    assert!(exchange_job(&queue, Duration::ZERO, None).0.is_none());

    let (mut job, mut answer_count) = exchange_job(&queue, now, None);
    assert_eq!(answer_count, 2);
    while let Some(finished) = job {
        assert_eq!(finished.request.auth.subject.as_deref(), Some("bob"));
        let (next_job, next_count) = exchange_job(&queue, now, Some(&finished));
        (job, answer_count) = (next_job, answer_count + next_count);
    }
    let (job, next_count) = exchange_batched_job(&queue, now, slow_job.as_ref(), &batch);
    assert_eq!((job.unwrap().request.auth.subject.as_deref(), answer_count + next_count), (Some("slow"), 6));
}

/// Runs one worker from `FAIRNESS_DELAY` on until the queue is empty. Returns the subjects in the order of their jobs.
fn run_backlog(queue: &QueryQueue, run_time: Duration) -> Vec<Arc<str>> {
    let (batch, mut now, mut subjects) = (JobBatch::default(), FAIRNESS_DELAY, Vec::new());
    let mut job = exchange_batched_job(queue, now, None, &batch).0;
    while let Some(finished) = job {
        subjects.extend(finished.request.auth.subject.clone());
        now += run_time;
        job = exchange_batched_job(queue, now, Some(&finished), &batch).0;
    }
    subjects
}

#[test]
fn a_worker_takes_a_backlog_of_several_links_as_one_batch() {
    let (queue, batch, now) = (QueryQueue::new(2), JobBatch::default(), FAIRNESS_DELAY);
    (0..10).for_each(|index| submit_link_jobs(&queue, Duration::ZERO, LinkId(index), &index.to_string(), 1));
    let mut job = exchange_batched_job(&queue, now, None, &batch).0;
    assert!(exchange_job(&queue, now, None).0.is_none());

    let (mut job_count, mut outbox) = (0, Outbox::new("n1".into()));
    while let Some(finished) = job {
        job_count += 1;
        let answer = Some(LinkResponse::Subscribed { id: finished.request.work.get_link().0 });
        job = queue.exchange_job(now, Some((&finished, answer)), &batch, &mut outbox);
    }
    let is_on_own_link = |output: &Output| matches!(output, Output::Link(link, LinkResponse::Subscribed { id }) if link.0 == *id);
    assert_eq!((job_count, outbox.drain().filter(is_on_own_link).count()), (10, 10));
}

#[test]
fn batches_keep_a_backlog_fair_between_callers() {
    for run_time_us in [2, 20, 2_000] {
        let queue = QueryQueue::new(2);
        submit_jobs(&queue, Duration::ZERO, "heavy", 2_000);
        submit_jobs(&queue, Duration::ZERO, "light", 100);
        let subjects = run_backlog(&queue, Duration::from_micros(run_time_us));
        let last_light_index = subjects.iter().rposition(|subject| &**subject == "light").unwrap();
        assert_eq!(subjects.len(), 2_100);
        assert!(last_light_index < 300, "{last_light_index} with runs of {run_time_us} µs");
    }
}

#[test]
fn jobs_that_have_waited_too_long_are_refused() {
    let (queue, mut outbox) = (QueryQueue::new(1), Outbox::new("n1".into()));
    submit_jobs(&queue, Duration::ZERO, "ann", 5);
    submit_jobs(&queue, Duration::from_millis(1), "ann", 7);
    queue.tick(Duration::from_millis(MAX_QUERY_WAIT_MS), &mut outbox);
    assert_eq!(count_answers(&mut outbox), 5);
}

#[test]
fn the_refusals_of_one_authorization_keep_only_their_codes_past_a_size() {
    let mut evaluator = RuleEvaluator {
        version: &State::new().publish(),
        time_ms: START_MS,
        interpreter: &mut Interpreter::new(TestHost(|_: &str| {})),
        random: &mut ChaCha8Rng::seed_from_u64(1),
        blamed_work: &BlamedWork::default(),
        has_timed_refusal: false,
    };
    let (refused, _) = evaluator.check_rooms(&Auth::ANONYMOUS, &vec!["missing".into(); 100_000]).unwrap();
    let [first, last] = [0, 99_999].map(|index| &refused[index].1);
    assert_eq!(first.code, last.code);
    assert!(first.message.contains("missing") && last.message.contains("join it alone"), "{first}, {last}");
}
