//! Bringing a long context back from the store.

use super::*;

const CONTEXT: u32 = 71_680;

/// Worker 0 has computed the context, and the store holds it.
fn stored() -> Fleet {
    Fleet::warm(5, &prompt(&[(1, CONTEXT)]))
}

fn through(relays: &[usize]) -> Plan {
    Plan { store_to: CONTEXT / 16, relays: relays.iter().map(member).collect(), ..Plan::default() }
}

#[test]
fn the_new_tail_is_computed_while_the_rest_loads() {
    let mut fleet = Fleet::warm(2, &prompt(&[(1, 30_720)]));
    let plan = Plan { store_to: 1920, ..Plan::default() };
    let (wait, sources) = fleet.ask(1, &prompt(&[(1, 30_720), (2, 6_000)]), 0, plan);
    assert_near(wait, 0.41);
    assert_eq!((sources.store, sources.computed), (30_720, 6_000));
}

#[test]
fn reads_that_a_store_leaves_unanswered_as_it_exits_go_to_the_others() {
    let news: [fn(&mut Worker<StandIn>); 2] =
        [|it| it.set_stores(vec![member("store")]), |it| it.store_lost(&member("exited"))];
    for hear in news {
        let context = prompt(&[(1, 16_384)]);
        let mut fleet = Fleet::warm(2, &context);
        fleet.workers[1].set_stores(vec![member("exited"), member("store")]);
        let id = fleet.send(1, "acme", &context, 0, Plan { store_to: 1024, ..Plan::default() });
        fleet.mood = StoreMood::FindsNothing;
        fleet.run_for(Duration::from_millis(30));
        hear(&mut fleet.workers[1]);
        let (wait, sources) = fleet.outcome(id);
        assert!(sources.computed == 0 && wait < 0.26, "{wait} {sources:?}");
    }
}

#[test]
fn a_read_turns_to_the_copies_of_a_store_that_is_silent() {
    let context = prompt(&[(1, 16_384)]);
    let mut fleet = Fleet::warm(2, &context);
    fleet.workers[1].set_stores(vec![member("exited"), member("store")]);
    let (wait, sources) = fleet.ask(1, &context, 0, Plan { store_to: 1024, ..Plan::default() });
    assert!(sources.computed == 0 && wait < 0.26, "{wait} {sources:?}");
}

#[test]
fn relays_read_past_a_hole_while_the_lane_computes_it() {
    let context = prompt(&[(1, CONTEXT)]);
    let ask = |past_holes| {
        let mut fleet = stored();
        let key = Namespace::new("acme", "").root(&model()).chain(&context).nth(191).unwrap();
        let lost = fleet.store.catalog.locate(&wire::ChunkName::Last(key.short_hash()));
        fleet.store.catalog.discard(lost[0].run);
        fleet.ask(1, &context, 0, Plan { store_to: 128, past_holes, ..through(&[2, 3, 4]) })
    };
    let (unplanned, _) = ask(Vec::new());
    let (planned, sources) = ask(vec![192..640, 640..CONTEXT / 16]);
    assert!(planned < 0.55 && unplanned > 0.9, "{planned} {unplanned} {sources:?}");
}

#[test]
fn an_idle_lane_computes_the_start_of_a_context_that_would_be_late() {
    let (wait, sources) = stored().ask(1, &prompt(&[(1, CONTEXT)]), 0, through(&[]));
    assert_near(wait, CONTEXT as f32 / 90_000.0);
    assert!((11_000..12_100).contains(&sources.computed), "{sources:?}");
}

#[test]
fn the_held_prefix_grows_at_the_lanes_pace_while_the_link_loads_the_far_end() {
    let mut fleet = stored();
    let context = prompt(&[(1, CONTEXT)]);
    fleet.send(1, "acme", &context, 0, through(&[]));
    fleet.run_for(Duration::from_millis(400));
    let (worker, counts) = (&fleet.workers[1], fleet.workers[1].counts());
    // One slice is on the lane.
    let unheld = counts.tokens_computed as usize - worker.blocks() * BLOCK_TOKENS;
    assert!(counts.tokens_computed >= 6_000 && unheld <= 128, "{counts:?}");
}

#[test]
fn a_job_that_shares_only_the_opening_does_not_wait_for_the_whole_context() {
    let mut fleet = stored();
    fleet.send(1, "acme", &prompt(&[(1, CONTEXT)]), 0, through(&[]));
    fleet.run_for(Duration::from_millis(20));
    let (wait, _) = fleet.ask(1, &prompt(&[(1, 15_360), (2, 16)]), 0, Plan::default());
    assert!(wait < 15_360.0 / 75_000.0 + 0.03, "{wait}");
}

