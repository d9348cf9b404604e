use std::collections::VecDeque;

use super::job::CHUNK_TOKENS;
use super::*;
use crate::{Counts, Pulse};
use quillpath_core::Tenant;
use quillpath_core::scheduler::Answers;
use quillpath_core::wire::Terms;

pub fn at(millis: u64) -> Time {
    Time::ZERO + Duration::from_millis(millis)
}

pub fn entry(tenant: &str, prompt_tokens: u32) -> Entry {
    let terms = Terms { max_wait: Duration::from_secs(6), ..Terms::default() };
    let (cached, cached_anywhere, is_evicted, chunk_hashes, body_bytes) = Default::default();
    let tenant = Tenant::new(tenant).tag();
    Entry {
        tenant,
        adapter: None,
        prompt_tokens,
        cached,
        cached_anywhere,
        is_evicted,
        chunk_hashes,
        body_bytes,
        terms,
        time_left: quillpath_core::DEADLINE,
        has_role: false,
    }
}

struct Sequence {
    ticket: Ticket,
    turn: Turn,
    sent: u64,
    prefill: u32,
    decode: u32,
}

/// A queue in front of an engine that plans each step while the last one runs, on a clock in
/// milliseconds. A step takes 40 ms, and 1 ms more for every 20 tokens.
#[derive(Default)]
struct Rig {
    queue: Queue,
    now: u64,
    seats: usize,
    /// The most that one prompt takes of a step's 8,192 tokens.
    threshold: u32,
    has_gauges: bool,
    max_running: Option<u32>,
    waiting: VecDeque<Sequence>,
    running: Vec<Sequence>,
    /// When the current step began and ends, and the tokens that it computes of each sequence.
    step: (u64, u64, Vec<u32>),
    /// Each request's arrival, prompt and answer.
    requests: HashMap<Ticket, (u64, u32, u32)>,
    /// Each answered request's prompt, and its time to the first token.
    waits: Vec<(u32, u64)>,
    slices: u32,
}

impl Rig {
    fn new() -> Self {
        let mut rig = Self { seats: 256, threshold: 8192, ..Self::default() };
        rig.queue.timed(at(0), 1, Duration::from_millis(40));
        rig.queue.timed(at(0), 600, Duration::from_millis(70));
        rig
    }

    fn send(&mut self, entry: Entry, answer: u32) -> Ticket {
        let prompt = entry.prompt_tokens;
        let ticket = self.queue.admit(at(self.now), entry).expect("it is admitted");
        self.queue.ready(ticket, true, true);
        self.requests.insert(ticket, (self.now, prompt, answer));
        ticket
    }

    /// Runs for so long, with a request of `tokens` after every `gap`.
    fn offer(&mut self, millis: u64, gap: u64, tokens: u32) {
        for _ in 0..millis / gap {
            self.send(entry("acme", tokens), 5);
            self.run(gap);
        }
    }

    fn run(&mut self, millis: u64) {
        for _ in 0..millis {
            if self.now >= self.step.1 {
                self.end_step();
                self.begin_step();
            }
            if self.now.is_multiple_of(400) {
                let (running, waiting) = (self.running.len() as u32, self.waiting.len() as u32);
                let gauges =
                    Gauges { running, waiting, max_running: self.max_running, ..Gauges::default() };
                self.queue.observe(at(self.now), self.has_gauges.then_some(gauges));
            }
            while let Some((ticket, turn)) = self.queue.next_turn(at(self.now), |_| false) {
                let (_, prompt, answer) = self.requests[&ticket];
                let (prefill, decode) = match turn {
                    Turn::Slice { cached, to } => (to - cached, 0),
                    Turn::Whole { cached } => (prompt - cached, answer),
                };
                self.waiting.push_back(Sequence { ticket, turn, sent: self.now, prefill, decode });
            }
            self.now += 1;
        }
    }

    fn begin_step(&mut self) {
        let planned = if self.running.is_empty() { self.now } else { self.step.0 };
        let (mut plan, mut budget) = (Vec::new(), 8192);
        while budget > 0 {
            if plan.len() == self.running.len() {
                let has_seat = self.running.len() < self.seats;
                let next = self.waiting.pop_front_if(|it| has_seat && it.sent <= planned);
                let Some(next) = next else { break };
                self.running.push(next);
            }
            budget -=
                *plan.push_mut(self.running[plan.len()].prefill.min(budget).min(self.threshold));
        }
        let takes = if plan.is_empty() { 0 } else { 40 + u64::from(8192 - budget) / 20 };
        self.step = (self.now, self.now + takes, plan);
    }

    fn end_step(&mut self) {
        let now = at(self.now);
        for (it, &tokens) in self.running.iter_mut().zip(&self.step.2) {
            let (arrived, prompt, answer) = self.requests[&it.ticket];
            it.prefill -= tokens;
            match it.turn {
                _ if it.prefill > 0 => {}
                Turn::Slice { cached, .. } => {
                    self.slices += 1;
                    self.queue.sliced(now, it.ticket, Some(cached));
                }
                Turn::Whole { cached } => {
                    if tokens > 0 {
                        self.waits.push((prompt, self.now - arrived));
                        self.queue.began(now, it.ticket);
                    }
                    it.decode -= 1;
                    if it.decode == 0 {
                        let usage = Counts { prompt, cached: Some(cached) };
                        self.queue.finished(now, it.ticket, usage, answer);
                        self.queue.leave(now, it.ticket);
                    }
                }
            }
        }
        self.running.retain(|it| it.prefill + it.decode > 0);
    }

