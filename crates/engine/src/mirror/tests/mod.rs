mod dates;
mod room;
mod served;

use std::collections::HashSet;
use std::hash::{DefaultHasher, Hash, Hasher};

use proptest::prelude::*;
use rmpv::Value;

use super::*;
use quillpath_core::wire::Slot;
use quillpath_core::{BLOCK_TOKENS, BlockKey};
use quillpath_index::Index;

fn model() -> ModelSpec {
    ModelSpec::engine("m")
}

fn at(millis: u64) -> Time {
    Time::ZERO + Duration::from_millis(millis)
}

fn list<T: Into<Value> + Copy>(items: &[T]) -> Value {
    items.iter().map(|&item| item.into()).collect()
}

fn map(fields: Vec<(&str, Value)>) -> Value {
    Value::Map(fields.into_iter().map(|(name, value)| (name.into(), value)).collect())
}

fn with(event: Value, name: &str, value: impl Into<Value>) -> Value {
    let Value::Map(mut fields) = event else { unreachable!() };
    fields.push((name.into(), value.into()));
    Value::Map(fields)
}

/// That of requests without a key, until the era changes.
fn open_salt() -> String {
    Mirror::new(model(), None, Evidence::Events, 1).salt(&Namespace::new("default", ""))
}

fn stored(hashes: &[u64], parent: Option<u64>, tokens: &[u32]) -> Value {
    with(unsalted(hashes, parent, tokens), "cache_salt", open_salt())
}

fn unsalted(hashes: &[u64], parent: Option<u64>, tokens: &[u32]) -> Value {
    map(vec![
        ("type", "BlockStored".into()),
        ("block_hashes", list(hashes)),
        ("parent_block_hash", parent.map_or(Value::Nil, Value::from)),
        ("token_ids", list(tokens)),
        ("block_size", (tokens.len() / hashes.len()).into()),
    ])
}

fn removed(hashes: &[u64]) -> Value {
    map(vec![("type", "BlockRemoved".into()), ("block_hashes", list(hashes))])
}

fn salted(event: Value, salt: &str) -> Value {
    with(event, "extra_keys", vec![list(&[salt])])
}

fn tokens(count: u32) -> Vec<u32> {
    (0..count).collect()
}

/// An engine, its mirror, and a router's index fed by that.
struct Rig {
    log: Vec<Batch>,
    /// Batches before this one have left the replay buffer.
    oldest: usize,
    clock: u64,
    mirror: Mirror,
    index: Index,
}

impl Rig {
    fn new() -> Self {
        let (mirror, index) =
            (Mirror::new(model(), None, Evidence::Events, 1), Index::new(1 << 30));
        let mut rig = Self { log: Vec::new(), oldest: 0, clock: 0, mirror, index };
        rig.probe();
        rig
    }

    fn publish_unheard(&mut self, events: Vec<Value>) {
        self.clock += 1;
        let mut payload = Vec::new();
        let batch = Value::Array(vec![(self.clock as f64).into(), events.into()]);
        rmpv::encode::write_value(&mut payload, &batch).unwrap();
        self.log.push(Batch { sequence: self.log.len() as u64, payload: payload.into() });
    }

    fn publish(&mut self, event: Value) -> bool {
        self.publish_unheard(vec![event]);
        self.mirror.receive(self.log.last().unwrap())
    }

    fn probe(&mut self) -> Verdict {
        let probe = self.mirror.probe(at(self.clock));
        let reply = self.log.get(self.oldest.max(probe.from as usize)..).unwrap_or_default();
        let verdict = self.mirror.replayed(probe, reply, true);
        self.mirror.expire(at(self.clock), true);
        verdict
    }

