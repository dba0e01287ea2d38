//! Replays the answered transfers in order of `seq`, and compares every answer and the final balances.

use curlew_types::Seq;
use serde::Serialize;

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

/// A transfer that was committed or rejected.
#[derive(Clone, Copy, Debug)]
pub struct Answer {
    pub order: Order,
    pub sent_us: u64,
    pub received_us: u64,
    pub seq: Seq,
    /// The new balances of the payer and the payee, or `None` for `insufficient_funds`.
    pub balances: Option<[i64; 2]>,
}

/// Checks `answers`, which it sorts, against `final_balances`, in which a missing account is `None`.
pub fn check_transfers(answers: &mut [Answer], final_balances: &[Option<i64>], violations: &mut Violations) {
    answers.sort_unstable_by_key(|answer| answer.seq);
    for pair in answers.windows(2).filter(|pair| pair[0].seq == pair[1].seq) {
        violations.add(ViolationKind::ConflictingSeq, format_args!("{pair:?}"));
    }
    let mut balances = vec![i64::from(OPENING_BALANCE); final_balances.len()];
    let mut last_sent_us = 0;
    for answer in answers {
        if answer.received_us < last_sent_us {
            let description = format_args!("{answer:?} follows a transfer that was sent at {last_sent_us}");
            violations.add(ViolationKind::WriteOrder, description);
        }
        last_sent_us = last_sent_us.max(answer.sent_us);
        let [payer, payee] = [answer.order.payer_id, answer.order.payee_id].map(|id| id as usize);
        let amount = i64::from(answer.order.amount);
        let expected =
            (balances[payer] >= amount).then(|| [balances[payer] - amount, balances[payee] + amount]);
        if answer.balances != expected {
            let kind =
                answer.balances.map_or(ViolationKind::UnjustifiedRejection, |_| ViolationKind::WrongResult);
            violations.add(kind, format_args!("{answer:?}, expected {expected:?}"));
        }
        if let Some(new_balances) = answer.balances {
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
    use super::*;

    const OPENING: i64 = OPENING_BALANCE as i64;

    /// Account 0 pays all that it has to account 1, is refused, and gets 5 back.
    fn list_kinds(edit: impl FnOnce(&mut [Answer], &mut [Option<i64>])) -> Vec<ViolationKind> {
        let build_answer = |seq: u64, payer_id: u32, amount, balances| Answer {
            order: Order { payer_id, payee_id: 1 - payer_id, amount },
            sent_us: seq * 10,
            received_us: seq * 10 + 5,
            seq: Seq(seq),
            balances,
        };
        let mut answers = [
            build_answer(3, 1, 5, Some([2 * OPENING - 5, 5])),
            build_answer(1, 0, OPENING_BALANCE, Some([0, 2 * OPENING])),
            build_answer(2, 0, 1, None),
        ];
        let mut final_balances = [Some(5), Some(2 * OPENING - 5)];
        edit(&mut answers, &mut final_balances);
        let mut violations = Violations::default();
        check_transfers(&mut answers, &final_balances, &mut violations);
        violations.counts.into_keys().collect()
    }

    #[test]
    fn each_wrong_answer_and_balance_is_found() {
        use ViolationKind::{ConflictingSeq, LostWrite, UnjustifiedRejection, WriteOrder, WrongResult};
        assert_eq!(list_kinds(|_, _| {}), []);
        assert_eq!(list_kinds(|_, balances| balances[0] = Some(0)), [LostWrite]);
        assert_eq!(list_kinds(|_, balances| balances[1] = None), [LostWrite]);
        assert_eq!(list_kinds(|answers, _| answers[0].order.amount = 6), [WrongResult]);
        assert_eq!(list_kinds(|answers, _| answers[2].order.amount = 0), [UnjustifiedRejection]);
        assert_eq!(list_kinds(|answers, _| answers[1].sent_us = 26), [WriteOrder]);
        assert!(list_kinds(|answers, _| answers[2].seq = Seq(1)).contains(&ConflictingSeq));
    }
}