    fn longest_wait(&self, prompt: u32) -> u64 {
        self.waits.iter().filter(|it| it.0 == prompt).map(|it| it.1).max().unwrap()
    }
}

#[test]
fn an_engine_with_slow_steps_is_never_starved_and_its_rate_is_told_from_its_latency() {
    for tokens in [300, 900, 8000] {
        let mut rig = Rig::new();
        rig.send(entry("acme", 20), 10_000);
        // Three quarters of its rate.
        rig.offer(30_000, u64::from(tokens) / 15, tokens);
        assert!(rig.longest_wait(tokens) < 800, "{tokens}: {}", rig.longest_wait(tokens));
        assert!((16_000.0..24_000.0).contains(&rig.queue.rate()), "{tokens}: {}", rig.queue.rate());
        assert_eq!(rig.slices, 0);
    }
}

/// Returns the longest wait of a hit, and the slices, once the engine's way is known.
fn hits_beside_cold_prompts(threshold: u32) -> (u64, u32) {
    let mut rig = Rig { threshold, ..Rig::new() };
    // With no hits before it, the first cold prompt goes whole, and shows what the engine does.
    for _ in 0..2 {
        (rig.waits, rig.slices) = Default::default();
        rig.send(entry("acme", 30_000), 5);
        rig.offer(7000, 100, 200);
    }
    assert!(rig.longest_wait(30_000) < 4000, "{}", rig.longest_wait(30_000));
    (rig.longest_wait(200), rig.slices)
}

#[test]
fn a_cold_prompt_is_sliced_only_where_the_engine_would_make_hits_wait_for_it() {
    let (wait, slices) = hits_beside_cold_prompts(8192);
    assert!(wait < 500 && slices > 5, "{wait} {slices}");
    let (wait, slices) = hits_beside_cold_prompts(2048);
    assert!(wait < 500 && slices == 0, "{wait} {slices}");
}

#[test]
fn short_jobs_that_nearly_fill_an_engine_leave_a_sliced_prompt_enough_for_its_deadline() {
    let mut rig = Rig::new();
    rig.offer(2000, 36, 400);
    rig.send(entry("acme", 45_000), 5);
    rig.offer(12_000, 36, 400);
    rig.run(10_000);
    let waits = [45_000, 400].map(|it| rig.longest_wait(it));
    assert!(rig.slices > 5 && waits.iter().all(|&it| it < 9300), "{waits:?}");
}

#[test]
fn a_turn_beside_a_trials_prompt_does_not_make_the_engine_seem_slow() {
    // When the trial's prompt is sent, before or after the turn, and whether it has ended by then.
    for (sent, has_ended) in [(0, false), (200, false), (0, true)] {
        let mut rig = Rig::new();
        let rate = rig.queue.rate();
        if sent == 0 {
            rig.queue.begin_trial(at(sent), 9600);
            has_ended.then(|| rig.queue.end_trial());
        }
        let ticket = rig.send(entry("acme", 4000), 5);
        rig.queue.next_turn(at(100), |_| false).expect("it has a turn");
        if sent > 0 {
            rig.queue.begin_trial(at(sent), 9600);
        }
        rig.queue.began(at(800), ticket);
        assert_eq!(rig.queue.rate() < rate / 2.0, has_ended, "{}", rig.queue.rate());
    }
}

#[test]
fn a_trial_settles_whether_to_slice_before_any_traffic() {
    // In the last, the cold prompt took 0.5 s to reach the scheduler.
    for (waits, slices) in [(&[200, 260, 250][..], false), (&[750], true), (&[5, 9, 5, 340], true)]
    {
        let mut rig = Rig::new();
        assert!(rig.queue.trial_tokens().is_some());
        let waits = waits.iter().copied().map(Duration::from_millis).collect();
        rig.queue.settle_passing(Queue::shows_passing(Duration::from_millis(850), waits));
        rig.offer(2000, 100, 200);
        let ticket = rig.send(entry("acme", 30_000), 5);
        assert_eq!(rig.queue.would_slice(at(rig.now), ticket), slices);
    }
    let mut slow = Queue::default();
    slow.timed(at(0), 600, Duration::from_secs(1));
    assert_eq!(slow.trial_tokens(), None);
}

#[test]
fn a_full_engine_shows_its_seats_and_the_next_goes_to_the_tenant_that_has_none() {
    for has_gauges in [false, true] {
        let mut rig = Rig { seats: 8, has_gauges, ..Rig::new() };
        let flood = || lasting("flood");
        (0..10).for_each(|n| _ = rig.send(flood(), 100 + 20 * n));
        rig.run(2000);
        let last = (0..4).map(|_| rig.send(flood(), 100)).last().unwrap();
        rig.send(entry("other", 101), 5);
        let load = rig.queue.load(at(rig.now));
        assert!(load.seat_wait[1] > 2.0 && load.seats.used == 14, "{load:?}");
        let wait = |answers| {
            let standing = scheduler::Standing { answers, ..Default::default() };
            let (tenant, tokens) = (Tenant::new("new").tag(), TokenSources::default());
            load.estimate(&Demand { tenant, standing, tokens }).wait()
        };
        assert!(wait(Answers::Brief) < 0.5 && wait(Answers::Lasting) > 2.0);
        assert!(rig.queue.lag(at(rig.now), last).is_some());
        assert_eq!(rig.queue.own_time(at(rig.now), last), Duration::ZERO);
        rig.run(20_000);
        assert_eq!(rig.waits.iter().position(|it| it.0 == 101), Some(10));
        assert_eq!(rig.waits.len(), 15);
    }
}