    /// The tokens that a router credits, whether it followed the stream or took a snapshot.
    fn credit_in(&mut self, namespace: &Namespace, tokens: &[u32]) -> usize {
        self.index.apply(Slot(0), &self.mirror.take_events()).unwrap();
        self.index.forget(Slot(1));
        self.index.apply(Slot(1), &self.mirror.contents()).unwrap();
        let keys: Vec<BlockKey> = namespace.root(&model()).chain(tokens).collect();
        let lookup = self.index.lookup(&keys);
        assert_eq!(lookup.overlap(Slot(0)), lookup.overlap(Slot(1)));
        lookup.overlap(Slot(0)) as usize * BLOCK_TOKENS
    }

    fn credit(&mut self, tokens: &[u32]) -> usize {
        self.credit_in(&Namespace::new("default", ""), tokens)
    }
}

#[test]
fn a_block_stored_twice_is_credited_until_its_second_removal() {
    let (mut rig, prompt) = (Rig::new(), tokens(32));
    rig.publish(stored(&[1, 2], None, &prompt));
    rig.publish(stored(&[2], Some(1), &prompt[16..]));
    rig.publish(removed(&[2]));
    assert_eq!(rig.credit(&prompt), 32);
    rig.publish(removed(&[2]));
    assert_eq!(rig.credit(&prompt), 16);
}

#[test]
fn a_node_that_a_radix_tree_announces_again_goes_with_its_one_removal() {
    let (rig, prompt) = (Rig::new(), tokens(32));
    let mut rig = Rig { mirror: rig.mirror.of_radix_tree(true), ..rig };
    rig.publish(stored(&[1, 2], None, &prompt));
    rig.publish(stored(&[2], Some(1), &prompt[16..]));
    rig.publish(removed(&[2]));
    assert_eq!(rig.credit(&prompt), 16);
}

#[test]
fn an_offloaded_copy_does_not_choose_the_group_that_is_followed() {
    let (mut rig, prompt) = (Rig::new(), tokens(32));
    rig.publish(with(with(stored(&[9], None, &[]), "medium", "CPU"), "group_idx", 0));
    rig.publish(with(stored(&[1, 2], None, &prompt), "group_idx", 1));
    assert_eq!(rig.credit(&prompt), 32);
    rig.publish(with(removed(&[2, 1]), "group_idx", 1));
    assert_eq!(rig.credit(&prompt), 0);
}

#[test]
fn a_hit_announced_again_is_not_a_second_copy() {
    let (mut rig, prompt) = (Rig::new(), tokens(32));
    rig.publish(stored(&[1, 2], None, &prompt));
    rig.publish(stored(&[1, 2], None, &prompt));
    rig.publish(removed(&[2, 1]));
    assert_eq!(rig.credit(&prompt), 0);
}

#[test]
fn hits_announced_again_are_not_remembered_for_ever() {
    let mut rig = Rig::new();
    for hash in 0..1000 {
        (0..2).for_each(|_| _ = rig.publish(stored(&[hash], None, &[hash as u32; 16])));
        rig.publish(removed(&[hash]));
    }
    assert!((1..300).contains(&rig.mirror.cache.remembered()));
}

#[test]
fn a_prompt_computed_again_from_its_root_regains_credit_once_it_is_built_on() {
    let (mut rig, prompt) = (Rig::new(), tokens(64));
    rig.publish(stored(&[1, 2], None, &prompt[..32]));
    rig.publish(stored(&[3], Some(2), &prompt[32..48]));
    rig.publish(stored(&[1, 2], None, &prompt[..32]));
    rig.publish(removed(&[2, 1]));
    assert_eq!(rig.credit(&prompt), 0);
    rig.publish(stored(&[4], Some(3), &prompt[48..]));
    assert_eq!(rig.credit(&prompt), 64);
    rig.publish(removed(&[4, 3, 2, 1]));
    rig.publish(stored(&[3], Some(2), &prompt[32..48]));
    assert_eq!(rig.credit(&prompt), 0);
}

