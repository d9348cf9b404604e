//! Learns how soon blocks are used again.
//!
//! It keeps a life table: for each history, answer length and age, the blocks that were used again
//! at that age, and the time that blocks spent waiting at it. Their ratio is the hazard, the rate at
//! which blocks of an age are used. Few requests reach one worker, so a class's hazard is the hazard
//! of all blocks, times a factor for its history and a factor for its answer's length.
//!
//! From the hazard follows the *hit density*: the most hits for each second of memory that keeping
//! a block for any further time can earn (as in LHD, NSDI 2018).

use std::array::from_fn;
use std::time::Duration;

use super::usage::{AnswerLength, History, Usage};
use quillpath_core::Time;

/// Ages are counted in steps that grow by a factor of √2, from this to about an hour.
const FIRST_AGE_S: f32 = 0.25;
const AGES: usize = 28;
/// What has been learnt fades with this time constant.
const MEMORY: Duration = Duration::from_secs(900);
/// A factor is believed once it rests on as many hits as this share of the memory has blocks.
const PRIOR_WEIGHT: f32 = 0.5;
/// A prior gives way at once where hits fall short of it by twice this many standard deviations.
/// Ages at which nothing returns are then soon known, and older blocks are tried instead.
const SURPRISE: f32 = 0.6;
/// The weight that an age gives to the evidence of the ages on either side of it.
const SMOOTHING: f32 = 0.5;
/// The power of one age's factor that the next age starts from, if it is above 1, so that
/// what is learnt about all blocks carries over to ages that none has reached.
const CARRY: f32 = 0.7;
/// The prior hazard of new blocks, the age from which it falls, and the power at which it does.
const PRIOR_HAZARD: f32 = 0.2;
const PRIOR_AGE_S: f32 = 10.0;
const PRIOR_DECLINE: f32 = 1.8;

const CLASSES: usize = History::PRIORS.len() * AnswerLength::COUNT;
type ByAge = [f32; AGES];
type Table = [ByAge; CLASSES];
const EMPTY: Table = [[0.0; AGES]; CLASSES];

/// Where a run stands in the tables.
struct Place {
    class: usize,
    step: usize,
    /// The part of the step that has passed.
    part: f32,
}

impl Place {
    fn of(now: Time, usage: &Usage) -> Self {
        let steps = 2.0 * (1.0 + usage.age(now).as_secs_f32() / FIRST_AGE_S).log2();
        let steps = steps.min(AGES as f32 - 1.0);
        let class = usage.history as usize * AnswerLength::COUNT + usage.answer.index();
        Self { class, step: steps as usize, part: steps.fract() }
    }
}

fn age_at_s(step: usize) -> f32 {
    FIRST_AGE_S * ((step as f32 / 2.0).exp2() - 1.0)
}

/// Before anything is learnt, gaps are taken to be heavy-tailed, which makes eviction LRU.
fn prior_hazard(class: usize, step: usize) -> f32 {
    let factor = History::PRIORS[class / AnswerLength::COUNT];
    factor * PRIOR_HAZARD * (1.0 + age_at_s(step) / PRIOR_AGE_S).powf(-PRIOR_DECLINE)
}

/// Blocks by the age that they reached. One that got part of the way through a step counts in
/// part for that step and in part for the next.
fn reach(table: &mut Table, place: &Place, blocks: usize) {
    table[place.class][place.step] += blocks as f32 * (1.0 - place.part);
    table[place.class][(place.step + 1).min(AGES - 1)] += blocks as f32 * place.part;
}

pub struct Returns {
    /// Blocks that were used again, by their age at the time.
    hits: Box<Table>,
    /// Those and the blocks that left their class unused, by the age that they reached.
    ended: Box<Table>,
    density: Box<Table>,
    prior: Box<Table>,
    capacity: f32,
    /// A running mean of the blocks in a prompt.
    prompt_blocks: f32,
}

impl Returns {
    /// For a cache of `capacity` blocks.
    pub fn new(capacity: usize) -> Self {
        let [hits, ended, density] = [EMPTY; 3].map(Box::new);
        let prior = Box::new(from_fn(|class| from_fn(|step| prior_hazard(class, step))));
        let mut returns =
            Self { hits, ended, density, prior, capacity: capacity as f32, prompt_blocks: 1.0 };
        returns.fit(Time::ZERO, Duration::ZERO, std::iter::empty());
        returns
    }

    pub fn note_prompt(&mut self, blocks: usize) {
        self.prompt_blocks += (blocks as f32 - self.prompt_blocks) / 16.0;
        self.prompt_blocks = self.prompt_blocks.max(1.0);
    }

    pub fn used(&mut self, now: Time, usage: &Usage, blocks: usize) {
        if usage.is_observed {
            let place = Place::of(now, usage);
            self.hits[place.class][place.step] += blocks as f32;
            reach(&mut self.ended, &place, blocks);
        }
    }

