//! The door in front of one queue on the network.

use std::collections::VecDeque;

use super::*;
use quillpath_core::scheduler::{Backlog, Work};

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
            self.held.push((self.door.enter(now, TenantTag(who as u64), 1.0), who, now));
            for (ticket, who, arrived) in std::mem::take(&mut self.held) {
                let is_due = ((now - arrived).as_millis()).is_multiple_of(250);
                if !is_due && !ticket.is_called(Waker::noop()) {
                    self.held.push((ticket, who, arrived));
                    continue;
                }
                let (standing, network) = ticket.look(now, Priority::Interactive, 200);
                if !ticket.pass(now, standing, 200) {
                    match ticket.hold(now, 200) >= Overload::PATIENCE && ticket.is_blamed(now) {
                        true => refused[who] += 1,
                        false => self.held.push((ticket, who, arrived)),
                    }
                    continue;
                }
                self.longest_hold = self.longest_hold.max(now - arrived);
                (self.orders, self.free_at) = (self.orders + 1, self.free_at.max(now) + each_order);
                let link = self.orders % LINKS;
                let ping = self.links[link].ping(now, 200, &network);
                ticket.sent(now, 200, 0.01, ping);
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
fn a_burst_is_no_overload_however_long_it_takes_to_serve() {
    let (mut overload, tenant, mut now) = (Overload::default(), TenantTag(0), Time::ZERO);
    (0..1000).for_each(|_| overload.held(now, tenant, 1));
    for step in 0..1000 {
        now += 10 * STEP;
        overload.passed(now, tenant, 1, true);
        if step % 2 == 0 {
            overload.held(now, tenant, 1);
        }
        assert!(!overload.blames(now, tenant));
    }
}

#[test]
fn an_engines_own_steps_do_not_make_a_quiet_tenant_look_backlogged() {
    for (unavoidable, is_backlogged) in [(300 * STEP, false), (Duration::ZERO, true)] {
        let (door, mut now, mut standing) = (Door::default(), Time::ZERO, Standing::default());
        for _ in 0..20 {
            let ticket = door.enter(now, TenantTag(0), 1.0);
            (standing, _) = ticket.look(now, Priority::Interactive, 60);
            ticket.sent(now, 60, 0.003, None);
            ticket.served(now + 300 * STEP, unavoidable);
            now += 500 * STEP;
        }
        assert_eq!(standing.is_backlogged, is_backlogged);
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
                (Time::ZERO + 20 * STEP * order, door.enter(Time::ZERO, TenantTag(0), 1.0));
            let (_, network) = ticket.look(now, Priority::Interactive, 200);
            ticket.sent(now, 200, 0.01, delays[order as usize % links].ping(now, 200, &network));
        }
        assert_eq!(door.is_cut_off(Time::ZERO + 600 * STEP), is_cut_off);
    }
}

#[test]
fn a_queue_behind_a_woken_routers_requests_is_an_overload_only_once_those_are_served() {
    assert_eq!(overload_found_after(5000 * STEP), 7000 * STEP);
}

#[test]
fn a_router_that_keeps_stalling_does_not_stop_others_shedding_for_ever() {
    assert_eq!(overload_found_after(100_000 * STEP), 12_000 * STEP);
}