#[test]
fn eviction_from_one_tier_leaves_the_other_and_unknown_tiers_earn_nothing() {
    let (mut rig, prompt) = (Rig::new(), tokens(16));
    rig.publish(stored(&[1], None, &prompt));
    rig.publish(with(stored(&[1], None, &[]), "medium", "CPU"));
    for medium in ["TAPE", "cpu", "CPU"] {
        rig.publish(with(stored(&[1], None, &prompt), "medium", medium));
    }
    rig.publish(removed(&[1]));
    assert_eq!(rig.credit(&prompt), 16);
    rig.publish(with(removed(&[1]), "medium", "CPU"));
    assert_eq!(rig.credit(&prompt), 0);
}

#[test]
fn a_connectors_event_without_a_salt_gives_the_open_tenant_no_credit() {
    let (mut rig, prompt) = (Rig::new(), tokens(32));
    rig.publish(with(unsalted(&[7, 8], None, &prompt), "medium", "CPU"));
    rig.publish(unsalted(&[5, 6], None, &prompt));
    assert_eq!(rig.credit(&prompt), 0);

    // Nor does one that goes on from an opening which the open tenant has sent too.
    rig.publish(with(stored(&[1], None, &prompt[..16]), "medium", "GPU"));
    rig.publish(with(unsalted(&[2], Some(1), &prompt[16..]), "medium", "CPU"));
    assert_eq!(rig.credit(&prompt), 16);
}

#[test]
fn array_events_signed_hashes_and_digests_are_read() {
    let (mut rig, prompt) = (Rig::new(), tokens(32));
    let digest = Value::Array(vec![Value::Binary(vec![7; 32])]);
    let array = |hashes, parent, tokens, trailer: &[Value]| {
        let fields = ["BlockStored".into(), hashes, parent, list(tokens), 16.into(), Value::Nil];
        Value::Array([&fields, trailer].concat())
    };
    let trailer = ["GPU".into(), map(vec![("cache_salt", open_salt().into())])];
    rig.publish(array(list(&[-5]), Value::Nil, &prompt[..16], &trailer));
    rig.publish(array(digest.clone(), (-5).into(), &prompt[16..], &[]));
    assert_eq!(rig.credit(&prompt), 32);
    rig.publish(Value::Array(vec!["BlockRemoved".into(), digest, "GPU".into()]));
    assert_eq!(rig.credit(&prompt), 16);

    // This release does not report salts, so a chain could be anyone's.
    rig.publish(list(&["AllBlocksCleared"]));
    rig.publish(array(list(&[-5]), Value::Nil, &prompt[..16], &[]));
    assert_eq!(rig.credit(&prompt), 0);
}

#[test]
fn a_restarted_bridge_credits_only_the_past_of_the_ledgers_nonce() {
    let (mut rig, prompt, open) = (Rig::new(), tokens(16), Namespace::new("default", ""));
    rig.mirror.follow_nonce(7, false);
    rig.probe();
    let salt = rig.mirror.salt(&open);
    rig.publish(salted(unsalted(&[1], None, &prompt), &salt));
    for (nonce, credit) in [(7, 16), (8, 0)] {
        // It reads the engine's past before it has heard from a router.
        (rig.mirror, rig.index) = (Rig::new().mirror, Index::new(1 << 30));
        rig.probe();
        assert!(rig.mirror.follow_nonce(nonce, false));
        assert_eq!(rig.probe(), Verdict::Incomplete);
        assert_eq!(rig.probe(), Verdict::Current { recovered: 1 });
        assert_eq!(rig.credit(&prompt), credit);
        assert_eq!(rig.mirror.salt(&open) == salt, credit > 0);
    }
}

#[test]
fn salts_that_are_in_use_change_with_the_nonce_only_beside_a_shared_cache() {
    for shares_cache in [false, true] {
        let (mut rig, prompt, open) = (Rig::new(), tokens(16), Namespace::new("default", ""));
        let salt = rig.mirror.salt(&open);
        rig.publish(stored(&[1], None, &prompt));
        assert_eq!(rig.mirror.follow_nonce(7, shares_cache), shares_cache);
        assert_eq!(rig.probe(), Verdict::Current { recovered: 0 });
        assert_eq!(rig.mirror.salt(&open) != salt, shares_cache);
        assert_eq!(rig.credit(&prompt), if shares_cache { 0 } else { 16 });
    }
}

