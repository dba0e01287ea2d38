//! The `transfer` profile: transfers between two accounts.

mod check;

use curlew_types::Payload;
use rand::Rng;
use rand::rngs::SmallRng;
use serde::Deserialize;
use serde_json::json;

use self::check::{OPENING_BALANCE, Order, TransferAnswer, check_transfers};
use crate::app::encode_arguments;
use crate::caller::Caller;
use crate::closed_loop::{Application, list_batches, read_query};
use crate::cluster::require_success;
use crate::{BenchError, Violations};

const BATCH_ACCOUNT_COUNT: u32 = 1_000;
const MAX_AMOUNT: u32 = 1_000;

#[derive(Deserialize)]
struct Account {
    id: u32,
    balance: i64,
}

/// The application of the `transfer` profile.
pub struct Transfers;

impl Application for Transfers {
    type Call = Order;
    type Result = [i64; 2];

    const SOURCE: &str = include_str!("app.ts");
    const ROLE: &str = "teller";
    const REJECTION_CODE: Option<&str> = Some("insufficient_funds");

    async fn seed_rows(admin: &Caller, row_count: u32) -> Result<(), BenchError> {
        for ids in list_batches(row_count, BATCH_ACCOUNT_COUNT) {
            let arguments = json!({"fromId": ids.start, "toId": ids.end, "balance": OPENING_BALANCE});
            require_success(
                "openAccounts",
                admin.mutate("openAccounts", encode_arguments(&arguments)).await,
            )?;
        }
        Ok(())
    }

    fn draw_call(rng: &mut SmallRng, draw_row: impl Fn(&mut SmallRng) -> u32) -> Order {
        let payer_id = draw_row(rng);
        let payee_id =
            std::iter::repeat_with(|| draw_row(rng)).find(|id| *id != payer_id).expect("draws never end");
        Order { payer_id, payee_id, amount: rng.random_range(1..=MAX_AMOUNT) }
    }

    fn encode_call(order: &Order) -> (&'static str, Payload) {
        ("transfer", encode_arguments(order))
    }

    async fn check_answers(
        admin: &Caller,
        row_count: u32,
        answers: &[TransferAnswer],
        violations: &mut Violations,
    ) -> Result<(), BenchError> {
        let mut balances = vec![None; row_count as usize];
        for ids in list_batches(row_count, BATCH_ACCOUNT_COUNT) {
            let accounts: Vec<Account> =
                read_query(admin, "exportAccounts", json!({"fromId": ids.start, "toId": ids.end})).await?;
            for account in accounts.into_iter().filter(|account| ids.contains(&account.id)) {
                balances[account.id as usize] = Some(account.balance);
            }
        }
        check_transfers(answers, &balances, violations);
        Ok(())
    }
}
