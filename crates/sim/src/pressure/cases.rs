//! The overloads, floods and losses that admission is held to.

use std::time::Duration;

use quillpath_core::BLOCK_TOKENS;

use super::WORKER_PACE;
use super::clients::Arrivals::{Closed, Open};
use super::clients::{Arrivals, Crowd};

/// What a case is to show. [`limits`](super::limits) has the figures.
#[derive(Clone, Copy, PartialEq)]
pub enum Aim {
    /// All tenants together offer too much.
    Overload,
    /// Every worker and store starts again, empty.
    ColdRestart,
    /// Half of the workers are away during the shock.
    HalfLost,
    /// The first crowd floods, and the others' cached turns wait so many seconds at p90 at most.
    Flood(f64),
    /// The first crowd has three times the weight of the second.
    Weights,
    /// The load fits, so the limits of a sustained rate hold.
    Sustained,
    /// A router stands still, and what it lets in when it wakes is no overload.
    RouterPause,
}

pub struct Case {
    pub name: String,
    pub aim: Aim,
    pub workers: u32,
    pub blocks_per_worker: u32,
    pub crowds: Vec<Crowd>,
}

fn case(name: String, aim: Aim, workers: u32, crowds: Vec<Crowd>) -> Case {
    Case { name, aim, workers, blocks_per_worker: 200_000, crowds }
}

/// One tenant's prompts that have nothing in common.
fn fresh(name: &'static str, tokens: u32, arrivals: Arrivals) -> Crowd {
    Crowd {
        name,
        tenants: 1,
        weight: 1.0,
        extra_wait: Duration::ZERO,
        arrivals,
        prefix: 0,
        opening: tokens * 4 / 5..tokens * 6 / 5,
        turns: 0,
        step: 0..1,
        answer: 1,
        retries: false,
    }
}

fn editors(tenants: u32, arrivals: Arrivals) -> Crowd {
    Crowd { tenants, turns: 20, step: 100..500, retries: true, ..fresh("editor", 12_000, arrivals) }
}

fn agents(tenants: u32, arrivals: Arrivals) -> Crowd {
    Crowd { opening: 15_000..60_000, turns: 30, step: 200..2_600, ..editors(tenants, arrivals) }
}

fn overloads(cases: &mut Vec<Case>) {
    type Kind = fn(u32, Arrivals) -> Crowd;
    for (kind, crowd, workers) in [("editors", editors as Kind, 4), ("agents", agents, 12)] {
        for tenants in [1, 7, 600] {
            let shocks = [
                ("120", Aim::Overload, Open(0.7, 1.2)),
                ("150", Aim::Overload, Open(0.7, 1.5)),
                ("500", Aim::Overload, Open(0.7, 5.0)),
                ("restart", Aim::ColdRestart, Open(0.7, 0.7)),
                ("half", Aim::HalfLost, Open(0.7, 0.7)),
            ];
            cases.extend(shocks.map(|(shock, aim, load)| {
                let name = format!("overload-{kind}-{shock}-from-{tenants}");
                case(name, aim, workers, vec![crowd(tenants, load)])
            }));
        }
    }
}

fn floods(cases: &mut Vec<Case>) {
    let flood = |tokens, arrivals| fresh("flood", tokens, arrivals);
    let floods = [
        ("tiny", flood(50, Open(0.0, 1.5))),
        ("tiny-closed", flood(50, Closed(256))),
        ("short", flood(1_000, Open(0.0, 4.0))),
        ("mild", flood(1_500, Open(0.0, 1.2))),
        ("turns", Crowd { prefix: 6_000, ..flood(500, Open(0.0, 4.0)) }),
        ("long", flood(30_000, Open(0.0, 4.0))),
        ("long-closed", flood(30_000, Closed(32))),
        ("huge", flood(200_000, Open(0.0, 4.0))),
        ("patient", Crowd { extra_wait: Duration::from_secs(50), ..flood(8_000, Open(0.0, 2.0)) }),
    ];
    for (kind, flood) in floods {
        // Beside fifty, 8% of the fleet is four times a fair share, and 1% is half of one.
        for (tenants, p90_s, part) in
            [(1, 0.1, 1.0), (5, 0.5, 1.0), (50, 0.5, 1.0), (50, 0.5, 0.125)]
        {
            let quiet = |tokens, load: f64| fresh("quiet", tokens, Open(part * load, part * load));
            let crowds = vec![
                Crowd { tenants, ..flood.clone() },
                Crowd { prefix: 14_000, opening: 1..840, ..quiet(0, 0.05) },
                quiet(20_000, 0.03),
            ];
            let name = format!(
                "flood-{kind}-from-{tenants}{}",
                if part < 1.0 { "-within-share" } else { "" }
            );
            cases.push(case(name, Aim::Flood(p90_s), 4, crowds));
        }
    }
}

fn weights(cases: &mut Vec<Case>) {
    let lengths = [("short", 1_000, 64), ("long", 24_000, 8)];
    for (first, second) in lengths.into_iter().flat_map(|it| lengths.map(|other| (it, other))) {
        for kind in ["open", "closed"] {
            let crowd = |name, (_, tokens, clients)| {
                fresh(name, tokens, if kind == "open" { Open(0.0, 1.5) } else { Closed(clients) })
            };
            let crowds = vec![Crowd { weight: 3.0, ..crowd("three", first) }, crowd("one", second)];
            let name = format!("weights-{}-{}-{kind}", first.0, second.0);
            cases.push(case(name, Aim::Weights, 4, crowds));
        }
    }
}

/// Contexts of so many tokens are each pinned for their compute and 40 s of answer, and take this
/// `share` of the memory.
fn pinned(name: &str, workers: u32, tokens: u32, share: f64) -> Case {
    const BLOCKS: u32 = 25_000;
    let pinned_s = f64::from(tokens) / WORKER_PACE + 40.0;
    let load = share * f64::from(BLOCKS * BLOCK_TOKENS as u32) / pinned_s / WORKER_PACE;
    let long = Crowd { tenants: 7, answer: 2_000, ..fresh("agent", tokens, Open(load, load)) };
    let small = Crowd { tenants: 7, answer: 16, ..fresh("agent", 1_000, Open(0.03, 0.03)) };
    let name = format!("{name}-{:.0}", 100.0 * share);
    Case { blocks_per_worker: BLOCKS, ..case(name, Aim::Sustained, workers, vec![long, small]) }
}

pub fn all() -> Vec<Case> {
    let mut cases = Vec::new();
    overloads(&mut cases);
    floods(&mut cases);
    weights(&mut cases);
    cases.extend([0.7, 0.85].map(|share| pinned("pinned", 4, 100_000, share)));
    // A worker holds 32 of these, as one of the default size does of 100,000 tokens.
    cases.extend([0.8, 0.85].map(|share| pinned("pinned-many", 24, 12_500, share)));
    cases.extend([
        case("room-editors".into(), Aim::Sustained, 4, vec![editors(7, Open(0.85, 0.85))]),
        case("room-agents".into(), Aim::Sustained, 12, vec![agents(7, Open(0.75, 0.75))]),
        case("room-pause".into(), Aim::RouterPause, 8, vec![editors(7, Open(0.7, 0.7))]),
    ]);
    cases
}