#[test]
fn a_salt_that_vllm_would_reject_is_spelt_as_a_hash() {
    let (mut rig, prompt) = (Rig::new(), tokens(16));
    for (hash, own) in [(1, "team/repo".to_owned()), (3, "x".repeat(129))] {
        let open = Namespace::new("default", &own);
        rig.publish(salted(unsalted(&[hash], None, &prompt), &own));
        assert_eq!(rig.credit_in(&open, &prompt), 0);
        let salt = rig.mirror.salt(&open);
        assert!(salt.len() <= 128 && !salt.contains('/'));
        rig.publish(salted(unsalted(&[hash + 1], None, &prompt), &salt));
        assert_eq!(rig.credit_in(&open, &prompt), 16);
    }
}

#[test]
fn adapters_media_and_windowed_groups_earn_no_credit() {
    let (mut rig, prompt) = (Rig::new(), tokens(32));
    rig.publish(with(stored(&[1, 2], None, &prompt), "lora_name", "tuned"));
    rig.publish(with(stored(&[3, 4], None, &prompt), "kv_cache_spec_kind", "sliding_window"));
    assert_eq!(rig.credit(&prompt), 0);
    rig.publish(with(
        stored(&[5, 6], None, &prompt),
        "extra_keys",
        vec![Value::Nil, list(&["img"])],
    ));
    assert_eq!(rig.credit(&prompt), 16);
}

#[test]
fn the_owner_is_credited_and_no_stranger_can_spell_its_salt() {
    let (mut rig, prompt) = (Rig::new(), tokens(32));
    let owner = Namespace::new("acme", "");
    let salt = rig.mirror.salt(&owner);
    rig.publish(salted(unsalted(&[1], None, &prompt[..16]), &salt));
    rig.publish(with(unsalted(&[2], Some(1), &prompt[16..]), "cache_salt", &*salt));
    assert_eq!(rig.credit_in(&owner, &prompt), 32);
    for (tenant, own_salt) in [("acme", &*salt), ("other", ""), ("default", ""), ("default", &salt)]
    {
        let stranger = Namespace::new(tenant, own_salt);
        assert_ne!(rig.mirror.salt(&stranger), salt);
        assert_eq!(rig.credit_in(&stranger, &prompt), 0);
    }
}

#[test]
fn a_probe_finds_a_lost_last_batch() {
    let (mut rig, prompt) = (Rig::new(), tokens(16));
    rig.publish(stored(&[1], None, &prompt));
    rig.publish_unheard(vec![removed(&[1])]);
    assert_eq!(rig.probe(), Verdict::Current { recovered: 1 });
    assert_eq!(rig.credit(&prompt), 0);
}

#[test]
fn a_restart_is_found_wherever_the_new_numbers_stand() {
    for new_batches in 0..5 {
        let (mut rig, prompt) = (Rig::new(), tokens(16));
        rig.publish(stored(&[1], None, &prompt));
        rig.publish(removed(&[9]));
        rig.probe();
        rig.log.clear();
        (0..new_batches).for_each(|_| rig.publish_unheard(Vec::new()));
        // With two unheard, this looks like the old process's next batch.
        rig.publish(stored(&[2], None, &[7; 16]));
        assert_eq!(rig.probe(), Verdict::Restarted);
        assert_eq!(rig.credit(&prompt), 0);
        rig.probe();
        assert_eq!((rig.credit(&prompt), rig.credit(&[7; 16])), (0, 16));
    }
}

#[test]
fn credit_lapses_without_proof_and_returns_with_it() {
    let (mut rig, prompt) = (Rig::new(), tokens(16));
    rig.publish(stored(&[1], None, &prompt));
    rig.clock += PROOF_LIFE.as_millis() as u64;
    assert!(rig.mirror.expire(at(rig.clock), true));
    assert_eq!(rig.credit(&prompt), 0);
    rig.probe();
    assert_eq!(rig.credit(&prompt), 16);
}

