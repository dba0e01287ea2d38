//! Runs a transaction ahead of its turn on a committed version, and commits it on the overlay later.
//!
//! A transaction is a function of its time, its inputs and what it reads. If no record since the version
//! has written to any key or range that it read, then running it on the overlay would repeat its effects.

use curlew_types::{CallResult, Seq};

use crate::batch::EffectBuffer;
use crate::store::Footprint;
use crate::{Origin, Overlay, Version};

/// A transaction that has run and is not yet in the order.
pub struct Speculation {
    /// The version that it read.
    base_seq: Seq,
    /// The number that its record must get, if its effects depend on that.
    required_seq: Option<Seq>,
    time_ms: u64,
    footprint: Footprint,
    effects: EffectBuffer,
    growth_bytes: i64,
    origin: Origin,
    result: CallResult,
}

/// Runs transactions on one version, each as if it were the only one. Any thread may have one.
pub struct Speculator(Overlay);

impl Speculator {
    /// Creates a speculator on `base`, which must be or have been the base of the overlay that commits.
    pub fn new(base: Version) -> Self {
        Self(Overlay::new(base))
    }

    /// Returns the transaction that `execute` commits, if any. Its record is expected to become `seq`.
    pub fn run(&mut self, seq: Seq, execute: impl FnOnce(&mut Overlay)) -> Option<Speculation> {
        self.0.store.begin_speculation(seq);
        execute(&mut self.0);
        self.0.speculation.take()
    }
}

impl Overlay {
    /// If this is a speculator's overlay, sets the open record aside and returns the number that it expects.
    pub(crate) fn capture_record(
        &mut self,
        time_ms: u64,
        origin: &Origin,
        result: &CallResult,
    ) -> Option<Seq> {
        let (footprint, required_seq) = self.store.get_speculation()?;
        self.speculation = Some(Speculation {
            base_seq: self.base().seq(),
            required_seq,
            time_ms,
            footprint,
            effects: self.effects.clone(),
            growth_bytes: self.growth_bytes,
            origin: origin.clone(),
            result: result.clone(),
        });
        self.roll_back();
        Some(self.last_seq().next())
    }

    /// Adds the record of `speculation` if it is what running the transaction now would produce, and
    /// returns whether it did. The caller has admitted the call, or found the task to be the next one due.
    ///
    /// # Panics
    /// If a deploy is pending.
    pub fn commit_speculation(&mut self, speculation: Speculation) -> bool {
        let Speculation { base_seq, required_seq, time_ms, footprint, effects, growth_bytes, origin, result } =
            speculation;
        let is_valid = time_ms >= self.time_ms()
            && required_seq.is_none_or(|seq| seq == self.last_seq().next())
            && self.has_capacity_for_growth(growth_bytes)
            && self.base().check_result_budget(&origin, &result, false).is_ok()
            && self.store.is_unchanged_since(base_seq, &footprint);
        if is_valid {
            self.store.install_writes(&footprint);
            self.growth_bytes = growth_bytes;
            let own_buffer = std::mem::replace(&mut self.effects, effects);
            self.append_record(time_ms, &origin, &result);
            self.effects = own_buffer;
        }
        is_valid
    }
}