fn lasting(tenant: &str) -> Entry {
    let mut entry = entry(tenant, 100);
    entry.terms.standing.answers = Answers::Lasting;
    entry
}

/// Keeps an engine of 26 seats overfull for so long. Returns the fewest answers in its last second.
fn fill_seats(rig: &mut Rig, seconds: u64, has_quiet_tenant: bool) -> usize {
    let mut fewest = usize::MAX;
    for step in (0..10 * seconds).rev() {
        while rig.queue.jobs.len() < 4 {
            rig.send(lasting("flood"), 100 + (rig.queue.tickets * 37 % 100) as u32);
        }
        if has_quiet_tenant && step % 10 == 0 {
            rig.send(entry("quiet", 101), 5);
        }
        rig.run(100);
        fewest = if step < 10 { fewest.min(rig.queue.answers.len()) } else { fewest };
    }
    fewest
}

#[test]
fn seats_are_kept_free_only_while_the_engine_is_shared() {
    let mut rig = Rig { seats: 26, has_gauges: true, ..Rig::new() };
    assert!(fill_seats(&mut rig, 20, false) >= 25);
    fill_seats(&mut rig, 4, true);
    rig.waits.clear();
    assert!(fill_seats(&mut rig, 20, true) >= 22);
    assert!(rig.longest_wait(101) < 200, "{}", rig.longest_wait(101));
    rig.now += SHARED_FOR.as_millis() as u64;
    assert!(fill_seats(&mut rig, 20, false) >= 25);
}

/// The engine tells its seats, since a limit that was learnt is forgotten in the same hour, and all
/// seats fill while it is learnt again.
#[test]
fn seats_are_kept_free_for_an_hour_after_a_second_tenants_last_request() {
    let mut rig = shared_engine();
    assert!(fill_seats(&mut rig, 70, false) <= 24);
    rig.now += 3_500_000;
    assert!(fill_seats(&mut rig, 20, false) <= 24);
    assert!(fill_seats(&mut rig, 20, false) >= 25);
}

/// An engine that tells its 26 seats, and has had a request of a quiet tenant.
fn shared_engine() -> Rig {
    let mut rig = Rig { seats: 26, has_gauges: true, max_running: Some(26), ..Rig::new() };
    rig.send(entry("quiet", 101), 5);
    rig
}

#[test]
fn newcomers_leave_half_of_the_reserved_seats_to_tenants_that_are_known_to_be_quiet() {
    for (answers, seated) in [(Answers::Lasting, 24), (Answers::Unknown, 25)] {
        let mut rig = shared_engine();
        for tenant in 0..30 {
            let mut entry = entry(&format!("busy-{tenant}"), 100);
            entry.terms.standing.answers = answers;
            rig.send(entry, 1000);
        }
        rig.run(3000);
        assert_eq!(rig.queue.answers.len(), seated);
    }
}

#[test]
fn a_quiet_tenant_has_room_when_answers_prove_longer_than_they_were_taken_for() {
    let mut rig = shared_engine();
    rig.run(1000);
    (0..100).for_each(|_| _ = rig.send(lasting("flood"), 1000));
    rig.run(1000);
    (0..3).for_each(|_| rig.queue.answer_time.add(at(rig.now), 60.0, 1.0));
    assert!(rig.queue.admit(at(rig.now), lasting("flood")).is_none());
    rig.send(entry("quiet", 102), 5);
    rig.run(1000);
    assert!(rig.longest_wait(102) < 200, "{}", rig.longest_wait(102));
}

#[test]
fn a_shared_engine_slices_a_flood_of_cold_prompts_before_any_hit_has_come() {
    for (first, is_sliced) in [("flood", false), ("quiet", true)] {
        let mut rig = Rig::new();
        rig.send(entry(first, 30_000), 1);
        let second = rig.send(entry("flood", 30_000), 1);
        assert_eq!(rig.queue.would_slice(at(0), second), is_sliced);
    }
}

#[test]
fn only_a_shared_engine_limits_its_turns_of_tiny_prompts() {
    for (first, turns) in [("flood", 61), ("quiet", MOST_TINY_TURNS)] {
        let mut rig = Rig::new();
        rig.send(entry(first, 50), 1);
        (0..60).for_each(|_| _ = rig.send(entry("flood", 50), 1));
        rig.run(1);
        assert_eq!(rig.queue.turns().count(), turns);
    }
}

#[test]
fn a_reserve_does_not_hide_that_an_engine_has_more_seats_than_it_seemed_to() {
    let mut rig = Rig { seats: 13, has_gauges: true, ..Rig::new() };
    assert!(fill_seats(&mut rig, 5, true) <= 13);
    rig.seats = 26;
    assert!(fill_seats(&mut rig, 35, true) >= 22);
}

#[test]
fn requests_that_wait_in_a_full_engine_are_taken_back_for_a_quiet_tenants() {
    let mut rig = Rig { seats: 4, has_gauges: true, ..Rig::new() };
    let flood: Vec<_> = (0..12).map(|_| rig.send(lasting("flood"), 1000)).collect();
    rig.run(2000);
    let is_in_the_way = |rig: &Rig, ticket| rig.queue.is_in_the_way(at(rig.now), ticket);
    let in_the_way = |rig: &Rig| flood.iter().filter(|&&it| is_in_the_way(rig, it)).count();
    assert_eq!(in_the_way(&rig), 0);
    let quiet = rig.send(entry("quiet", 101), 5);
    assert_eq!((in_the_way(&rig), is_in_the_way(&rig, quiet)), (8, false));
}

