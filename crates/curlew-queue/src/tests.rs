//! The order and the limits of a fair queue.

use super::*;

/// Its run time in milliseconds is its size too.
struct TestItem {
    share: Share,
    caller: Caller,
    run_time_ms: u64,
}

impl QueueItem for TestItem {
    fn get_share(&self) -> &Share {
        &self.share
    }

    fn get_caller(&self) -> &Caller {
        &self.caller
    }

    fn size_bytes(&self) -> usize {
        self.run_time_ms as usize
    }
}

fn create_item(procedure: &str, caller: impl ToString, run_time_ms: u64) -> TestItem {
    TestItem { share: Share::Calls(procedure.into()), caller: Some(caller.to_string().into()), run_time_ms }
}

fn run_next(queue: &mut FairQueue<TestItem>) -> u64 {
    let item = queue.pop().unwrap();
    queue.charge(&item, Duration::from_millis(item.run_time_ms));
    item.run_time_ms
}

#[test]
fn callers_get_equal_time_rather_than_equal_counts() {
    let mut queue = FairQueue::default();
    (0..50).for_each(|_| queue.push_back(create_item("update", "bob", 100)));
    (0..500).for_each(|_| queue.push_back(create_item("update", "ann", 1)));
    queue.enable_fairness();
    let slow_count = (0..505).filter(|_| run_next(&mut queue) == 100).count();
    assert_eq!((slow_count, queue.get_size().0), (5, 45));
}

#[test]
fn a_procedure_with_many_callers_gets_the_time_of_a_procedure_with_one() {
    let mut queue = FairQueue::default();
    (0..1_000).for_each(|index| queue.push_back(create_item("flood", index, 2)));
    (0..200).for_each(|_| queue.push_back(create_item("accept", "ann", 1)));
    queue.enable_fairness();
    let flood_count = (0..300).filter(|_| run_next(&mut queue) == 2).count();
    let flood_ids = FlowIds::new(&Share::Calls("flood".into()), &None);
    assert_eq!((flood_count, queue.count_share_items(flood_ids)), (100, 900));
}

#[test]
fn a_stream_of_new_callers_starves_nobody() {
    let mut queue = FairQueue::default();
    (0..2).for_each(|_| queue.push_back(create_item("update", "bob", 10)));
    queue.enable_fairness();
    let mut slow_count = 0;
    for index in 0..100 {
        queue.push_back(create_item("update", index, 1));
        slow_count += usize::from(run_next(&mut queue) == 10);
    }
    assert_eq!(slow_count, 2);
}

#[test]
fn a_command_goes_first_in_either_order() {
    for is_fair in [false, true] {
        let mut queue = FairQueue::default();
        (0..10).for_each(|index| queue.push_back(create_item("loop", index, 1_000)));
        if is_fair {
            queue.enable_fairness();
        }
        queue.push_back(TestItem { share: Share::Commands, ..create_item("", "root", 7) });
        assert_eq!([run_next(&mut queue), run_next(&mut queue)], [7, 1_000]);
    }
}

#[test]
fn one_caller_fills_three_quarters_at_most() {
    for (max_count, max_bytes) in [(100, usize::MAX), (usize::MAX, 200)] {
        let mut queue = FairQueue::default();
        while queue.has_capacity_for(&create_item("update", "bob", 2), max_count, max_bytes) {
            queue.push_back(create_item("update", "bob", 2));
        }
        assert_eq!(queue.get_size().0, 75);
        assert!(queue.has_capacity_for(&create_item("update", "ann", 2), max_count, max_bytes));
    }
}

#[test]
fn many_callers_of_one_procedure_leave_capacity_for_another() {
    let (mut queue, mut caller_count) = (FairQueue::default(), 0);
    while queue.has_capacity_for(&create_item("flood", caller_count, 1), 700, usize::MAX) {
        queue.push_back(create_item("flood", caller_count, 1));
        caller_count += 1;
    }
    assert_eq!(caller_count, 600);
    assert!(queue.has_capacity_for(&create_item("accept", 0, 1), 700, usize::MAX));
}

#[test]
fn expired_items_leave_every_flow() {
    let mut queue = FairQueue::default();
    for run_time_ms in [1, 2] {
        (0..6).for_each(|index| queue.push_back(create_item(["a", "b"][index % 2], index % 3, run_time_ms)));
    }
    queue.enable_fairness();
    assert_eq!(queue.take_expired(|item| item.run_time_ms == 1).len(), 6);
    assert_eq!(queue.get_size(), (6, 12));
    assert_eq!(queue.take_expired(|_| true).len(), 6);
    assert!(queue.is_empty() && queue.peek().is_none());
}