#[test]
fn after_a_failed_health_check_only_a_later_probe_brings_credit_back() {
    let (mut rig, prompt) = (Rig::new(), tokens(16));
    rig.publish(stored(&[1], None, &prompt));
    let earlier = rig.mirror.probe(at(rig.clock));
    rig.clock += 10;
    rig.mirror.doubt(at(rig.clock));
    rig.mirror.replayed(earlier, &rig.log, true);
    rig.mirror.expire(at(rig.clock), true);
    assert_eq!(rig.credit(&prompt), 0);
    rig.clock += 10;
    rig.probe();
    assert_eq!(rig.credit(&prompt), 16);
}

#[test]
fn after_a_gap_beyond_replay_new_salts_bring_the_cache_back_into_view() {
    let (mut rig, prompt, open) = (Rig::new(), tokens(16), Namespace::new("default", ""));
    let lose = |rig: &mut Rig| {
        (0..3).for_each(|_| rig.publish_unheard(Vec::new()));
        rig.oldest = rig.log.len() - 1;
        assert_eq!(rig.probe(), Verdict::Lost);
        rig.probe();
    };
    rig.publish(stored(&[1], None, &prompt));
    lose(&mut rig);
    assert_eq!(rig.credit(&prompt), 0);
    let salt = rig.mirror.salt(&open);
    rig.publish(salted(unsalted(&[2], None, &prompt), &salt));
    assert_eq!(rig.credit(&prompt), 16);

    // A run of losses does not wipe the engine's cache again and again.
    lose(&mut rig);
    assert_eq!((rig.credit(&prompt), rig.mirror.salt(&open)), (0, salt.clone()));
    rig.clock += 11_000;
    rig.probe();
    assert_ne!(rig.mirror.salt(&open), salt);
}

fn name(prefix: &[u32]) -> u64 {
    let mut hasher = DefaultHasher::new();
    prefix.hash(&mut hasher);
    hasher.finish()
}

proptest! {
    /// Prompts are words of eight tokens from an alphabet of two, so they part at many offsets.
    #[test]
    fn credit_follows_the_engine_at_any_block_size(
        size in prop::sample::select(vec![1usize, 4, 16, 24, 32]),
        steps in prop::collection::vec(
            (prop::collection::vec(0..2u32, 4..12), prop::option::weighted(0.3, 0..96usize)),
            1..30,
        ),
    ) {
        let (mut rig, mut held, mut prompts) = (Rig::new(), HashSet::new(), Vec::new());
        for (words, evict) in steps {
            let prompt: Vec<u32> = words.iter().flat_map(|&word| [word; 8]).collect();
            let ends: Vec<usize> = (size..=prompt.len()).step_by(size).collect();
            if let Some(pick) = evict {
                let hash = name(&prompt[..ends[pick % ends.len()]]);
                held.remove(&hash);
                rig.publish(removed(&[hash]));
            } else {
                for &end in &ends {
                    let parent = (end > size).then(|| name(&prompt[..end - size]));
                    if held.insert(name(&prompt[..end])) {
                        rig.publish(stored(&[name(&prompt[..end])], parent, &prompt[end - size..end]));
                    }
                }
            }
            prompts.push(prompt);
            let hit = |prompt: &[u32]| {
                let ends = (size..=prompt.len()).step_by(size);
                ends.take_while(|&end| held.contains(&name(&prompt[..end]))).count() * size
            };
            for prompt in &prompts {
                let credit = rig.credit(prompt);
                let is_held = |other: &Vec<u32>| hit(other) >= credit && other[..credit] == prompt[..credit];
                prop_assert!(prompts.iter().any(is_held));
            }
        }
    }

    #[test]
    fn credit_is_exact_when_leaves_go_first(
        size in prop::sample::select(vec![1usize, 4, 16, 24, 32]),
        kept in 0..96usize,
    ) {
        let (mut rig, prompt) = (Rig::new(), tokens(96));
        let hashes: Vec<u64> = (0..96 / size as u64).collect();
        rig.publish(stored(&hashes, None, &prompt));
        prop_assert_eq!(rig.credit(&prompt), 96);
        for &hash in hashes[kept / size..].iter().rev() {
            rig.publish(removed(&[hash]));
        }
        prop_assert_eq!(rig.credit(&prompt), kept / size * size / 16 * 16);
    }

    #[test]
    fn no_payload_panics(payload in prop::collection::vec(any::<u8>(), 0..64)) {
        Rig::new().mirror.receive(&Batch { sequence: 0, payload: payload.into() });
    }
}

