//! The forum's calls, and the state that they leave when they run one at a time.

use std::collections::{BTreeMap, VecDeque};
use std::sync::LazyLock;

use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use crate::closed_loop::Answer;
use crate::{ViolationKind, Violations};

/// The same as in `app.ts`.
const RETAINED_POST_COUNT: usize = 4;
const BOARD_COUNT: u8 = 3;
const MAX_BODY_BYTES: u32 = 60_000;

/// A slice of a fixed random text.
#[derive(Clone, Copy, Debug)]
pub struct Body {
    offset: u32,
    length: u32,
}

impl Body {
    pub fn get_text(self) -> &'static str {
        const TEXT_BYTES: usize = 8 << 20;
        static TEXT: LazyLock<String> =
            LazyLock::new(|| Alphanumeric.sample_string(&mut SmallRng::seed_from_u64(0), TEXT_BYTES));
        &TEXT[self.offset as usize % (TEXT_BYTES - MAX_BODY_BYTES as usize)..][..self.length as usize]
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Call {
    Post { thread_index: u32, body: Body },
    Vote { thread_index: u32, board_index: u8 },
}

impl Call {
    /// A fifth of the calls are votes. One post in a hundred has 1 to 60 KB, and the others 20 to 400 bytes.
    pub fn draw_call(rng: &mut SmallRng, thread_index: u32) -> Self {
        if rng.random_bool(0.2) {
            return Self::Vote { thread_index, board_index: rng.random_range(0..BOARD_COUNT) };
        }
        let lengths = if rng.random_bool(0.01) { 1_000..=MAX_BODY_BYTES } else { 20..=400 };
        Self::Post { thread_index, body: Body { offset: rng.random(), length: rng.random_range(lengths) } }
    }
}

pub fn format_slug(thread_index: u32) -> String {
    format!("thread-{:08x}", thread_index.wrapping_mul(0x9e37_79b1))
}

pub fn format_board(board_index: u8) -> String {
    format!("board-{board_index}")
}

#[derive(Clone, Default)]
struct Thread {
    revision: u64,
    /// The id and the body of each retained post, oldest first.
    posts: VecDeque<(u64, Body)>,
}

pub struct Model {
    threads: Vec<Thread>,
    vote_counts: BTreeMap<String, u64>,
    last_post_id: u64,
}

impl Model {
    /// Runs the calls of `answers` in their order, and checks each result.
    pub fn replay_answers(
        thread_count: u32,
        answers: &[Answer<Call, Vec<u64>>],
        violations: &mut Violations,
    ) -> Self {
        let threads = vec![Thread::default(); thread_count as usize];
        let mut model = Self { threads, vote_counts: BTreeMap::new(), last_post_id: 0 };
        for answer in answers {
            let expected = model.run_call(answer.call);
            if answer.result.as_ref() != Some(&expected) {
                violations.add(ViolationKind::WrongResult, format_args!("{answer:?}, expected {expected:?}"));
            }
        }
        model
    }

    fn run_call(&mut self, call: Call) -> Vec<u64> {
        let (Call::Post { thread_index, .. } | Call::Vote { thread_index, .. }) = call;
        let Thread { revision, posts } = &mut self.threads[thread_index as usize];
        *revision += 1;
        match call {
            Call::Post { body, .. } => {
                self.last_post_id += 1;
                if posts.len() == RETAINED_POST_COUNT {
                    posts.pop_front();
                }
                posts.push_back((self.last_post_id, body));
                vec![*revision, self.last_post_id, posts.iter().map(|(_, body)| u64::from(body.length)).sum()]
            }
            Call::Vote { board_index, .. } => {
                let vote_count = self.vote_counts.entry(format_board(board_index)).or_default();
                *vote_count += 1;
                vec![*revision, *vote_count]
            }
        }
    }

    /// Returns what `exportThreads` must return for one thread.
    pub fn export_thread(&self, thread_index: u32) -> Value {
        let Thread { revision, posts } = &self.threads[thread_index as usize];
        let task_arguments =
            (*revision > 0).then(|| json!({ "slug": format_slug(thread_index), "revision": revision }));
        json!([
            revision,
            task_arguments,
            Vec::from_iter(posts.iter().map(|(id, body)| (id, body.get_text())))
        ])
    }

    /// Returns what `exportBoards` must return.
    pub fn export_boards(&self) -> Value {
        json!(self.vote_counts)
    }
}

#[cfg(test)]
mod tests {
    use curlew_types::Seq;

    use super::*;

    #[test]
    fn each_wrong_number_in_a_result_is_found() {
        let create_post = |length| Call::Post { thread_index: 0, body: Body { offset: 0, length } };
        let calls = [1, 2, 4, 8, 16]
            .map(create_post)
            .into_iter()
            .chain([Call::Vote { thread_index: 0, board_index: 1 }]);
        let results: [&[u64]; 6] = [&[1, 1, 1], &[2, 2, 3], &[3, 3, 7], &[4, 4, 15], &[5, 5, 30], &[6, 1]];
        let answers = Vec::from_iter(calls.zip(results).map(|(call, result)| Answer {
            call,
            sent_us: 0,
            received_us: 0,
            seq: Seq(0),
            result: Some(result.to_vec()),
        }));
        let count_violations = |answers: &[_]| {
            let mut violations = Violations::default();
            Model::replay_answers(1, answers, &mut violations);
            violations.count_all()
        };
        assert_eq!(count_violations(&answers), 0);
        for (answer_index, number_index) in [(4, 0), (4, 1), (4, 2), (5, 0), (5, 1)] {
            let mut answers = answers.clone();
            answers[answer_index].result.as_mut().unwrap()[number_index] += 1;
            assert_eq!(count_violations(&answers), 1);
        }
    }
}