#[test]
fn relays_bring_a_context_back_in_time_and_pay_for_every_block() {
    let mut fleet = stored();
    let (wait, sources) = fleet.ask(1, &prompt(&[(1, CONTEXT)]), 0, through(&[2, 3, 4]));
    let link_s = Paces::stand_in(1.0).copy_s(sources.peer as usize, sources.store as usize);
    assert!((link_s - 0.01..0.5).contains(&wait), "{wait} {sources:?}");
    let relayed: u64 = fleet.workers.iter().map(|worker| worker.counts().blocks_relayed).sum();
    assert!(relayed * 16 >= sources.peer.into());
    assert!(fleet.workers[2..].iter().all(|worker| worker.blocks() == 0));
}

#[test]
fn one_relay_gives_no_more_than_its_own_link_takes() {
    let (wait, sources) = stored().ask(1, &prompt(&[(1, CONTEXT)]), 0, through(&[2]));
    // An idle link has earned 10 ms.
    let most = 75_000.0 * (wait + 0.01);
    assert!(sources.peer > 0 && sources.peer as f32 <= most, "{wait} {sources:?}");
}

#[test]
fn a_read_that_is_in_time_takes_no_help() {
    let (_, sources) = stored().ask(1, &prompt(&[(1, 20_480)]), 0, through(&[2, 3, 4]));
    assert_eq!(sources.store, 20_480);
}

#[test]
fn a_frozen_or_lying_relay_costs_little() {
    for is_frozen in [true, false] {
        let mut fleet = stored();
        *(if is_frozen { &mut fleet.frozen } else { &mut fleet.liar }) = Some(2);
        let (wait, _) = fleet.ask(1, &prompt(&[(1, CONTEXT)]), 0, through(&[2, 3, 4]));
        assert!(wait < 0.6, "{wait}");
    }
}

#[test]
fn a_relay_gives_way_to_its_own_jobs() {
    let mut fleet = stored();
    fleet.send(1, "acme", &prompt(&[(1, CONTEXT)]), 0, through(&[2]));
    fleet.run_for(Duration::from_millis(50));
    let (wait, _) = fleet.ask(2, &prompt(&[(1, 20_480)]), 0, through(&[]));
    assert!(wait < 20_480.0 / 75_000.0 + 0.02, "{wait}");
}

#[test]
fn busy_peers_decline_without_reading_the_store_and_the_next_ones_relay() {
    let mut fleet = Fleet::warm(8, &prompt(&[(1, CONTEXT)]));
    for busy in 2..5 {
        fleet.send(busy, "acme", &prompt(&[(1, 30_720)]), 0, through(&[]));
    }
    fleet.run_for(Duration::from_millis(1));
    let before = fleet.chunks_read;
    let (wait, _) = fleet.ask(1, &prompt(&[(1, CONTEXT)]), 0, through(&[2, 3, 4, 5, 6, 7]));
    assert!(wait < 0.5, "{wait}");
    assert!(fleet.workers[2..5].iter().all(|worker| worker.counts().blocks_relayed == 0));
    // Each busy peer had asked for 14 of its own 30 chunks.
    assert!(fleet.chunks_read - before <= 70 + 3 * 16, "{}", fleet.chunks_read - before);
}

#[test]
fn a_job_that_waits_for_the_whole_context_does_not_hold_up_the_tail() {
    let mut fleet = Fleet::warm(2, &prompt(&[(1, 30_720)]));
    let plan = Plan { store_to: 1920, ..Plan::default() };
    let turn = prompt(&[(1, 30_720), (2, 6_000)]);
    fleet.send(1, "acme", &turn, 0, plan.clone());
    assert_near(fleet.ask(1, &turn, 0, plan).0, 0.41);
}

#[test]
fn an_abandoned_fetch_leaves_only_a_window_in_flight() {
    let mut fleet = stored();
    fleet.send(1, "acme", &prompt(&[(1, CONTEXT)]), 0, from_peer(0, CONTEXT / 16));
    fleet.run_for(Duration::from_millis(1));
    fleet.frozen = Some(1);
    fleet.run_for(Duration::from_secs(1));
    let unsent = fleet.workers[0].load(fleet.now).outbound * 150_000.0;
    assert!(unsent > CONTEXT as f32 - 17_000.0, "{unsent}");
    fleet.run_for(Duration::from_secs(4));
    assert_eq!(fleet.workers[0].load(fleet.now).memory.used, 0);
}
