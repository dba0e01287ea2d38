//! The `forum` profile: string keys, serial ids, scans in mutations, a few very hot rows, a task that every call
//! reschedules, and some large arguments.

mod model;

use curlew_types::Payload;
use rand::rngs::SmallRng;
use serde_json::{Value, json};

use self::model::{Call, Model, format_board, format_slug};
use crate::app::encode_arguments;
use crate::caller::Caller;
use crate::closed_loop::{Answer, Application, list_batches, read_query};
use crate::{BenchError, ViolationKind, Violations};

/// Their posts fit one result even if all have the largest size.
const BATCH_THREAD_COUNT: u32 = 32;

/// The application of the `forum` profile.
pub struct Forum;

impl Application for Forum {
    type Call = Call;
    type Result = Vec<u64>;

    const SOURCE: &str = include_str!("app.ts");
    const ROLE: &str = "member";
    const REJECTION_CODE: Option<&str> = None;

    /// A thread's first call creates it.
    async fn seed_rows(_admin: &Caller, _row_count: u32) -> Result<(), BenchError> {
        Ok(())
    }

    fn draw_call(rng: &mut SmallRng, draw_row: impl Fn(&mut SmallRng) -> u32) -> Call {
        let thread_index = draw_row(rng);
        Call::draw_call(rng, thread_index)
    }

    fn encode_call(call: &Call) -> (&'static str, Payload) {
        let (name, arguments) = match *call {
            Call::Post { thread_index, body } => {
                ("addPost", json!({ "slug": format_slug(thread_index), "body": body.get_text() }))
            }
            Call::Vote { thread_index, board_index } => {
                ("addVote", json!({ "slug": format_slug(thread_index), "board": format_board(board_index) }))
            }
        };
        (name, encode_arguments(&arguments))
    }

    async fn check_answers(
        admin: &Caller,
        row_count: u32,
        answers: &[Answer<Call, Vec<u64>>],
        violations: &mut Violations,
    ) -> Result<(), BenchError> {
        let model = Model::replay_answers(row_count, answers, violations);
        let mut compare_values = |name: &str, actual: Option<&Value>, expected: Value| {
            if actual != Some(&expected) {
                let description = format!("{name} ends as {actual:?}, expected {expected}");
                violations.add(ViolationKind::LostWrite, format_args!("{description:.1000}"));
            }
        };
        for indexes in list_batches(row_count, BATCH_THREAD_COUNT) {
            let slugs = Vec::from_iter(indexes.clone().map(format_slug));
            let threads: Vec<Value> = read_query(admin, "exportThreads", json!({ "slugs": slugs })).await?;
            for (offset, index) in indexes.enumerate() {
                compare_values(&slugs[offset], threads.get(offset), model.export_thread(index));
            }
        }
        let boards: Value = read_query(admin, "exportBoards", json!({})).await?;
        compare_values("the table of boards", Some(&boards), model.export_boards());
        Ok(())
    }
}
