//! The one source of randomness of a run, and the distributions that it draws from.

use std::time::Duration;

use rand::Rng;

pub(crate) type Random = rand_chacha::ChaCha8Rng;

pub(crate) trait Draw: Rng {
    /// Draws from `min..=max` so that each power of two is about equally likely. It uses no floating
    /// point, whose logarithms may differ between platforms.
    fn draw_scaled(&mut self, min: u64, max: u64) -> u64 {
        let low = min << self.random_range(0..=(max / min).ilog2());
        self.random_range(low..=(2 * low).min(max))
    }

    fn draw_micros(&mut self, min_us: u64, max_us: u64) -> Duration {
        Duration::from_micros(self.draw_scaled(min_us, max_us))
    }

    fn draw_millis(&mut self, min_ms: u64, max_ms: u64) -> Duration {
        self.draw_micros(min_ms * 1000, max_ms * 1000)
    }

    fn draw_item<T: Clone>(&mut self, items: &[T]) -> T {
        items[self.random_range(0..items.len())].clone()
    }
}

impl Draw for Random {}
