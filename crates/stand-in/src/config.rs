//! What a worker is started with.

#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub blocks: usize,
    /// Multiplies every pace.
    pub speed: f32,
    pub decode_tokens_per_s: Option<f32>,
    pub tactics: Tactics,
}

/// The choices in which a Quillpath worker differs from a stock engine. Benchmarks vary them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tactics {
    pub discipline: Discipline,
    /// Write blocks to the store once computed, and not only once evicted.
    pub write_early: bool,
}

impl Tactics {
    pub const STOCK: Self = Self { discipline: Discipline::FirstCome, write_early: false };
    pub const QUILLPATH: Self = Self { discipline: Discipline::Shortest, write_early: true };
}

/// The order in which jobs get the compute lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Discipline {
    FirstCome,
    Shortest,
}
