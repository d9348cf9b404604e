//! Which run is evicted next.

/// How a run has been used. A use is noted only on the run where it ends, and passes to the parent
/// on eviction, which is the first moment that the parent's usage matters.
#[derive(Clone, Copy, Default)]
pub struct Usage {
    /// The cache's clock at the last use.
    pub last: u64,
    pub count: u32,
}

impl Usage {
    pub fn add(&mut self, other: Self) {
        (self.last, self.count) =
            (self.last.max(other.last), self.count.saturating_add(other.count));
    }

    /// The lowest is evicted first. A second and a fourth use each keep a run for a quarter of a
    /// turnover longer, so prompts that are seen once do not flush those that are shared. A larger
    /// reward would fill the cache with sessions that have ended or moved.
    pub fn worth(self, capacity: usize) -> u64 {
        let doublings = (self.count.max(1) as f32).log2().min(2.0);
        self.last + (doublings * 0.25 * capacity as f32) as u64
    }
}
