//! Replays the answered transfers in order of `seq`, and compares every answer and the final balances.

use serde::Serialize;

use crate::closed_loop::Answer;
use crate::{ViolationKind, Violations};

/// Low enough that the busiest accounts run out of funds at times.
pub const OPENING_BALANCE: u32 = 1_000_000;

/// The arguments of `transfer`.
#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Order {
    pub payer_id: u32,
    pub payee_id: u32,
    pub amount: u32,
}

/// Its result is the new balances of the payer and the payee.
pub type TransferAnswer = Answer<Order, [i64; 2]>;

/// Checks `answers`, which are in order, against `final_balances`, in which a missing account is `None`.
pub fn check_transfers(
    answers: &[TransferAnswer],
    final_balances: &[Option<i64>],
    violations: &mut Violations,
) {
    let mut balances = vec![i64::from(OPENING_BALANCE); final_balances.len()];
    for answer in answers {
        let [payer, payee] = [answer.call.payer_id, answer.call.payee_id].map(|id| id as usize);
        let amount = i64::from(answer.call.amount);
        let expected =
            (balances[payer] >= amount).then(|| [balances[payer] - amount, balances[payee] + amount]);
        if answer.result != expected {
            let kind =
                answer.result.map_or(ViolationKind::UnjustifiedRejection, |_| ViolationKind::WrongResult);
            violations.add(kind, format_args!("{answer:?}, expected {expected:?}"));
        }
        if let Some(new_balances) = answer.result {
            [balances[payer], balances[payee]] = new_balances;
        }
    }
    for (id, (actual, expected)) in final_balances.iter().zip(balances).enumerate() {
        if *actual != Some(expected) {
            let description = format_args!("account {id} ends with {actual:?}, expected {expected}");
            violations.add(ViolationKind::LostWrite, description);
        }
    }
}

#[cfg(test)]
mod tests {
    use curlew_types::Seq;

    use super::*;
    use crate::closed_loop::order_answers;

    const OPENING: i64 = OPENING_BALANCE as i64;

    /// Account 0 pays all that it has to account 1, is refused, and gets 5 back.
    fn list_kinds(edit: impl FnOnce(&mut [TransferAnswer], &mut [Option<i64>])) -> Vec<ViolationKind> {
        let build_answer = |seq: u64, payer_id: u32, amount, balances| Answer {
            call: Order { payer_id, payee_id: 1 - payer_id, amount },
            sent_us: seq * 10,
            received_us: seq * 10 + 5,
            seq: Seq(seq),
            result: balances,
        };
        let mut answers = [
            build_answer(3, 1, 5, Some([2 * OPENING - 5, 5])),
            build_answer(1, 0, OPENING_BALANCE, Some([0, 2 * OPENING])),
            build_answer(2, 0, 1, None),
        ];
        let mut final_balances = [Some(5), Some(2 * OPENING - 5)];
        edit(&mut answers, &mut final_balances);
        let mut violations = Violations::default();
        order_answers(&mut answers, &mut violations);
        check_transfers(&answers, &final_balances, &mut violations);
        violations.counts.into_keys().collect()
    }

    #[test]
    fn each_wrong_answer_and_balance_is_found() {
        use ViolationKind::{ConflictingSeq, LostWrite, UnjustifiedRejection, WriteOrder, WrongResult};
        assert_eq!(list_kinds(|_, _| {}), []);
        assert_eq!(list_kinds(|_, balances| balances[0] = Some(0)), [LostWrite]);
        assert_eq!(list_kinds(|_, balances| balances[1] = None), [LostWrite]);
        assert_eq!(list_kinds(|answers, _| answers[0].call.amount = 6), [WrongResult]);
        assert_eq!(list_kinds(|answers, _| answers[2].call.amount = 0), [UnjustifiedRejection]);
        assert_eq!(list_kinds(|answers, _| answers[1].sent_us = 26), [WriteOrder]);
        assert!(list_kinds(|answers, _| answers[2].seq = Seq(1)).contains(&ConflictingSeq));
    }
}