#[test]
fn a_slots_prompt_is_credited_only_while_no_request_has_it() {
    let mut mirror = Mirror::new(model(), None, Evidence::Slots, 1);
    mirror.expire(at(0), true);
    let prompt = |blocks: &[u64]| Vec::from_iter(blocks.iter().copied().map(ShortHash));
    let (first, next, other) = (prompt(&[1, 2, 3]), prompt(&[1, 2, 4, 5]), prompt(&[1, 6]));
    let credit = |mirror: &Mirror, it: &[ShortHash]| it.partition_point(|&it| mirror.credits(it));
    let run = |mirror: &mut Mirror, prompt: &[ShortHash]| {
        let stamp = mirror.admit(prompt);
        mirror.served(prompt, stamp);
        stamp
    };
    let stamp = run(&mut mirror, &first);
    assert_eq!(credit(&mirror, &first), 0);
    assert!(mirror.release(stamp) && !mirror.release(stamp));
    assert_eq!((credit(&mirror, &next), mirror.expect(&next)), (2, 2));

    // A request that is cancelled before it runs gives the prompt back.
    let cancelled = mirror.admit(&next);
    assert_eq!((credit(&mirror, &next), mirror.expect(&next)), (0, 0));
    mirror.release(cancelled);
    assert_eq!(credit(&mirror, &first), 3);

    // Sharing only an opening takes nothing from a session.
    assert_eq!(mirror.expect(&other), 0);
    let stamp = run(&mut mirror, &other);
    mirror.release(stamp);
    assert_eq!([credit(&mirror, &first), credit(&mirror, &other)], [3, 2]);
    mirror.evicted(cancelled);
    assert_eq!([credit(&mirror, &first), credit(&mirror, &other)], [1, 2]);
}

#[test]
fn what_hangs_from_a_block_is_credited_again_when_that_comes_back() {
    for size in [4, 16, 48] {
        let (mut rig, prompt) = (Rig::new(), tokens(12 * size as u32));
        rig.publish(stored(&Vec::from_iter(1..=12), None, &prompt));
        rig.publish(removed(&[5, 9]));
        for (hash, blocks) in [(5, 8), (9, 12)] {
            let own = &prompt[(hash as usize - 1) * size..][..size];
            rig.publish(stored(&[hash], Some(hash - 1), own));
            rig.probe();
            assert_eq!(rig.credit(&prompt), blocks * size, "{size}");
        }
        rig.publish(removed(&[10]));
        assert_eq!(rig.credit(&prompt), 9 * size / 16 * 16, "{size}");
    }
}

#[test]
fn a_block_that_comes_back_brings_no_credit_beyond_a_hybrid_models_last_state() {
    let (mut rig, prompt) = (Rig::new(), tokens(96));
    rig.publish(in_group(stored(&[4, 6], None, &[]), 1, "mamba", 0));
    rig.publish(stored(&[1, 2, 3, 4, 5, 6], None, &prompt));
    rig.publish(with(removed(&[6]), "group_idx", 1));
    rig.publish(removed(&[2]));
    rig.probe();
    rig.publish(stored(&[2], Some(1), &prompt[16..32]));
    rig.probe();
    assert_eq!(rig.credit(&prompt), 64);
}

fn in_group(event: Value, group: u64, kind: &str, window: u64) -> Value {
    let event = with(with(event, "group_idx", group), "kv_cache_spec_kind", kind);
    with(event, "kv_cache_spec_sliding_window", window)
}

