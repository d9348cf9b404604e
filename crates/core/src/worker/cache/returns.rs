//! Learns how soon blocks are used again.
//!
//! It keeps a life table: for each history, answer length and age, the blocks that were used again
//! at that age, and those that were evicted or are still waiting. That gives the hazard, the rate
//! at which blocks of an age are used. Few requests reach one worker, so a class's hazard is the
//! hazard of all blocks, times a factor for its history and a factor for its answer's length.
//!
//! From the hazard follows the *hit density*: the most hits for each second of memory that keeping
//! a block for any further time can earn (as in LHD, NSDI 2018).

use std::time::Duration;

use super::usage::{AnswerLength, History, Usage};
use crate::Time;

/// Ages are counted in steps that grow by a factor of √2, from this to about an hour.
const FIRST_AGE_S: f32 = 0.25;
const AGES: usize = 28;
/// What has been learnt fades with this time constant.
const MEMORY: Duration = Duration::from_secs(900);
/// The prior counts for as many hits as this share of the memory has blocks: a few long contexts.
const PRIOR_WEIGHT: f32 = 0.125;
/// Before anything is learnt, these histories are taken to return so much less often than others.
const PRIOR_USED_ONCE: f32 = 0.5;
const PRIOR_COPIED: f32 = 0.1;

type ByAge = [f32; AGES];
type Table = [[ByAge; AnswerLength::COUNT]; History::COUNT];
const EMPTY: Table = [[[0.0; AGES]; AnswerLength::COUNT]; History::COUNT];

pub struct Returns {
    /// Blocks that were used again, by their age at the time.
    hits: Box<Table>,
    /// Those, and the blocks that left their class unused.
    ended: Box<Table>,
    density: Box<Table>,
    /// The prior counts for as much as this many blocks' hits.
    prior_blocks: f32,
}

fn age_step(age: Duration) -> usize {
    ((2.0 * (1.0 + age.as_secs_f32() / FIRST_AGE_S).log2()) as usize).min(AGES - 1)
}

fn age_at_s(step: usize) -> f32 {
    FIRST_AGE_S * ((step as f32 / 2.0).exp2() - 1.0)
}

fn width_s(step: usize) -> f32 {
    age_at_s(step + 1) - age_at_s(step)
}

/// Before anything is learnt, gaps are taken to be heavy-tailed, which makes eviction LRU.
fn prior_hazard(step: usize) -> f32 {
    0.5 / (age_at_s(step) + 4.0)
}

fn prior_factor(history: usize) -> f32 {
    match history {
        _ if history == History::USED_ONCE.index() => PRIOR_USED_ONCE,
        _ if history == History::COPIED.index() => PRIOR_COPIED,
        _ => 1.0,
    }
}

fn cell<'a>(table: &'a mut Table, usage: &Usage, now: Time) -> &'a mut f32 {
    &mut table[usage.history.index()][usage.answer.index()][age_step(usage.age(now))]
}

fn classes() -> impl Iterator<Item = (usize, usize)> {
    (0..History::COUNT).flat_map(|history| (0..AnswerLength::COUNT).map(move |it| (history, it)))
}

impl Returns {
    /// For a cache of `capacity` blocks.
    pub fn new(capacity: usize) -> Self {
        let [hits, ended, density] = [EMPTY; 3].map(Box::new);
        let prior_blocks = capacity as f32 * PRIOR_WEIGHT;
        let mut returns = Self { hits, ended, density, prior_blocks };
        returns.fit(Time::ZERO, Duration::ZERO, std::iter::empty());
        returns
    }

    pub fn used(&mut self, now: Time, usage: &Usage, blocks: usize) {
        if usage.uses > 0 {
            *cell(&mut self.hits, usage, now) += blocks as f32;
            self.left(now, usage, blocks);
        }
    }

    /// The blocks were evicted or changed their class, so what would have become of them is unknown.
    pub fn left(&mut self, now: Time, usage: &Usage, blocks: usize) {
        *cell(&mut self.ended, usage, now) += blocks as f32;
    }

    /// Hits a second.
    pub fn density(&self, now: Time, usage: &Usage) -> f32 {
        self.density[usage.history.index()][usage.answer.index()][age_step(usage.age(now))]
    }

    /// Brings the densities up to date, `elapsed` after the last time. `held` is every run.
    pub fn fit<'a>(
        &mut self,
        now: Time,
        elapsed: Duration,
        held: impl Iterator<Item = (&'a Usage, usize)>,
    ) {
        let kept = (-elapsed.div_duration_f32(MEMORY)).exp();
        for table in [&mut self.hits, &mut self.ended] {
            table.as_flattened_mut().as_flattened_mut().iter_mut().for_each(|it| *it *= kept);
        }
        let mut exposure = *self.ended;
        held.for_each(|(usage, blocks)| *cell(&mut exposure, usage, now) += blocks as f32);
        let widths: ByAge = std::array::from_fn(width_s);
        for by_age in exposure.as_flattened_mut() {
            let mut older = 0.0;
            for (blocks, width) in by_age.iter_mut().zip(widths).rev() {
                (*blocks, older) = ((older + *blocks / 2.0) * width, older + *blocks);
            }
        }
        let mut hazard = EMPTY;
        (0..AGES).for_each(|step| self.fit_hazards(step, &exposure, &mut hazard));
        for (history, answer) in classes() {
            let density = &mut self.density[history][answer];
            *density = densities(&hazard[history][answer], &widths);
            // A burst of new prompts looks like a pause before every return. It is no reason to
            // keep the oldest of them.
            if history == History::USED_ONCE.index() {
                (1..AGES).rev().for_each(|it| density[it - 1] = density[it - 1].max(density[it]));
            }
        }
    }

    /// `exposure` is in block-seconds.
    fn fit_hazards(&self, step: usize, exposure: &Table, hazard: &mut Table) {
        // Multiplies the hazards of some classes by their hits over their expected hits.
        let scale = |hazard: &mut Table, is_meant: &dyn Fn(usize, usize) -> bool| {
            let meant = || classes().filter(|&(history, answer)| is_meant(history, answer));
            let hits: f32 = meant().map(|(h, a)| self.hits[h][a][step]).sum();
            let expected: f32 =
                meant().map(|(h, a)| hazard[h][a][step] * exposure[h][a][step]).sum();
            let factor = (hits + self.prior_blocks) / (expected + self.prior_blocks);
            meant().for_each(|(h, a)| hazard[h][a][step] *= factor);
        };
        let prior = prior_hazard(step);
        classes().for_each(|(h, a)| hazard[h][a][step] = prior * prior_factor(h));
        scale(hazard, &|_, _| true);
        (0..History::COUNT).for_each(|history| scale(hazard, &|h, _| h == history));
        (0..AnswerLength::COUNT).for_each(|answer| scale(hazard, &|_, a| a == answer));
    }
}

/// For each age, the best ratio of hits to seconds held over all the ages at which to give up.
fn densities(hazard: &ByAge, widths: &ByAge) -> ByAge {
    let used: ByAge = std::array::from_fn(|step| -(-hazard[step] * widths[step]).exp_m1());
    std::array::from_fn(|from| {
        let (mut waiting, mut hits, mut seconds, mut best) = (1.0, 0.0, 0.0, 0.0_f32);
        for step in from..AGES {
            hits += waiting * used[step];
            seconds += waiting * used[step] / hazard[step];
            waiting *= 1.0 - used[step];
            best = best.max(hits / seconds);
        }
        best
    })
}