#[test]
fn a_crowd_on_one_cold_prefix_counts_as_one_cold_prompt_and_waits_for_it() {
    let mut queue = Queue::default();
    let chunk_hashes: Vec<_> = (0..60).map(ShortHash).collect();
    let join = |_| {
        let entry =
            Entry { chunk_hashes: chunk_hashes.clone(), ..entry("acme", 60 * CHUNK_TOKENS + 100) };
        queue.admit(at(0), entry).inspect(|&ticket| queue.ready(ticket, false, true)).unwrap()
    };
    let crowd: Vec<_> = (0..20).map(join).collect();
    let load = queue.load(at(0));
    assert_eq!((load.compute.seconds() * queue.rate()).round() as u32, 60 * CHUNK_TOKENS + 2000);
    assert_eq!(queue.next_turn(at(0), |_| false).unwrap().0, crowd[0]);
    assert_eq!(queue.next_turn(at(7000), |_| false), None);
    assert_eq!(queue.own_time(at(7000), crowd[19]).as_secs(), 7);
    queue.began(at(7000), crowd[0]);
    let cached = 60 * CHUNK_TOKENS;
    assert_eq!(queue.next_turn(at(7000), |_| true), Some((crowd[1], Turn::Whole { cached })));
    assert_eq!(queue.given().as_secs(), 0);
}

#[test]
fn a_slow_engines_compute_does_not_count_as_waiting_and_a_fast_ones_does() {
    for (tokens_per_s, own_s) in [(500, 20), (20_000, 0)] {
        let mut queue = Queue::default();
        queue.timed(at(0), tokens_per_s, Duration::from_secs(1));
        let ticket = queue.admit(at(0), entry("acme", 5000)).unwrap();
        queue.ready(ticket, false, true);
        queue.next_turn(at(0), |_| false).unwrap();
        assert_eq!(queue.own_time(at(20_000), ticket).as_secs(), own_s);
    }
}

#[test]
fn a_slowdown_shows_before_any_turn_ends_and_the_next_sample_undoes_a_pause() {
    let mut queue = Queue::default();
    queue.timed(at(0), 500_000, Duration::from_secs(1));
    let ticket = queue.admit(at(0), entry("acme", 20_000)).unwrap();
    queue.ready(ticket, false, true);
    queue.next_turn(at(0), |_| false).unwrap();
    queue.observe(at(1000), None);
    assert!(queue.rate() <= 20_000.0 && queue.doubts_rate());
    queue.timed(at(2000), 5000, Duration::from_millis(10));
    assert!(queue.rate() > 400_000.0 && !queue.doubts_rate());
}

#[test]
fn unstreamed_requests_make_way_when_their_first_token_is_due() {
    let mut queue = Queue::default();
    let [first, second] = [(); 2].map(|()| queue.admit(at(0), entry("acme", 10_000)).unwrap());
    [first, second].into_iter().for_each(|ticket| queue.ready(ticket, false, false));
    assert_eq!(queue.next_turn(at(0), |_| false).unwrap().0, first);
    assert_eq!(queue.next_turn(at(0), |_| false), None);
    assert_eq!(queue.wake_at(at(0)), Some(at(1000)));
    assert_eq!(queue.next_turn(at(1000), |_| false).unwrap().0, second);
    let mut pulse = Pulse::new(at(0), true);
    pulse.stepped(at(61_000));
    queue.review(at(61_000), &pulse);
    assert_eq!(queue.own_time(at(61_000), first).as_secs(), 61);
}

#[test]
fn slicing_stops_on_an_engine_that_does_not_keep_the_slices() {
    let mut queue = Queue::default();
    let ticket = queue.admit(at(0), entry("acme", 200_000)).unwrap();
    queue.ready(ticket, true, true);
    for now in [at(0), at(2000)] {
        assert!(matches!(queue.next_turn(now, |_| false), Some((_, Turn::Slice { .. }))));
        queue.sliced(now + Duration::from_secs(2), ticket, Some(0));
    }
    assert_eq!(queue.next_turn(at(4000), |_| false), Some((ticket, Turn::Whole { cached: 0 })));
}

#[test]
fn routers_hear_of_a_shared_tier_only_while_it_hits() {
    let (mut queue, mut now) = (Queue::default(), 0);
    for (hit, is_reported) in [(8000, false), (8000, true), (0, true), (0, false)] {
        let entry = Entry { cached_anywhere: 8000, ..entry("acme", 8100) };
        let ticket = queue.admit(at(now), entry).unwrap();
        queue.ready(ticket, false, true);
        queue.next_turn(at(now), |_| false).unwrap();
        now += if hit > 0 { 110 } else { 810 };
        queue.began(at(now), ticket);
        queue.finished(at(now), ticket, Counts { prompt: 8100, cached: Some(hit) }, 1);
        queue.leave(at(now), ticket);
        assert_eq!(queue.load(at(now)).paces.peer > 50_000.0, is_reported, "at {now}");
    }
}

