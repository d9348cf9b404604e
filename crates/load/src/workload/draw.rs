//! The uneven distributions that workloads draw from.

use std::f64::consts::TAU;

use fastrand::Rng;

/// A length in tokens that is mostly short and now and then several times as long.
#[derive(Clone, Copy)]
pub struct Length {
    pub median: u32,
    pub longest: u32,
}

impl Length {
    /// The mean is about one and a half times the median.
    pub fn draw(self, rng: &mut Rng) -> u32 {
        ((f64::from(self.median) * log_normal(rng)) as u32).clamp(1, self.longest)
    }
}

/// A factor with median 1, which exceeds 3 about one time in nine.
pub fn log_normal(rng: &mut Rng) -> f64 {
    log_normal_with(rng, 0.9)
}

/// A factor with median 1, whose logarithm has this standard deviation.
pub fn log_normal_with(rng: &mut Rng, sigma: f64) -> f64 {
    (sigma * (2.0 * exponential(rng)).sqrt() * (TAU * rng.f64()).cos()).exp()
}

/// The gap between Poisson arrivals at rate 1.
pub fn exponential(rng: &mut Rng) -> f64 {
    -(1.0 - rng.f64()).ln()
}

/// Picks positions in proportion to their weights.
#[derive(Clone, Default)]
pub struct Weighted(Vec<f64>);

impl Weighted {
    pub fn new(weights: impl Iterator<Item = f64>) -> Self {
        let mut total = 0.0;
        Self(
            weights
                .map(|weight| {
                    total += weight;
                    total
                })
                .collect(),
        )
    }

    pub fn zipf(count: usize, exponent: f64) -> Self {
        Self::new((1..=count).map(|rank| (rank as f64).powf(-exponent)))
    }

    pub fn draw(&self, rng: &mut Rng) -> usize {
        let last = self.0.len() - 1;
        let point = rng.f64() * self.0[last];
        self.0.partition_point(|&total| total <= point).min(last)
    }
}
