//! What a full worker keeps.

use super::*;

impl Fleet {
    /// Sends a prompt to worker 0 and lets so many seconds pass.
    fn turn(&mut self, tenant: &str, prompt: &[u32], seconds: f32) {
        self.send(0, tenant, prompt, 0, Plan::default());
        self.run_for(Duration::from_secs_f32(seconds));
    }

    fn held(&self, worker: usize, tenant: &str, prompt: &[u32]) -> usize {
        let keys: Vec<_> = Namespace::new(tenant, "").root(&model()).chain(prompt).collect();
        self.workers[worker].held(&keys) * BLOCK_TOKENS
    }
}

#[test]
fn a_flood_leaves_another_tenant_its_share_even_if_it_is_used_more() {
    let (mut fleet, repository) = (Fleet::new(1, 1_000), prompt(&[(0, 4_096)]));
    fleet.turn("quiet", &repository, 1.0);
    for id in (1..40).flat_map(|id| [id; 3]) {
        fleet.turn("noisy", &prompt(&[(id, 2_048)]), 0.2);
    }
    assert_eq!(fleet.held(0, "quiet", &repository), 4_096);
}

#[test]
fn floods_that_are_each_small_leave_another_tenant_its_share() {
    let (mut fleet, repository) = (Fleet::new(1, 4_000), prompt(&[(0, 4_096)]));
    fleet.turn("quiet", &repository, 1.0);
    for id in (1..200).flat_map(|id| [id; 2]) {
        fleet.turn(&format!("noisy-{}", id % 8), &prompt(&[(id, 1_024)]), 0.1);
    }
    assert_eq!(fleet.held(0, "quiet", &repository), 4_096);
}

#[test]
fn a_tenant_that_has_left_loses_its_share() {
    let (mut fleet, repository) = (Fleet::new(1, 1_000), prompt(&[(0, 4_096)]));
    fleet.turn("gone", &repository, 4000.0);
    (1..10).for_each(|id| fleet.turn("busy", &prompt(&[(id, 2_048)]), 0.2));
    assert_eq!(fleet.held(0, "gone", &repository), 0);
}

#[test]
fn what_is_used_once_goes_before_what_is_used_again() {
    let (mut fleet, repository) = (Fleet::new(1, 1_000), prompt(&[(0, 4_096)]));
    (0..3).for_each(|_| fleet.turn("acme", &repository, 0.5));
    (1..16).for_each(|id| fleet.turn("acme", &prompt(&[(id, 2_048)]), 0.2));
    assert_eq!(fleet.held(0, "acme", &repository), 4_096);
}

#[test]
fn sessions_that_take_turns_in_too_little_memory_still_hit() {
    // Twelve sessions, of which four fit. Least recently used would never hit.
    let mut fleet = Fleet::new(1, 4 * 128);
    for id in (0..12).cycle().take(12 * 12) {
        fleet.turn("acme", &prompt(&[(id, 2_048)]), 1.0);
    }
    let last_rounds = fleet.requests[12 * 8..].iter().map(|it| it.first_token.unwrap().1.fast);
    assert!(last_rounds.sum::<u32>() >= 4 * 2 * 2_048);
}

#[test]
fn the_copy_that_a_moved_session_leaves_behind_goes_first() {
    let (mut fleet, older, moved) =
        (Fleet::new(2, 600), prompt(&[(1, 4_096)]), prompt(&[(2, 4_096)]));
    fleet.turn("acme", &older, 1.0);
    fleet.turn("acme", &moved, 1.0);
    fleet.send(1, "acme", &moved, 0, from_peer(0, 256));
    fleet.run_for(Duration::from_secs(1));
    fleet.turn("acme", &prompt(&[(3, 4_096)]), 1.0);
    assert_eq!(fleet.held(0, "acme", &older), 4_096);
}

#[test]
fn the_head_of_a_long_context_outlasts_newer_blocks_that_can_be_back_in_time() {
    let (mut fleet, long) = (Fleet::new(1, 8_000), prompt(&[(0, 92_160)]));
    fleet.turn("acme", &long, 7.0);
    (1..=6).for_each(|id| fleet.turn("acme", &prompt(&[(id, 30_720)]), 2.5));
    let held = fleet.held(0, "acme", &long);
    assert!((92_160 - 75_000..92_160 - 37_000).contains(&held), "{held}");
    assert_eq!(fleet.held(0, "acme", &prompt(&[(1, 30_720)])), 0);
}