#[test]
fn a_read_from_a_shared_tier_is_not_taken_for_computing() {
    let mut queue = Queue::default();
    queue.timed(at(0), 15_000, Duration::from_secs(1));
    queue.shared.hits[1] = speed::Votes::settled(true);
    queue.shared.rate.add_rate(at(0), 50_000, 1.0);
    let entry = Entry { cached_anywhere: 100_000, is_evicted: true, ..entry("acme", 103_000) };
    let ticket = queue.admit(at(0), entry).unwrap();
    queue.ready(ticket, false, true);
    queue.next_turn(at(0), |_| false).unwrap();
    let load = queue.load(at(0));
    assert_eq!(load.paces.peer, 0.0, "a move would still be computed");
    assert!(load.compute.seconds() < 0.25 && load.inbound.seconds() == 2.0, "{load:?}");
    queue.observe(at(2000), None);
    queue.began(at(2200), ticket);
    queue.finished(at(2200), ticket, Counts { prompt: 103_000, cached: Some(100_000) }, 1);
    assert_eq!(queue.rate(), 15_000.0);
}

#[test]
fn a_load_is_priced_at_its_measured_speed_and_as_computing_once_it_has_failed() {
    let mut queue = Queue::default();
    queue.timed(at(0), 10_000, Duration::from_secs(1));
    queue.set_load_speeds(Some([200_000.0, 100_000.0]));
    let entry = Entry { cached_anywhere: 100_000, is_evicted: true, ..entry("acme", 101_000) };
    let ticket = queue.admit(at(0), entry).unwrap();
    queue.ready(ticket, false, true);
    queue.next_turn(at(0), |_| false).unwrap();
    let load = queue.load(at(0));
    assert_eq!([load.paces.peer, load.paces.store, load.inbound.seconds()], [2e5, 1e5, 1.0]);
    assert!(queue.given() < Duration::from_millis(101));

    queue.starts_from(at(500), ticket, 21_000);
    assert_eq!(queue.given(), Duration::from_secs(8));
    assert!(queue.own_time(at(8000), ticket) >= Duration::from_secs(7));
}

#[test]
fn a_prompt_that_is_seen_to_advance_is_not_waiting_however_wrong_the_prediction() {
    let mut queue = Queue::default();
    queue.timed(at(0), 1_000_000, Duration::from_secs(1));
    let chunk_hashes = (0..200).map(ShortHash).collect();
    let ticket = queue.admit(at(0), Entry { chunk_hashes, ..entry("acme", 200 * CHUNK_TOKENS) });
    let ticket = ticket.inspect(|&it| queue.ready(it, false, true)).unwrap();
    for second in 0..=30 {
        queue.next_turn(at(1000 * second), |chunk_hash| chunk_hash.0 < second);
        assert_eq!(queue.own_time(at(1000 * second), ticket).as_secs(), second);
    }
    assert!(queue.own_time(at(60_000), ticket).as_secs() < 33);
    assert!(queue.rate() <= 4.0 * CHUNK_TOKENS as f32, "{}", queue.rate());
}

#[test]
fn time_that_a_bridge_loses_makes_no_small_prompt_large() {
    // Its tokens, the milliseconds lost in each second, and the seconds set aside after nine.
    for (tokens, lost, expected) in [(9000, 0, 9), (9000, 900, 0), (60_000, 900, 9)] {
        let (mut queue, mut pulse) = (Queue::default(), Pulse::new(at(0), true));
        let ticket = queue.admit(at(0), entry("acme", tokens)).unwrap();
        queue.ready(ticket, false, true);
        queue.next_turn(at(0), |_| false);
        for now in (1..=9).map(|second| at(1000 * second)) {
            pulse.published(now, now);
            queue.review(now, &pulse);
            queue.woke_late(now, Duration::from_millis(lost));
        }
        assert_eq!(queue.own_time(at(9000), ticket).as_secs(), expected, "{tokens} {lost}");
    }
}

#[test]
fn a_second_long_prompt_leaves_hits_a_share_of_the_engines_steps() {
    let mut rig = Rig { threshold: 4096, ..Rig::new() };
    rig.queue.settle_passing(true);
    rig.send(entry("acme", 200_000), 5);
    rig.run(500);
    rig.send(entry("acme", 40_000), 5);
    rig.offer(20_000, 500, 200);
    assert!(rig.longest_wait(200) < 1500, "{}", rig.longest_wait(200));
    assert!(rig.longest_wait(40_000) < rig.longest_wait(200_000));
}

#[test]
fn jobs_that_a_long_prompt_holds_up_may_move_unless_they_wait_for_its_blocks() {
    let mut queue = Queue::default();
    let chunk_hashes: Vec<_> = (0..200).map(ShortHash).collect();
    let giant =
        || Entry { chunk_hashes: chunk_hashes.clone(), ..entry("acme", 200 * CHUNK_TOKENS) };
    let entries = [giant(), giant(), entry("acme", 100), entry("acme", 30_000)];
    let tickets = entries.into_iter().zip(0..).map(|(mut entry, now)| {
        entry.terms.max_wait = Duration::from_secs(60);
        let ticket = queue.admit(at(now), entry).unwrap();
        queue.ready(ticket, false, true);
        queue.next_turn(at(now), |_| false);
        ticket
    });
    let tickets: Vec<_> = tickets.collect();
    let mut lags = |now| {
        queue.observe(at(now), None);
        Vec::from_iter(tickets.iter().map(|&it| queue.lag(at(now), it).is_some()))
    };
    assert_eq!([lags(2000), lags(4000)], [[false; 4], [false, false, true, true]]);
}