    /// The blocks were evicted or changed their class, so what would have become of them is unknown.
    pub fn left(&mut self, now: Time, usage: &Usage, blocks: usize) {
        if usage.is_observed {
            reach(&mut self.ended, &Place::of(now, usage), blocks);
        }
    }

    /// Hits a second.
    pub fn density(&self, now: Time, usage: &Usage) -> f32 {
        let Place { class, step, part } = Place::of(now, usage);
        let by_age = &self.density[class];
        by_age[step] * (1.0 - part) + by_age[(step + 1).min(AGES - 1)] * part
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
            table.as_flattened_mut().iter_mut().for_each(|blocks| *blocks *= kept);
        }
        let mut exposure = *self.ended;
        let held = held.filter(|(usage, _)| usage.is_observed);
        held.for_each(|(usage, blocks)| reach(&mut exposure, &Place::of(now, usage), blocks));
        let widths: ByAge = from_fn(|step| age_at_s(step + 1) - age_at_s(step));
        for by_age in &mut exposure {
            let mut passed = 0.0;
            for (blocks, width) in by_age.iter_mut().zip(widths).rev() {
                (*blocks, passed) = (passed * width, passed + *blocks);
            }
        }
        let mut hazard = EMPTY;
        hazard.copy_from_slice(&*self.prior);
        self.scale(&mut hazard, &exposure, 0..CLASSES, CARRY);
        for first in (0..CLASSES).step_by(AnswerLength::COUNT) {
            self.scale(&mut hazard, &exposure, first..first + AnswerLength::COUNT, 0.0);
        }
        for answer in 0..AnswerLength::COUNT {
            let classes = (answer..CLASSES).step_by(AnswerLength::COUNT);
            self.scale(&mut hazard, &exposure, classes, 0.0);
        }
        for (class, density) in self.density.iter_mut().enumerate() {
            *density = densities(&hazard[class], &widths);
            // A burst of new prompts looks like a pause before every return. It is no reason to
            // keep the oldest of them.
            if class / AnswerLength::COUNT == History::UsedOnce as usize {
                (1..AGES).rev().for_each(|it| density[it - 1] = density[it - 1].max(density[it]));
            }
        }
    }

    /// Multiplies the hazards of some classes by their hits over their expected hits, at each age.
    /// `exposure` is in block-seconds.
    fn scale(
        &self,
        hazard: &mut Table,
        exposure: &Table,
        classes: impl Iterator<Item = usize> + Clone,
        carry: f32,
    ) {
        let (mut hits, mut expected) = ([0.0; AGES], [0.0; AGES]);
        for class in classes.clone() {
            for step in 0..AGES {
                hits[step] += self.hits[class][step];
                expected[step] += hazard[class][step] * exposure[class][step];
            }
        }
        let evidence = |by_age: &ByAge, step: usize| {
            let beside = by_age[step.saturating_sub(1)] + by_age[(step + 1).min(AGES - 1)];
            by_age[step] + SMOOTHING * beside
        };
        let (prior, mut factor) = (PRIOR_WEIGHT * self.capacity, 1.0_f32);
        let factors: ByAge = from_fn(|step| {
            let (hits, expected) = (evidence(&hits, step), evidence(&expected, step));
            let believed = (hits + prior) / (expected + prior / factor.max(1.0).powf(carry));
            // Blocks are used a prompt at a time, which decides what chance alone could do.
            let most = (hits.sqrt() + SURPRISE * self.prompt_blocks.sqrt()).powi(2);
            factor = believed.min(most / expected);
            factor
        });
        for class in classes {
            hazard[class].iter_mut().zip(factors).for_each(|(hazard, factor)| *hazard *= factor);
        }
    }
}

/// For each age, the best ratio of hits to seconds held over all the ages at which to give up.
fn densities(hazard: &ByAge, widths: &ByAge) -> ByAge {
    // Stretches of ages, earliest last: the hits, the seconds held, and the chance of outlasting it.
    let mut best: Vec<(f32, f32, f32)> = Vec::with_capacity(AGES);
    let mut density = [0.0; AGES];
    for step in (0..AGES).rev() {
        let hits = -(-hazard[step] * widths[step]).exp_m1();
        let (mut hits, mut seconds, mut waiting) = (hits, hits / hazard[step], 1.0 - hits);
        // A later stretch is worth staying for if it does better than this one.
        while let Some(later) = best.pop_if(|later| later.0 * seconds > hits * later.1) {
            (hits, seconds) = (hits + waiting * later.0, seconds + waiting * later.1);
            waiting *= later.2;
        }
        best.push((hits, seconds, waiting));
        density[step] = hits / seconds;
    }
    density
}
