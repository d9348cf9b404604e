//! Lookups of long conversations, in which each turn leaves the last a few blocks before its end.

use std::hint::black_box;
use std::time::Instant;

use fastrand::Rng;

use crate::contenders::{Answer, Contender};
use crate::history::{Change, Kind, Text, block_hash};

const WORKERS: u32 = 240;
const CONVERSATIONS: u32 = 24_000;
const TURNS: u32 = 100;
const TURN_BLOCKS: u32 = 20;
const DROPPED_BLOCKS: u32 = 2;

/// Prints the p50 and p99 of one lookup of each conversation, which has moved to another worker
/// after every `stay` turns.
pub fn run<C: Contender>(label: &str, stay: u32) {
    let (index, mut rng) = (C::new(WORKERS, 1), Rng::with_seed(1));
    let mut extents = vec![0; WORKERS as usize];
    let mut conversations = Vec::new();
    for number in 0..CONVERSATIONS {
        let (line, mut worker, mut parent): (Text, _, _) = (rng.u64(..), number % WORKERS, None);
        for turn in 0..TURNS {
            if turn > 0 && turn % stay == 0 {
                (worker, parent) = ((worker + 1) % WORKERS, None);
            }
            let (start, end) = (parent.map_or(0, |_| turn * TURN_BLOCKS), (turn + 1) * TURN_BLOCKS);
            let extent = extents[worker as usize];
            extents[worker as usize] += 1;
            for (text, start, end) in [(line, start, end), (rng.u64(..), end, end + DROPPED_BLOCKS)]
            {
                let change = Change { text, extent, start, end, kind: Kind::Stored(parent) };
                index.apply(worker, &mut vec![C::event(worker, change)]);
                parent = Some((line, extent));
            }
        }
        conversations.push((line, worker));
    }
    index.flush();

    rng.shuffle(&mut conversations);
    let mut answer = Answer { overlaps: vec![0; WORKERS as usize], ..Answer::default() };
    let time = |&(line, worker): &(Text, u32)| {
        let blocks = 0..(TURNS + 1) * TURN_BLOCKS;
        let keys: Vec<_> = blocks.map(|at| C::key(block_hash(line, at))).collect();
        let (asked, start) = ([(); 8].map(|()| rng.u32(..WORKERS)), Instant::now());
        index.lookup(&keys, 0, &asked, black_box(&mut answer));
        let time = start.elapsed();
        assert_eq!(answer.deepest[0], (worker, TURNS * TURN_BLOCKS), "{label} is wrong");
        time
    };
    let mut times: Vec<_> = conversations.iter().map(time).collect();
    times.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| times[times.len() * percent / 100].as_secs_f64() * 1e6);
    println!("  {label:9} {stay:3} turns on a worker: lookup p50 {p50:5.1} µs, p99 {p99:5.1} µs");
}