/// Sends a request at the start, and returns its own time after each of 200 seconds.
fn own_times(
    tokens: u32,
    is_streamed: bool,
    block_tokens: Option<u32>,
    engine: impl Fn(&mut Pulse, Time) -> Option<Gauges>,
) -> Vec<u64> {
    let (mut queue, mut pulse) = (Queue::default(), Pulse::new(at(0), true));
    let ticket = queue.admit(at(0), entry("acme", tokens)).unwrap();
    queue.set_block_tokens(ticket, block_tokens);
    queue.ready(ticket, false, is_streamed);
    let second = |second: u64| {
        let now = at(1000 * second);
        queue.next_turn(now, |_| false);
        queue.observe(now, engine(&mut pulse, now));
        queue.review(now, &pulse);
        queue.own_time(now, ticket).as_secs()
    };
    (0..=200).map(second).collect()
}

fn counts(running: u32, waiting: u32) -> Option<Gauges> {
    Some(Gauges { running, waiting, progress: Some(0), ..Gauges::default() })
}

#[test]
fn a_request_that_came_after_a_stream_was_cut_short_is_not_the_cause_of_that_stall() {
    let advice = |sent, last_step| {
        let (mut queue, mut pulse) = (Queue::default(), Pulse::new(at(0), true));
        let mut send = |now| {
            let ticket = queue.admit(at(now), entry("acme", 300)).unwrap();
            queue.ready(ticket, false, true);
            queue.next_turn(at(now), |_| false).unwrap();
            (now == 0).then(|| queue.began(at(1000), ticket));
            ticket
        };
        let (_, ticket) = (send(0), send(sent));
        pulse.stepped(at(last_step));
        queue.own_time(at(5000), ticket);
        queue.advice(at(5000), ticket, &pulse).unwrap()
    };
    // The last stream has been silent through a step, so the engine may have nothing to do for it.
    let expected = [Advice::AskAnother, Advice::AskOthers, Advice::AskAnother];
    assert_eq!([advice(1100, 1000), advice(1400, 1000), advice(1900, 1500)], expected);
}

#[test]
fn a_bystander_stays_cleared_when_others_leave_the_stall() {
    let (mut queue, pulse) = (Queue::default(), Pulse::new(at(0), true));
    let [slow, bystander, other] = [0, 300, 600].map(|now| {
        let ticket = queue.admit(at(now), entry("acme", 30)).unwrap();
        queue.ready(ticket, false, true);
        queue.next_turn(at(now), |_| false).unwrap().0
    });
    queue.observe(at(3100), counts(0, 2));
    queue.review(at(3100), &pulse);
    queue.leave(at(3200), other);
    queue.observe(at(3300), counts(0, 2));
    let advice = [slow, bystander].map(|it| queue.advice(at(3300), it, &pulse).unwrap());
    assert_eq!(advice, [Advice::AskAnother, Advice::AskOthers]);
}

#[test]
fn a_hung_scheduler_earns_a_small_request_no_time_and_a_large_one_a_bounded_time() {
    for is_streamed in [false, true] {
        for (gauges, blocks) in
            [None, counts(1, 0)].into_iter().flat_map(|it| [(it, None), (it, Some(16))])
        {
            // Without gauges, whole work has begun once it has a seat.
            if is_streamed || gauges.is_some() {
                assert_eq!(own_times(1000, is_streamed, blocks, |_, _| gauges)[200], 0);
                assert_eq!(own_times(250_000, is_streamed, blocks, |_, _| gauges)[200], 90);
            }
        }
    }
}

/// With its seats unknown, the engine might be decoding the request in the last of them.
#[test]
fn a_hung_scheduler_with_no_sign_but_a_free_seat_earns_an_unstreamed_request_no_more() {
    let seats = Some(Gauges { max_running: Some(8), ..Gauges::default() });
    let times = [1000, 250_000].map(|tokens| own_times(tokens, false, None, |_, _| seats)[200]);
    assert_eq!(times, [0, 90]);
}

/// Has an engine take so long over 4,000 tokens, in one step. Returns whether that was a stall.
fn stalls(queue: &mut Queue, from: u64, millis: u64) -> bool {
    let (mut pulse, ticket) =
        (Pulse::default(), queue.admit(at(from), entry("acme", 4000)).unwrap());
    pulse.stepped(at(from));
    queue.ready(ticket, false, true);
    queue.review(at(from), &pulse);
    queue.next_turn(at(from), |_| false).unwrap();
    for now in (from..from + millis).step_by(400).map(at) {
        pulse.expect(now, queue);
        queue.review(now, &pulse);
        queue.observe(now, None);
    }
    queue.began(at(from + millis), ticket);
    queue.finished(at(from + millis), ticket, Counts { prompt: 4000, cached: Some(0) }, 1);
    queue.leave(at(from + millis), ticket);
    queue.is_stalled()
}

#[test]
fn one_stall_leaves_an_engines_rate_alone_and_one_that_stays_slow_stalls_no_more() {
    let mut queue = Queue::default();
    queue.timed(at(0), 20_000, Duration::from_secs(1));
    assert!(stalls(&mut queue, 1000, 8000));
    assert_eq!(queue.rate(), 20_000.0);
    assert_eq!(
        [10_000, 20_000, 30_000].map(|it| stalls(&mut queue, it, 8000)),
        [true, true, false]
    );
}

#[test]
fn a_small_prompt_in_whose_slow_step_a_scheduler_hangs_leaves_time_for_another_engine() {
    let (mut queue, mut pulse) = (Queue::default(), Pulse::new(at(0), true));
    (0..3).for_each(|_| queue.timed(at(0), 4000, Duration::from_secs(10)));
    let ticket = queue.admit(at(0), entry("acme", 1100)).unwrap();
    queue.ready(ticket, false, true);
    queue.next_turn(at(0), |_| false).unwrap();
    let asks = (0..20_000).step_by(100).find(|&now| {
        pulse.expect(at(now), &queue);
        queue.review(at(now), &pulse);
        queue.advice(at(now), ticket, &pulse).is_some()
    });
    // It takes 2.75 s at either engine.
    assert!(asks.is_some_and(|it| (4000..6000).contains(&it)), "{asks:?}");
}