/// When a growing queue is an overload, if workers report a woken router's requests for so long.
fn overload_found_after(belated_for: Duration) -> Duration {
    let (door, mut now, mut held) = (Door::default(), Time::ZERO, Vec::new());
    let standing = Standing { is_belated: true, ..Standing::default() };
    let belated = std::iter::once(Work::new(TenantTag(1), standing, 1.0, 1.0));
    let load = Load { compute: Backlog::new(belated, 0.0), ..Load::default() };
    while held.first().is_none_or(|first: &Ticket| !first.is_blamed(now)) {
        now += 10 * STEP;
        if now - Time::ZERO <= belated_for {
            door.observe(now, &load);
        }
        let ticket = door.enter(now, TenantTag(0), 1.0);
        ticket.look(now, Priority::Interactive, 200);
        ticket.hold(now, 200);
        held.push(ticket);
    }
    now - Time::ZERO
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

#[test]
fn another_routers_blame_counts_once_many_requests_have_kept_waiting_and_is_not_passed_on() {
    let (loud, quiet) = (TenantTag(0), TenantTag(1));
    let standing = Standing { is_blamed: true, ..Standing::default() };
    let compute = Backlog::new([Work::new(loud, standing, 1.0, 1.0)].into_iter(), 0.0);
    let load = Load { compute, ..Load::default() };
    for (held_of_20, gap_ms, is_blamed) in [(2, 15, false), (8, 15, true), (20, 5, false)] {
        let (door, mut now) = (Door::default(), Time::ZERO);
        let open = [loud, quiet].map(|tenant| door.enter(Time::ZERO, tenant, 1.0));
        for request in 0..200 {
            now += gap_ms * STEP;
            let ticket = door.enter(now, loud, 1.0);
            if request % 20 < held_of_20 {
                ticket.hold(now, 200);
            }
            ticket.sent(now, 200, 0.01, None);
        }
        door.observe(now, &load);
        assert_eq!(open.each_ref().map(|it| it.is_blamed(now)), [is_blamed, false]);
        assert!(!open[0].look(now, Priority::Interactive, 200).0.is_blamed);
        assert!(!open[0].is_blamed(now + 1100 * STEP));
    }
}

#[test]
fn a_long_queue_that_does_not_grow_is_an_overload_only_while_its_tenant_keeps_sending() {
    for (wait_s, keeps_sending, is_blamed) in [(6, true, true), (6, false, false), (3, true, false)]
    {
        let (door, mut now) = (Door::default(), Time::ZERO);
        let send = |now| {
            let ticket = door.enter(now, TenantTag(0), 1.0);
            ticket.sent(now, 200, 0.01, None);
            ticket
        };
        let mut queue = VecDeque::from_iter((0..400).map(|_| send(now)));
        for _ in 0..300 {
            now += 10 * STEP;
            queue.extend(keeps_sending.then(|| send(now)));
            queue.pop_front().unwrap().queued(now, Duration::from_secs(wait_s));
        }
        assert_eq!(queue[0].is_blamed(now), is_blamed);
    }
}

#[test]
fn two_long_prompts_are_not_blamed_for_a_flood_of_short_ones() {
    let (door, mut now) = (Door::default(), Time::ZERO);
    let (mut flood, mut quiet) = (VecDeque::new(), Vec::new());
    let held = |now, tenant, tokens| {
        let ticket = door.enter(now, TenantTag(tenant), 1.0);
        ticket.hold(now, tokens);
        ticket
    };
    for step in 0..40 {
        flood.push_front(held(now, 0, 1_700));
        flood.truncate(5);
        door.enter(now, TenantTag(0), 1.0).sent(now, 1_700, 0.1, None);
        quiet.extend((step == 25 || step == 30).then(|| held(now, 1, 20_000)));
        now += 50 * STEP;
    }
    assert!(flood[0].is_blamed(now));
    assert!(!quiet[0].is_blamed(now), "quiet_refused_beside_short_flood");
}

#[test]
fn a_tenants_only_request_is_not_shed_beside_a_flood_however_long_it_is() {
    for (open, is_blamed) in [(1, false), (3, true)] {
        let (door, mut now, mut flood) = (Door::default(), Time::ZERO, Vec::new());
        // The weights make the waiting prompt heavy, as seconds of age otherwise would.
        let held = |now, tenant, tokens| {
            let ticket = door.enter(now, TenantTag(tenant), [10.0, 1.0][tenant as usize]);
            ticket.hold(now, tokens);
            ticket
        };
        let long = Vec::from_iter((0..open).map(|_| held(now, 1, 100_000 / open)));
        for _ in 0..50 {
            flood.push(held(now, 0, 1_700));
            now += 50 * STEP;
        }
        assert_eq!(long[0].is_blamed(now), is_blamed, "{open}");
    }
}

#[test]
fn a_lone_requests_wait_counts_only_against_its_tenants_next() {
    let (door, later) = (Door::default(), Time::ZERO + 4000 * STEP);
    let usage = |ticket: &Ticket, now| ticket.look(now, Priority::Interactive, 30_000).0.usage;
    let first = door.enter(Time::ZERO, TenantTag(0), 1.0);
    assert_eq!([Time::ZERO, later].map(|now| usage(&first, now)), [0.0; 2]);
    drop(first);
    assert!(usage(&door.enter(later, TenantTag(0), 1.0), later) > 13.0);
}

/// Three tenants have each so many requests held in 2.5 s, of so many tokens. The first also has a
/// hundred old streams. Which of them are shed?
fn blamed_beside_streams(asks: [(u32, u32); 3]) -> [bool; 3] {
    let (door, mut now) = (Door::default(), Time::ZERO + 60_000 * STEP);
    let mut open = Vec::from_iter((0..100).map(|_| door.enter(Time::ZERO, TenantTag(0), 1.0)));
    for step in 0..50 {
        for (tenant, (count, tokens)) in (0..).zip(asks) {
            if (step + 1) * count / 50 > step * count / 50 {
                open.push(door.enter(now, TenantTag(tenant), 1.0));
                open.last().unwrap().hold(now, tokens);
            }
        }
        now += 50 * STEP;
    }
    [0, 1, 2].map(|tenant| door.enter(now, TenantTag(tenant), 1.0).is_blamed(now))
}

#[test]
fn old_streams_shield_other_tenants_only_while_their_own_adds_to_the_queue() {
    let (none, flood) = ((0, 0), (50, 1_500));
    assert_eq!(blamed_beside_streams([none, flood, none]), [false, true, false]);
    assert_eq!(blamed_beside_streams([none, flood, flood]), [false, true, true]);
    assert_eq!(blamed_beside_streams([none, flood, (3, 10_000)]), [false, true, false]);
    assert_eq!(blamed_beside_streams([(50, 50), (10, 5_000), none]), [true, false, false]);
}
