//! How full an engine's cache is, and how large.

use super::*;

#[test]
fn a_block_counts_once_and_for_less_the_longer_it_has_gone_unused() {
    for evidence in [Evidence::Served, Evidence::Slots] {
        let mut mirror = Mirror::new(model(), None, evidence, 1);
        let mut recent_after = |second: u64, blocks: u64, idle_s: u64| {
            let prompt = Vec::from_iter((0..blocks).map(ShortHash));
            mirror.expire(at(1000 * second), true);
            let stamp = mirror.admit(&prompt);
            mirror.served(&prompt, stamp);
            mirror.release(stamp);
            mirror.expire(at(1000 * (second + idle_s)), true);
            mirror.cache_use().recent
        };
        assert_eq!(recent_after(1, 1000, 0), 1000);
        assert_eq!(recent_after(100, 1200, 59), 600);
        assert_eq!(recent_after(200, 1200, 3600), 0);
    }
}

/// The opening is 1,000 tokens to both, and the rest is 3,000 to routers and 1,000 to the engine.
#[test]
fn the_engines_hits_or_its_counter_show_the_scale_of_what_follows_an_opening() {
    for (cached, has_counter, blocks) in
        [(Some(1000), false, 3000), (None, true, 3000), (None, false, 2000)]
    {
        let mut mirror = Mirror::new(model(), None, Evidence::Served, 1);
        for prompts in 0..50 {
            let looked_up = has_counter.then_some(1000 * prompts);
            let gauges = Gauges { memory_tokens: Some(16_000), looked_up, ..Gauges::default() };
            mirror.observe(gauges, None, true);
            let ours = Counts { prompt: 4000, cached: Some(1000) };
            mirror.compare(Stamp::default(), ours, Counts { prompt: 2000, cached });
        }
        let limit = mirror.room.most_blocks(false) as u64;
        assert!(limit.abs_diff(blocks) < blocks / 4, "{cached:?}, {has_counter}: {limit}");
    }
}