#[test]
fn a_hybrid_model_is_credited_up_to_the_last_place_where_it_can_hit() {
    let (all, prompt) = ([1, 2, 3, 4, 5, 6], tokens(96));
    // The other group's kind, window and blocks, then a group's evictions, and the blocks credited.
    for (kind, window, kept, group, evicted, expected) in [
        ("sliding_window", 32, &all[..], 1, &[1, 2, 3, 4][..], 6),
        ("sliding_window", 32, &all, 1, &[6], 5),
        ("sliding_window", 32, &all, 1, &[5], 4),
        ("sliding_window", 32, &all, 1, &[2, 4, 6], 1),
        ("sliding_window", 32, &[5, 6], 1, &[5], 0),
        ("sliding_window", 32, &[5, 6], 0, &[6], 0),
        ("sliding_window", 33, &[2, 4, 6], 1, &[6], 4),
        ("mamba", 0, &[2, 5], 1, &[2], 6),
        ("mamba", 0, &[2, 5], 1, &[5], 2),
    ] {
        let mut rig = Rig::new();
        let block_size = if window == 33 { 32 } else { 16 };
        let windowed =
            in_group(stored(kept, None, &vec![0; block_size * kept.len()]), 1, kind, window);
        rig.publish(windowed.clone());
        rig.publish(in_group(stored(&all, None, &prompt), 0, "full_attention", 0));
        rig.publish(with(removed(evicted), "group_idx", group));
        rig.probe();
        assert_eq!(rig.credit(&prompt), 16 * expected, "{kind} {kept:?} {evicted:?}");
        rig.publish(windowed);
        assert!(group == 0 || rig.credit(&prompt) >= 80, "credit returns with the window");
    }
}

#[test]
fn a_hybrid_models_opening_is_credited_while_any_prompt_on_it_can_hit() {
    let mut rig = Rig::new();
    let [first, second] = [1000, 2000].map(|n| [tokens(32), vec![n; 16]].concat());
    rig.publish(stored(&[1, 2, 3], None, &first));
    rig.publish(stored(&[4], Some(2), &second[32..]));
    rig.publish(in_group(stored(&[3, 4], None, &[]), 1, "mamba", 0));
    for (evicted, expected) in [(3, [32, 48]), (4, [0, 0])] {
        rig.publish(with(removed(&[evicted]), "group_idx", 1));
        rig.probe();
        assert_eq!([rig.credit(&first), rig.credit(&second)], expected);
    }
}

#[test]
fn a_model_with_only_a_window_loses_served_credit_as_it_evicts() {
    let mut rig = Rig::new();
    let stamp = rig.mirror.admit(&[]);
    rig.publish(in_group(stored(&[1], None, &tokens(16)), 0, "sliding_window", 32));
    rig.mirror.served(&[ShortHash(7)], stamp);
    assert!(rig.mirror.credits(ShortHash(7)));
    rig.publish(removed(&[1]));
    assert!(!rig.mirror.credits(ShortHash(7)));
}

#[test]
fn versions_of_the_weights_share_no_salt() {
    let salt = |version| {
        Mirror::new(model(), version, Evidence::Events, 1).salt(&Namespace::new("default", ""))
    };
    let salts = HashSet::from([None, Some("a"), Some("b"), Some("a")].map(salt));
    assert_eq!(salts.len(), 3);
}

#[test]
#[should_panic(expected = "credit_in_a_hybrid_chain")]
fn a_prompt_that_ends_where_a_hybrid_model_has_evicted_its_state_has_no_credit() {
    let (mut rig, prompt) = (Rig::new(), tokens(96));
    rig.publish(in_group(stored(&[2, 6], None, &[]), 1, "mamba", 0));
    rig.publish(stored(&[1, 2, 3, 4, 5, 6], None, &prompt));
    rig.publish(with(removed(&[2]), "group_idx", 1));
    rig.probe();
    assert_eq!(rig.credit(&prompt), 96);
    assert_eq!(rig.credit(&prompt[..32]), 0, "credit_in_a_hybrid_chain");
}
