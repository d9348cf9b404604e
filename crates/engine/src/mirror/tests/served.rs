//! Credit for prompts that routers key otherwise than the engine.

use super::*;

impl Rig {
    /// Has the engine serve a prompt that routers key as `ours`, and store block `hash` for it.
    fn serve(&mut self, ours: &[u32], hash: u64) {
        let stamp = self.mirror.admit(&[]);
        self.publish(stored(&[hash], None, &[hash as u32; 16]));
        let keys = Namespace::new("default", "").root(&model()).chain(ours);
        self.mirror.served(&keys.map(BlockKey::short_hash).collect::<Vec<_>>(), stamp);
    }
}

#[test]
fn a_prompt_that_events_do_not_show_is_credited_until_the_engine_evicts_what_came_with_it() {
    let mut rig = Rig::new();
    let [first, second] = [1000, 2000].map(|n| [tokens(32), vec![n; 64]].concat());
    rig.serve(&first, 101);
    rig.serve(&second, 102);
    assert_eq!([rig.credit(&first), rig.credit(&second)], [96, 96]);
    rig.publish(removed(&[101]));
    assert_eq!([rig.credit(&first), rig.credit(&second)], [32, 96]);
    rig.publish(removed(&[102]));
    assert_eq!(rig.mirror.credited_blocks(), 0);
}

#[test]
fn events_take_over_the_credit_of_a_prompt_that_was_served() {
    let mut rig = Rig::new();
    rig.serve(&tokens(48), 101);
    rig.publish(stored(&[1, 2], None, &tokens(32)));
    assert_eq!(rig.credit(&tokens(48)), 48);
    rig.publish(removed(&[2]));
    assert_eq!(rig.credit(&tokens(48)), 16);
    rig.publish(removed(&[101]));
    assert_eq!(rig.credit(&tokens(48)), 16);
}

#[test]
fn without_events_an_eviction_a_failed_check_or_a_lack_of_room_ends_credit() {
    let mut mirror = Mirror::new(model(), None, Evidence::Served, 1);
    mirror.observe(Gauges { memory_tokens: Some(3 * 16), ..Gauges::default() }, None, false);
    mirror.expire(at(0), true);
    let stamps = [1, 2, 3, 4].map(|short_hash| {
        let stamp = mirror.admit(&[]);
        mirror.served(&[ShortHash(short_hash)], stamp);
        stamp
    });
    let credited =
        |mirror: &Mirror| [1, 2, 3, 4].map(|short_hash| mirror.credits(ShortHash(short_hash)));
    assert_eq!(credited(&mirror), [false, true, true, true]);
    mirror.evicted(stamps[2]);
    assert_eq!(credited(&mirror), [false, false, false, true]);
    let before = mirror.admit(&[]);
    mirror.doubt(at(0));
    mirror.served(&[ShortHash(1)], before);
    assert_eq!(credited(&mirror), [false; 4]);
}

fn keys(ours: &[u32]) -> Vec<ShortHash> {
    Namespace::new("default", "").root(&model()).chain(ours).map(BlockKey::short_hash).collect()
}

fn blocks(hashes: &[u64], parent: Option<u64>) -> Value {
    with(stored(hashes, parent, &vec![0; 16 * hashes.len()]), "lora_id", 1)
}

fn on_host(event: Value) -> Value {
    with(event, "medium", "CPU")
}

impl Rig {
    /// Has the engine publish `events` for a prompt, and say which tokens it `computed`.
    fn answer(&mut self, ours: &[u32], computed: Range<u32>, events: Vec<Value>) {
        let stamp = self.mirror.admit(&[]);
        self.mirror.answered(&keys(ours), stamp, computed);
        self.probe();
        self.publish_unheard(events);
        self.probe();
    }
}

#[test]
fn credit_shrinks_with_what_is_left_of_the_prompt_in_any_memory() {
    let (mut rig, ours) = (Rig::new(), tokens(128));
    let events = [blocks(&[1, 2], None), blocks(&[3, 4], Some(2)), blocks(&[5], Some(4))];
    rig.answer(&ours, 0..70, events.into());
    rig.publish(on_host(blocks(&[1, 2, 3], None)));
    for (event, left) in [
        (removed(&[5]), 128),
        (removed(&[4, 3, 2, 1]), 96),
        (blocks(&[1], None), 96),
        (on_host(removed(&[1])), 96),
        (on_host(removed(&[2])), 32),
        (removed(&[1]), 0),
    ] {
        rig.publish(event);
        assert_eq!(rig.credit(&ours), left);
    }
    assert_eq!(rig.mirror.credited_blocks(), 0);
}

#[test]
fn removals_that_lose_nothing_end_no_credit() {
    let mut rig = Rig::new();
    rig.serve(&tokens(64), 1);
    let second_copy = [blocks(&[2], Some(1)), blocks(&[2], Some(1)), removed(&[2])];
    let start_of_a_block = [stored(&[3], Some(2), &[0; 4]), removed(&[3])];
    for event in second_copy.into_iter().chain(start_of_a_block) {
        rig.publish(event);
        assert_eq!(rig.credit(&tokens(64)), 64);
    }
}

#[test]
fn a_prompt_that_could_be_either_of_two_goes_with_the_first() {
    for evicted in [[2, 1], [4, 3]] {
        let mut rig = Rig::new();
        rig.answer(&tokens(32), 0..32, vec![blocks(&[1, 2], None), blocks(&[3, 4], None)]);
        assert_eq!(rig.credit(&tokens(32)), 32);
        rig.publish(removed(&evicted));
        assert_eq!(rig.credit(&tokens(32)), 0);
    }
}

