//! The door in front of one queue on the network.

use std::collections::VecDeque;
use std::time::Duration;

use super::*;

const STEP: Duration = Duration::from_millis(1);
const LINKS: usize = 24;

/// A thousand requests a second, of which every fiftieth is a quiet tenant's.
#[derive(Default)]
struct Path {
    now: Time,
    door: Door,
    links: [LinkDelay; LINKS],
    /// So many links answer nothing.
    frozen: usize,
    /// When the queue will have drained, and when each ping in it returns, was sent and its link.
    free_at: Time,
    distance: Duration,
    jitter: Duration,
    pings: VecDeque<(Time, Time, usize)>,
    /// Each with its tenant and its arrival.
    held: Vec<(Ticket, usize, Time)>,
    orders: usize,
    longest_hold: Duration,
}

impl Path {
    /// Returns the refusals of the loud tenant and of the quiet one.
    fn run(&mut self, seconds: u32, each_order: Duration) -> [u32; 2] {
        let (mut refused, mut rng) = ([0; 2], fastrand::Rng::with_seed(1));
        self.longest_hold = Duration::ZERO;
        for step in 0..1000 * seconds {
            self.now += STEP;
            let (now, who) = (self.now, usize::from(step % 50 == 0));
            while let Some((_, sent, link)) = self.pings.pop_front_if(|(due, ..)| *due <= now) {
                self.door.pong(now, self.links[link].pong(now, sent));
            }
            self.held.push((self.door.enter(now, TenantTag(who as u64), 1.0, false), who, now));
            for (ticket, who, arrived) in std::mem::take(&mut self.held) {
                let is_due = ((now - arrived).as_millis()).is_multiple_of(250);
                if !is_due && !ticket.is_called(Waker::noop()) {
                    self.held.push((ticket, who, arrived));
                    continue;
                }
                let (standing, network) = ticket.look(now, Priority::Interactive);
                if !ticket.pass(now, standing, 200) {
                    match ticket.hold(now) {
                        true => refused[who] += 1,
                        false => self.held.push((ticket, who, arrived)),
                    }
                    continue;
                }
                self.longest_hold = self.longest_hold.max(now - arrived);
                (self.orders, self.free_at) = (self.orders + 1, self.free_at.max(now) + each_order);
                let link = self.orders % LINKS;
                let ping = self.links[link].ping(now, 200, &network);
                ticket.sent(now, 200, ping);
                if ping.is_some() && link >= self.frozen {
                    let due = self.free_at + self.distance + self.jitter.mul_f32(rng.f32());
                    self.pings
                        .insert(self.pings.partition_point(|it| it.0 <= due), (due, now, link));
                }
            }
        }
        refused
    }
}

#[test]
fn a_shortage_is_used_in_full_behind_a_short_queue_and_spares_a_quiet_tenant() {
    let mut path = Path::default();
    assert_eq!(path.run(2, STEP * 4 / 5), [0, 0]);
    assert_eq!(path.run(2, 2 * STEP), [0, 0]);
    path.run(2, 2 * STEP);
    let [loud, quiet] = path.run(10, 2 * STEP);
    assert!((4_900..5_200).contains(&loud) && quiet == 0, "{loud} {quiet}");
    assert!(path.free_at - path.now < Duration::from_millis(300));
    path.run(2, STEP * 2 / 3);
    assert_eq!(path.run(5, STEP * 2 / 3), [0, 0]);
    assert!(path.held.is_empty() && !path.door.0.lock().window.is_limited());
}

#[test]
fn a_network_that_nearly_stops_is_noticed_before_any_answer_shows_it() {
    let mut path = Path::default();
    path.run(5, STEP / 2);
    path.run(1, 100 * STEP);
    assert_eq!(path.door.held(), path.held.len());
    assert!(path.held.len() > 400, "{}", path.held.len());
}

#[test]
fn delay_and_jitter_refuse_nothing_and_soon_hold_nothing() {
    for (millis, jitter) in [(130, 0), (200, 200), (0, 400), (400, 0), (400, 400), (750, 0)] {
        let mut path = Path::default();
        path.run(5, STEP / 10);
        (path.distance, path.jitter) = (STEP * millis, STEP * jitter);
        assert_eq!(path.run(8, STEP / 10), [0, 0], "{millis} ms and {jitter} ms");
        assert_eq!(path.run(10, STEP / 10), [0, 0], "{millis} ms and {jitter} ms");
        assert!(path.longest_hold < 100 * STEP, "{millis} {jitter} {:?}", path.longest_hold);
    }
}

#[test]
fn frozen_workers_a_pause_and_a_step_from_idle_hold_nothing() {
    for (frozen, pause) in [(1, 0), (LINKS / 2, 0), (0, 700), (0, 60_000)] {
        let mut path = Path::default();
        path.run(2, STEP / 2);
        (path.frozen, path.now) = (frozen, path.now + pause * STEP);
        assert_eq!((path.run(5, STEP / 2), path.longest_hold), ([0, 0], Duration::ZERO));
    }
}

#[test]
fn links_that_keep_going_down_are_told_from_congested_ones() {
    let mut path = Path::default();
    path.run(2, STEP / 2);
    path.run(5, 4 * STEP);
    assert!(!path.door.is_cut_off(path.now));
    for frozen in [LINKS, 0] {
        path.frozen = frozen;
        path.run(2, STEP / 2);
        assert!(path.door.is_cut_off(path.now));
    }
    path.run(5, STEP / 2);
    assert!(!path.door.is_cut_off(path.now));
}

#[test]
fn a_few_silent_links_show_a_cut_and_a_single_one_does_not() {
    for (links, is_cut_off) in [(1, false), (2, true)] {
        let (door, mut delays) = (Door::default(), <[LinkDelay; 2]>::default());
        for order in 0..6 {
            let (now, ticket) =
                (Time::ZERO + 20 * STEP * order, door.enter(Time::ZERO, TenantTag(0), 1.0, false));
            let (_, network) = ticket.look(now, Priority::Interactive);
            ticket.sent(now, 200, delays[order as usize % links].ping(now, 200, &network));
        }
        assert_eq!(door.is_cut_off(Time::ZERO + 600 * STEP), is_cut_off);
    }
}

#[test]
fn a_cut_that_no_ping_met_is_remembered_from_the_gap_in_reports() {
    for (gap_ms, is_cut_off) in [(800, false), (1600, true)] {
        let (door, healed) = (Door::default(), Time::ZERO + gap_ms * STEP);
        door.observe(Time::ZERO, &Load::default());
        door.observe(healed, &Load::default());
        assert_eq!(door.is_cut_off(healed + 3000 * STEP), is_cut_off);
        assert!(!door.is_cut_off(healed + 5000 * STEP));
    }
}
