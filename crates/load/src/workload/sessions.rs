//! Coding agents' sessions, made up in the shape of recorded ones.
//!
//! A session is one user's conversations, one after another. Its context grows turn by turn until
//! it is compacted. Most turns follow a tool call within seconds, and the rest wait for the user,
//! sometimes for hours. So the load is set by the number of sessions, and not by a rate.

use std::time::Duration;

use fastrand::Rng;

use super::draw::{Weighted, log_normal_with};
use super::regular;
use crate::{Request, Segment, Trace, mix};

const TENANTS: u32 = 20;
/// The sets of tool definitions that conversations open with.
const TOOL_SETS: usize = 60;
const TOOL_TOKENS: u32 = 12_000;
/// A context's history begins within the first range, and is compacted within the second.
const FIRST_HISTORY: std::ops::Range<u32> = 10_000..60_000;
const LAST_HISTORY: std::ops::Range<u32> = 100_000..170_000;
/// The share of turns that change something early in the history, so that all of it is new.
const REWRITES: f64 = 0.015;
/// The share of turns after which the agent waits for its user.
const USER_PAUSES: f64 = 0.15;
const LONGEST_PAUSE_S: f64 = 20_000.0;
/// Sessions begin this long before a step, so that it finds them in their steady state.
const LEAD_S: f64 = 60_000.0;

/// So many concurrent sessions for `duration`. The warm-up is each one's last prompt before that,
/// oldest first.
pub fn sessions(count: u32, duration: Duration, seed: u64) -> Trace {
    let tool_sets = Weighted::zipf(TOOL_SETS, 0.8);
    let (mut past, mut timed) = (Vec::new(), Vec::new());
    for session in 0..count {
        let mut rng = Rng::with_seed(mix(seed, session.into()));
        let tenant = regular((session % TENANTS) as usize);
        let tools =
            Segment { id: mix(!seed, tool_sets.draw(&mut rng) as u64), tokens: TOOL_TOKENS };
        let request = |at, history, output_tokens| Request {
            at,
            tenant: tenant.clone(),
            segments: vec![tools, history],
            output_tokens,
            zone: None,
        };
        let mut last = None;
        for (at, history, answer) in turns(rng).take_while(|turn| turn.0 < duration.as_secs_f64()) {
            match Duration::try_from_secs_f64(at) {
                Ok(at) => timed.push(request(at, history, answer)),
                Err(_) => last = Some((at, history)),
            }
        }
        past.extend(last.map(|(at, history)| (at, request(Duration::ZERO, history, 1))));
    }
    past.sort_by(|a, b| a.0.total_cmp(&b.0));
    timed.sort_by_key(|request| request.at);
    Trace { warm_up: past.into_iter().map(|(_, request)| request).collect(), timed }
}

/// Each turn's time in seconds, its history, and the tokens of its answer.
fn turns(mut rng: Rng) -> impl Iterator<Item = (f64, Segment, u32)> {
    let (mut at, mut history, mut limit) = (-LEAD_S, Segment { id: 0, tokens: 0 }, 0);
    std::iter::repeat_with(move || {
        if history.tokens >= limit {
            history = Segment { id: rng.u64(..), tokens: rng.u32(FIRST_HISTORY) };
            limit = rng.u32(LAST_HISTORY);
        } else if rng.f64() < REWRITES {
            history.id = rng.u64(..);
        }
        history.tokens += (700.0 * log_normal_with(&mut rng, 1.25)).clamp(20.0, 60_000.0) as u32;
        let answer = (215.0 * log_normal_with(&mut rng, 1.15)).clamp(1.0, 16_000.0);
        let turn = (at, history, answer as u32);
        let pause = match rng.f64() < USER_PAUSES {
            true => 200.0 * log_normal_with(&mut rng, 1.7),
            false => 5.0 * log_normal_with(&mut rng, 1.0),
        };
        // The recorded gaps include the time in which the answer came.
        at += 4.0 + answer / 60.0 + pause.min(LONGEST_PAUSE_S);
        turn
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Fleet;
    use crate::measure::{Ledger, Offer};

    #[test]
    fn sessions_have_the_shape_of_recorded_ones() {
        let fleet = Fleet { workers: 24, blocks_per_worker: 200_000, speed: 1.0 };
        let (duration, mut ledger) = (Duration::from_secs(300), Ledger::new(&fleet));
        let trace = sessions(2_400, duration, 1);
        trace.warm_up.iter().for_each(|request| _ = ledger.enter(request));
        let offer =
            Offer::of(trace.timed.iter().map(|it| (it.at, ledger.enter(it))), duration, &fleet);
        assert!((90_000.0..105_000.0).contains(&offer.mean_prompt_tokens), "{offer:?}");
        assert!((2_800.0..3_800.0).contains(&offer.mean_never_seen), "{offer:?}");
        assert!((110.0..150.0).contains(&(2_400.0 / offer.rate)), "{offer:?}");
    }

    #[test]
    fn a_seed_decides_every_request() {
        let made = |seed| sessions(50, Duration::from_secs(100), seed);
        assert_eq!(made(1), made(1));
        assert_ne!(made(1), made(2));
    }
}