#[test]
fn whole_work_has_all_the_time_from_its_seating_in_an_engine_that_shows_life() {
    let times = own_times(1000, false, None, |pulse, now| {
        pulse.stepped(now);
        counts(1, 1)
    });
    assert_eq!((times[19], times[200]), (19, 200));
}

#[test]
fn a_prompt_whose_end_will_not_show_holds_others_up_only_briefly() {
    let mut queue = Queue::default();
    queue.timed(at(0), 5000, Duration::from_secs(1));
    let whole = queue.admit(at(0), entry("acme", 120_000)).unwrap();
    queue.ready(whole, false, false);
    queue.next_turn(at(0), |_| false).unwrap();
    assert_eq!(queue.wake_at(at(0)), Some(at(4000)));
    queue.next_turn(at(4000), |_| false);
    assert!(!queue.has_prompts() && queue.load(at(4000)).latency < 1.0);
}

#[test]
fn a_prompt_that_routers_cannot_count_has_its_time_set_aside_while_the_engine_publishes() {
    let publishing = |gauges| {
        move |pulse: &mut Pulse, now| {
            pulse.published(now, now);
            gauges
        }
    };
    assert_eq!(own_times(20, true, None, publishing(None))[30], 30);
    assert_eq!(own_times(20, true, None, publishing(counts(1, 0)))[30], 30);
    assert_eq!(own_times(20, true, None, publishing(counts(1, 1)))[30], 0);
}

#[test]
fn a_trial_that_one_reading_counts_earns_a_waiting_request_no_time() {
    let times = own_times(20, true, None, |pulse, now| {
        let is_tried = now == at(5000);
        pulse.stepped(now);
        is_tried.then(|| pulse.published(now, now));
        counts(is_tried.into(), 0)
    });
    assert_eq!(times[9], 0);
}

/// The own time of a small prompt that has its turn as its engine freezes for 7 s. The engine then
/// counts one request as running for 2 s, and publishes blocks.
fn own_time_after_freeze(sent_at_ms: Option<u64>) -> Duration {
    let (mut queue, mut pulse) = (Queue::default(), Pulse::new(at(0), true));
    let ticket = queue.admit(at(0), entry("acme", 360)).unwrap();
    queue.withhold(ticket);
    queue.ready(ticket, false, true);
    queue.next_turn(at(0), |_| false).unwrap();
    if let Some(sent) = sent_at_ms.map(at) {
        queue.review(sent, &pulse);
        queue.release(sent, ticket);
    }
    for now in (7000..=9000).step_by(400).map(at) {
        pulse.published(now, now);
        queue.observe(now, counts(1, 0));
        queue.review(now, &pulse);
    }
    queue.own_time(at(9000), ticket)
}

#[test]
fn a_trial_after_a_freeze_earns_no_time_for_a_request_that_was_never_sent() {
    assert!(!own_time_after_freeze(Some(0)).is_zero());
    assert!(own_time_after_freeze(None).is_zero());
}

#[test]
fn a_request_that_is_sent_after_a_freeze_earns_no_time_for_that() {
    let own = own_time_after_freeze(Some(7000));
    assert!(own <= Duration::from_secs(2), "{own:?}");
}

#[test]
fn a_prompt_earns_time_only_once_its_turn_has_been_sent() {
    let mut queue = Queue::default();
    let ticket = queue.admit(at(0), entry("acme", 100_000)).unwrap();
    queue.withhold(ticket);
    queue.ready(ticket, true, true);
    let (_, turn) = queue.next_turn(at(0), |_| false).unwrap();
    assert!(matches!(turn, Turn::Slice { .. }));
    queue.send_turn(at(7000), ticket);
    assert_eq!(queue.own_time(at(8000), ticket), Duration::from_secs(1));
}

#[test]
fn blocks_count_for_a_lone_prompt_that_probes_pass_unless_those_can_publish_too() {
    // A trial passes it in each of the first seconds, and a probe in each of the rest.
    let own_time = |trials: u64| {
        let (mut queue, mut pulse) = (Queue::default(), Pulse::new(at(0), true));
        let ticket = queue.admit(at(0), entry("acme", 20)).unwrap();
        queue.ready(ticket, false, true);
        queue.next_turn(at(0), |_| false).unwrap();
        for now in (1..=30).map(|second| at(1000 * second)) {
            queue.served_own(now, now, if now <= at(1000 * trials) { 600 } else { 1 });
            pulse.published(now, now);
            queue.review(now, &pulse);
        }
        queue.own_time(at(30_000), ticket).as_secs()
    };
    assert_eq!([0, 2, 30].map(own_time), [30, 30, 0]);
}

#[test]
fn requests_that_wait_in_an_idle_engine_for_their_grammars_hold_up_no_others() {
    let mut queue = Queue::default();
    for _ in 0..4 {
        let ticket = queue.admit(at(0), entry("acme", 1500)).unwrap();
        queue.ready(ticket, false, true);
    }
    let mut turns = |now, gauges| {
        queue.observe(at(now), gauges);
        std::iter::from_fn(|| queue.next_turn(at(now), |_| false)).count()
    };
    let given = [turns(0, counts(0, 0)), turns(950, counts(1, 1)), turns(1000, counts(0, 2))];
    assert_eq!(given, [2, 0, 2]);
}