/// The engine copies prompts to the host but not answers, as vLLM does, and evicts in any order.
#[test]
fn sessions_are_credited_with_just_what_the_engine_can_hit() {
    for seed in 0..20 {
        let (mut rig, mut random) = (Rig::new(), fastrand::Rng::with_seed(seed));
        let (mut sessions, mut names) = (vec![Vec::<u64>::new(); 5], 1..);
        let ours = |chain: &[u64]| Vec::from_iter(chain.iter().flat_map(|&it| [it as u32; 32]));
        for _ in 0..100 {
            let chain = &mut sessions[random.usize(..5)];
            let (held, parent) = (chain.len(), chain.last().copied());
            match random.u8(..4) {
                0 => _ = rig.publish(removed(&chain[random.usize(..=held)..])),
                1 => {
                    let lost = removed(&chain.split_off(random.usize(..=held)));
                    rig.publish(on_host(lost.clone()));
                    rig.publish(lost);
                }
                _ => {
                    chain.extend(names.by_ref().take(random.usize(1..6)));
                    let (prompt, answer) =
                        (blocks(&chain[held..], parent), [names.next().unwrap()]);
                    let events = vec![
                        prompt.clone(),
                        on_host(prompt),
                        blocks(&answer, chain.last().copied()),
                        removed(&answer),
                    ];
                    rig.answer(&ours(chain), 16 * held as u32..16 * chain.len() as u32 + 3, events);
                }
            }
            for chain in &sessions {
                assert_eq!(rig.credit(&ours(chain)), 32 * chain.len(), "seed {seed}");
            }
            let all: usize = sessions.iter().map(Vec::len).sum();
            assert_eq!(rig.mirror.credited_blocks(), 2 * all, "seed {seed}");
        }
    }
}

#[test]
fn a_request_that_waited_while_a_successor_read_the_engines_past_is_credited() {
    let mut rig = Rig::new();
    rig.mirror.succeed(None);
    (0..2).for_each(|hash| rig.publish_unheard(vec![blocks(&[hash], None)]));
    let stamp = rig.mirror.admit(&[]);
    rig.oldest = 1;
    assert_eq!(rig.probe(), Verdict::Lost);
    rig.mirror.salt(&Namespace::new("default", ""));
    rig.mirror.served(&keys(&tokens(32)), stamp);
    rig.probe();
    assert_eq!(rig.credit(&tokens(32)), 32);
}

#[test]
fn a_prompt_that_was_sent_twice_loses_its_credit_with_its_blocks() {
    let (mut rig, ours) = (Rig::new(), tokens(64));
    rig.answer(&ours, 0..35, vec![blocks(&[1, 2], None)]);
    rig.answer(&ours, 32..35, Vec::new());
    for (evicted, left) in [(2, 32), (1, 0)] {
        rig.publish(removed(&[evicted]));
        assert_eq!(rig.credit(&ours), left);
    }
}

#[test]
fn a_prompt_with_no_count_loses_its_credit_if_its_chain_is_evicted_from_the_start() {
    let (mut rig, ours) = (Rig::new(), tokens(64));
    rig.publish(blocks(&[1], None));
    let stamp = rig.mirror.admit(&[]);
    rig.publish(blocks(&[2, 3], Some(1)));
    rig.mirror.served(&keys(&ours), stamp);
    assert_eq!(rig.credit(&ours), 64);
    rig.publish(removed(&[1, 2, 3]));
    assert_eq!(rig.credit(&ours), 0);
}

#[test]
fn a_prompt_that_loses_its_middle_keeps_its_start() {
    let (mut rig, ours) = (Rig::new(), tokens(96));
    let slices = [blocks(&[1, 2], None), blocks(&[3, 4], Some(2)), blocks(&[5, 6], Some(4))];
    rig.answer(&ours, 0..96, slices.into());
    rig.publish(removed(&[3]));
    assert_eq!(rig.credit(&ours), 32);
}

/// Events name few hashes in any order, and routers' keys now and then are the engine's.
#[test]
fn no_order_of_events_leaves_credit_that_nothing_can_end() {
    for seed in 0..300 {
        let (mut rig, mut random) = (Rig::new(), fastrand::Rng::with_seed(seed));
        let (size, mut stamps) = ([1, 8, 16, 24][seed as usize % 4], vec![rig.mirror.stamp()]);
        for _ in 0..150 {
            let hashes = Vec::from_iter((0..random.u8(1..5)).map(|_| random.u64(..12)));
            let parent = random.bool().then(|| random.u64(..12));
            let (word, end) = (random.u32(..2), random.u32(..6 * size as u32));
            let store = stored(&hashes, parent, &vec![word; size * hashes.len()]);
            let ours = keys(&vec![word; random.usize(..100)]);
            let stamp = stamps[stamps.len().saturating_sub(random.usize(1..4))];
            match random.u8(..9) {
                0 | 1 => _ = rig.publish(store),
                2 => _ = rig.publish(on_host(store)),
                3 => _ = rig.publish(removed(&hashes)),
                4 => _ = rig.publish(on_host(removed(&hashes))),
                5 => stamps.push(rig.mirror.stamp()),
                6 => rig.mirror.served(&ours, stamp),
                7 => rig.mirror.answered(&ours, stamp, 0..end),
                _ => _ = rig.probe(),
            }
            rig.credit(&[word; 100]);
        }
        (0..2).for_each(|_| _ = rig.probe());
        rig.publish(stored(&[12], None, &vec![9; size]));
        let all = removed(&Vec::from_iter(0..=12).repeat(100));
        [all.clone(), on_host(all)].into_iter().for_each(|it| _ = rig.publish(it));
        assert_eq!(rig.mirror.cache.tree.served(), 0, "seed {seed}");
    }
}