/// A shared engine, and the seats that a busy tenant's requests are then given in it.
fn seats_taken(gauges: Gauges, requests: u32, seats: u32) -> u32 {
    let mut queue = Queue::default();
    queue.observe(at(0), Some(gauges));
    let quiet = queue.admit(at(0), entry("quiet", 10)).unwrap();
    queue.leave(at(0), quiet);
    for _ in 0..requests {
        let mut entry = entry("busy", 10);
        entry.terms.standing.answers = Answers::Lasting;
        let Some(ticket) = queue.admit(at(0), entry) else { break };
        queue.set_seats(ticket, seats);
        queue.ready(ticket, false, true);
        queue.next_turn(at(0), |_| false).inspect(|(ticket, _)| queue.began(at(0), *ticket));
    }
    queue.decoding()
}

#[test]
fn each_answer_of_a_request_counts_against_the_seats_that_are_kept_for_quiet_tenants() {
    let gauges = Gauges { max_running: Some(26), ..Gauges::default() };
    assert_eq!([1, 8, 10, 40].map(|seats| seats_taken(gauges, 26, seats)), [24, 24, 20, 40]);
}

#[test]
fn an_engine_gets_no_more_than_its_seats_and_a_moved_stream_gets_the_next() {
    let mut rig = Rig { seats: 4, has_gauges: true, ..Rig::new() };
    rig.queue.declare_seats(Some(4));
    (0..7).for_each(|n| _ = rig.send(entry("acme", 100), 50 + 10 * n));
    rig.run(1000);
    assert_eq!((rig.running.len(), rig.waiting.len()), (4, 0));
    let mut moved = entry("acme", 3000);
    moved.terms.standing.priority = scheduler::Priority::Accepted;
    rig.send(moved, 5);
    rig.run(20_000);
    assert_eq!(rig.waits.iter().position(|it| it.0 == 3000), Some(4));
}

#[test]
fn a_job_that_has_lost_half_its_time_may_move_to_an_engine_that_is_thought_far_slower() {
    let mut queue = Queue::default();
    let tickets = [(); 2].map(|()| queue.admit(at(0), entry("acme", 20_000)).unwrap());
    tickets.into_iter().for_each(|ticket| queue.ready(ticket, false, true));
    queue.next_turn(at(0), |_| false);
    queue.accrue(at(6000));
    assert_eq!(
        tickets.map(|it| queue.lag(at(6000), it) > Some(Duration::from_secs(60))),
        [false, true]
    );
}

#[test]
fn a_job_that_loses_its_time_in_slices_behind_those_of_another_may_move() {
    let mut queue = Queue::default();
    let tickets = [(); 2].map(|()| queue.admit(at(0), entry("acme", 40_000)).unwrap());
    tickets.into_iter().for_each(|ticket| queue.ready(ticket, true, true));
    let (first, _) = queue.next_turn(at(0), |_| false).unwrap();
    let (second, turn) = queue.next_turn(at(6000), |_| false).unwrap();
    assert!(matches!(turn, Turn::Slice { .. }));
    // A slice that takes longer than was predicted shows no step meanwhile.
    queue.is_quiet = true;
    let may_move = |ticket| queue.lag(at(6000), ticket) > Some(Duration::from_secs(60));
    assert_eq!([first, second].map(may_move), [false, true]);
}

#[test]
fn a_slow_step_is_not_taken_for_a_lack_of_seats() {
    for gauges in [counts(1, 1), counts(1, 1).map(|it| Gauges { progress: None, ..it })] {
        let mut queue = Queue::default();
        let [answer, slow] = [(); 2].map(|()| queue.admit(at(0), entry("acme", 100)).unwrap());
        for ticket in [answer, slow] {
            queue.ready(ticket, false, true);
            queue.next_turn(at(0), |_| false).unwrap();
        }
        queue.began(at(0), answer);
        for now in [400, 800, 1200].map(at) {
            queue.observe(now, gauges);
            queue.review(now, &Pulse::new(at(0), true));
        }
        assert_eq!(queue.lag(at(1200), slow), None);
    }
}

#[test]
fn slow_grammars_beside_answers_are_not_taken_for_a_lack_of_seats() {
    let mut queue = Queue::default();
    let tickets = [(); 5].map(|()| queue.admit(at(0), entry("acme", 1000)).unwrap());
    tickets.into_iter().for_each(|ticket| queue.ready(ticket, false, true));
    queue.next_turn(at(0), |_| false).unwrap();
    queue.began(at(100), tickets[0]);
    let waiting = std::iter::from_fn(|| queue.next_turn(at(100), |_| false)).count() as u32;
    for now in [1200, 1600, 2000] {
        let (progress, max_running) = (Some(now), Some(256));
        let gauges = Gauges { running: 1, waiting, progress, max_running, ..Gauges::default() };
        queue.observe(at(now), Some(gauges));
    }
    assert!(queue.next_turn(at(2000), |_| false).is_some());
}

#[test]
fn waits_behind_other_prompts_do_not_make_a_load_seem_dearer() {
    let mut queue = Queue::default();
    queue.speed.timed(at(0), 1, Duration::from_millis(5));
    let idle = queue.tokens_per_step();
    (1..10).for_each(|it| queue.speed.learn_latency(at(it), 1, Duration::from_millis(200)));
    assert!(queue.speed.latency() > 0.1);
    assert_eq!(queue.tokens_per_step(), idle);
}
