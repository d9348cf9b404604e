//! One request against a pool whose workers are played by hand.

use std::ops::Range;

use super::*;
use quillpath_core::model::Seed;
use quillpath_core::scheduler::{Occupancy, Priority};
use quillpath_core::wire::{TokenSources, Update};

pub(super) const SECOND: Duration = Duration::from_secs(1);

pub(super) struct Router {
    pub now: Time,
    pub pool: Pool,
    pub index: Index,
    pub leases: Leases,
    pub keys: Vec<BlockKey>,
    /// Those that answer probes.
    pub workers: Range<u32>,
    pub stall: Range<Time>,
    pub is_admitted: bool,
    pub has_reached_engine: bool,
}

impl Surroundings for Router {
    fn now(&self) -> Time {
        self.now
    }

    fn stall(&self, _: Time) -> Range<Time> {
        self.stall.clone()
    }

    fn is_admitted(&self) -> bool {
        self.is_admitted
    }

    fn has_reached_engine(&self, _: AttemptId) -> bool {
        self.has_reached_engine
    }

    fn query<T>(&mut self, ask: impl FnOnce(&Pool, &Query<'_>) -> T) -> T {
        let Self { now, pool, index, leases, keys, workers, .. } = self;
        workers.clone().for_each(|slot| leases.answered(Slot(slot), *now));
        let (tenant, lookup) = (&Tenant::new("tenant"), &index.lookup(keys));
        let tokens = keys.len() * BLOCK_TOKENS + 15;
        ask(pool, &Query { now: *now, tenant, keys, tokens, lookup, leases })
    }
}

pub(super) struct Rig {
    pub router: Router,
    pub request: Driver,
}

pub(super) fn request(arrived: Time, extra_wait: Duration) -> Driver {
    let (rank, (share, needs)) = (Rank(1), Default::default());
    Driver::new(
        arrived,
        Demands { rank, share, extra_wait, output: 0..1000, is_streamed: false, needs },
    )
}

pub(super) fn at_pace(share: f32) -> Load {
    let shortage = (share < 1.0).then_some(Shortage { share, token_s: 0.0 });
    Load { paces: Paces::stand_in(share), shortage, ..Load::default() }
}

pub(super) fn full() -> Load {
    Load { memory: Occupancy::new(11, 10), ..at_pace(1.0) }
}

pub(super) fn began(token_time: Duration) -> Update {
    let (sources, tokens) = (TokenSources::default(), vec![Seed([0; 32]).token(0)]);
    Update::Began { sources, tokens, token_time, own: Duration::ZERO }
}

impl Rig {
    pub fn new(workers: u32) -> Self {
        let (pool, index, leases) = (Pool::new(1), Index::new(usize::MAX), Leases::default());
        for slot in (0..workers).map(Slot) {
            pool.join(slot, member(slot));
            pool.report(Time::ZERO, slot, at_pace(1.0));
        }
        let request = request(Time::ZERO, Duration::ZERO);
        Self {
            router: Router {
                now: Time::ZERO,
                pool,
                index,
                leases,
                keys: Vec::new(),
                workers: 0..workers,
                stall: Time::ZERO..Time::ZERO,
                is_admitted: true,
                has_reached_engine: false,
            },
            request,
        }
    }

    /// The index may be believed about every worker, so their work in flight counts.
    pub fn with_prompt(mut self, tokens: usize) -> Self {
        self.router.keys = BlockKey([1; 16]).chain(&vec![0; tokens]).collect();
        for slot in self.router.workers.clone().map(Slot) {
            self.router.leases.credit_until(slot, Time::ZERO + 100 * SECOND);
        }
        self
    }

    pub fn report_now(&self, load: &Load) {
        let Router { now, pool, workers, .. } = &self.router;
        workers.clone().for_each(|slot| pool.report(*now, Slot(slot), load.clone()));
    }

    /// Time passes, in which workers say nothing but to answer the router's pings.
    pub fn pass_in_silence(&mut self, time: Duration) {
        let Router { now, pool, leases, .. } = &mut self.router;
        for _ in 0..time.as_millis() {
            *now += Duration::from_millis(1);
            if (*now - Time::ZERO).as_millis().is_multiple_of(Stalls::TICK.as_millis()) {
                let pings =
                    pool.errands(*now, leases).into_iter().filter(|it| it.1 == Errand::Ping);
                pings.for_each(|(slot, _)| pool.pong(*now, slot, *now));
            }
        }
    }

    pub fn report_all(&self, load: &Load) {
        self.router
            .workers
            .clone()
            .for_each(|slot| self.router.pool.report(Time::ZERO, Slot(slot), load.clone()));
    }

    pub fn step(&mut self, input: Cue) -> Action {
        self.request.step(input, &mut self.router)
    }

    /// Takes an update of any attempt.
    pub fn hear_from(&mut self, id: AttemptId, update: Update) -> Action {
        self.request.take(Input::Update(id, update), &mut self.router)
    }

    /// How many attempts are open besides the latest.
    pub fn spares(&self) -> usize {
        self.request.open.len() - 1
    }

    pub fn start(&mut self, input: Cue) -> Route {
        let Action::Start(route) = self.step(input) else { panic!("not placed") };
        route
    }

    /// Sends an update every half second until the request is refused, and returns when that was.
    fn refused_at(&mut self, update: impl Fn(Duration) -> Update) -> Duration {
        loop {
            self.router.now += SECOND / 2;
            let elapsed = self.router.now - Time::ZERO;
            if let Action::Refuse(_) = self.step(Cue::Timer) {
                return elapsed;
            }
            self.step(Cue::Update(update(elapsed)));
        }
    }

    /// Runs timers until the request does more than wait.
    pub fn wake(&mut self) -> Action {
        loop {
            self.router.now = self.request.wake_at();
            match self.step(Cue::Timer) {
                Action::Wait => {}
                action => return action,
            }
        }
    }
}

#[test]
fn only_the_compute_that_the_worker_reports_moves_the_deadline() {
    for computed in [0, 17] {
        let mut rig = Rig::new(1);
        rig.start(Cue::Timer);
        let refused = rig.refused_at(|elapsed| Update::Progress(elapsed.min(computed * SECOND)));
        assert_eq!(refused, computed * SECOND + Duration::from_millis(9_500));
    }
}

#[test]
fn tokens_that_trickle_in_slower_than_they_are_made_use_up_the_deadline() {
    let mut rig = Rig::new(1);
    rig.start(Cue::Timer);
    rig.step(Cue::Update(began(SECOND / 4)));
    assert_eq!(rig.refused_at(|_| Update::Tokens(vec![Seed([0; 32]).token(0)])).as_secs(), 18);
}

#[test]
fn a_request_waits_for_room_until_its_tenants_deadline() {
    for extra_wait in [Duration::ZERO, 50 * SECOND] {
        let mut rig = Rig { request: request(Time::ZERO, extra_wait), ..Rig::new(2) };
        rig.report_all(&full());
        assert!(matches!(rig.wake(), Action::Refuse(Refusal::Held(Obstacle::Workers { .. }))));
        assert_eq!(rig.router.now, Time::ZERO + DEADLINE + extra_wait);
    }
    let mut rig = Rig::new(2);
    rig.report_all(&full());
    assert!(matches!(rig.step(Cue::Timer), Action::Wait));
    rig.report_all(&at_pace(1.0));
    assert!(matches!(rig.wake(), Action::Start(_)));
}

#[test]
fn requests_are_shed_only_once_their_queue_has_grown_for_two_seconds() {
    let (mut rig, mut held) = (Rig::new(2), Vec::new());
    rig.report_all(&full());
    let is_shed = |action: Action| matches!(action, Action::Refuse(Refusal::Shed(_)));
    let mut patient = request(Time::ZERO, SECOND);
    while !held.iter_mut().any(|it: &mut Driver| is_shed(it.step(Cue::Timer, &mut rig.router))) {
        held.push(request(rig.router.now, Duration::ZERO));
        rig.pass_in_silence(SECOND / 20);
        assert!(rig.router.now < Time::ZERO + 3 * SECOND, "nothing was shed");
    }
    assert!((2 * SECOND..2 * SECOND + SECOND / 4).contains(&(rig.router.now - Time::ZERO)));
    for _ in 0..3 {
        assert!(!is_shed(patient.step(Cue::Timer, &mut rig.router)));
        rig.pass_in_silence(SECOND / 4);
    }
}

#[test]
fn each_request_is_shed_after_a_quarter_of_a_second_though_its_one_worker_has_no_news() {
    let (mut rig, mut held, mut waits) = (Rig::new(1), Vec::new(), Vec::new());
    rig.report_all(&full());
    while rig.router.now < Time::ZERO + 6 * SECOND {
        let now = rig.router.now;
        held.push((now, request(now, Duration::ZERO)));
        held.retain_mut(|(sent, it)| {
            let is_held = matches!(it.step(Cue::Timer, &mut rig.router), Action::Wait);
            waits.extend((!is_held && *sent >= Time::ZERO + 3 * SECOND).then(|| now - *sent));
            is_held
        });
        rig.pass_in_silence(SECOND / 20);
    }
    assert_eq!(waits, [SECOND / 4; 55]);
}

#[test]
fn a_router_that_is_cut_off_says_so_whatever_held_the_request() {
    let mut rig = Rig::new(2);
    rig.report_all(&full());
    assert!(matches!(rig.step(Cue::Timer), Action::Wait));
    rig.router.workers = 0..0;
    assert!(matches!(rig.wake(), Action::Refuse(Refusal::Held(Obstacle::NoWorker))));
    assert!(rig.router.now < Time::ZERO + 3 * SECOND);
}

#[test]
fn a_silent_job_does_not_move_to_a_worker_that_froze_with_its_own() {
    for seed in 0..20 {
        let mut rig = Rig::new(8);
        (0..seed).for_each(|_| _ = rig.router.query(|pool, query| pool.explain(query)));
        let alive = (rig.start(Cue::Timer).slot.0 + 1) % 8;
        rig.router.workers = alive..alive + 1;
        assert!(matches!(rig.wake(), Action::Start(route) if route.slot == Slot(alive)));
    }
}

#[test]
fn the_one_worker_with_room_is_found() {
    let mut rig = Rig::new(500);
    rig.report_all(&full());
    rig.router.pool.report(Time::ZERO, Slot(77), at_pace(1.0));
    assert_eq!(rig.start(Cue::Timer).slot, Slot(77));
}

#[test]
fn an_answer_goes_on_ahead_of_new_work_unless_its_client_dropped_it() {
    for (input, priority) in
        [(Cue::LinkLost, Priority::Accepted), (Cue::Overrun, Priority::Interactive)]
    {
        let mut rig = Rig::new(2);
        rig.start(Cue::Timer);
        rig.step(Cue::Update(began(Duration::ZERO)));
        rig.request.delivered(Time::ZERO);
        assert_eq!(
            (rig.start(input).terms.standing.priority, rig.request.output()),
            (priority, 1..1000)
        );
    }
}

#[test]
fn an_answer_that_its_client_has_not_seen_is_not_yet_accepted() {
    let mut rig = Rig::new(2);
    rig.start(Cue::Timer);
    rig.step(Cue::Update(began(Duration::ZERO)));
    assert_eq!(rig.start(Cue::LinkLost).terms.standing.priority, Priority::Displaced);
}

#[test]
fn a_request_goes_ahead_of_new_work_if_it_lost_its_worker_and_not_if_it_was_handed_back() {
    let handed_back = Cue::Update(Update::Refused(at_pace(1.0).into()));
    for (input, priority) in
        [(Cue::Timer, Priority::Displaced), (handed_back, Priority::Interactive)]
    {
        let mut rig = Rig::new(2);
        rig.start(Cue::Timer);
        rig.router.now = rig.request.wake_at();
        assert_eq!(rig.start(input).terms.standing.priority, priority);
    }
}

#[test]
fn a_job_that_was_handed_back_twice_is_choosy_again_once_it_has_lost_its_worker() {
    let mut rig = Rig::new(4);
    let first = rig.start(Cue::Timer).terms.max_wait;
    rig.start(Cue::Update(Update::Refused(at_pace(1.0).into())));
    assert!(rig.start(Cue::Update(Update::Refused(at_pace(1.0).into()))).terms.max_wait > first);
    assert_eq!(rig.start(Cue::LinkLost).terms.max_wait, first);
}

#[test]
fn a_silent_job_moves_if_there_is_another_worker_and_is_waited_for_if_not() {
    let mut rig = Rig::new(2);
    let first = rig.start(Cue::Timer).slot;
    assert!(matches!(rig.wake(), Action::Start(route) if route.slot != first));

    let mut rig = Rig::new(1);
    rig.start(Cue::Timer);
    assert!(matches!(rig.wake(), Action::Refuse(Refusal::Late)));
    assert_eq!(rig.router.now, Time::ZERO + DEADLINE);
}

#[test]
fn a_lagging_job_moves_only_to_a_faster_worker() {
    let mut rig = Rig::new(3);
    let slow = rig.start(Cue::Timer).slot;
    rig.report_all(&at_pace(0.1));
    assert!(matches!(rig.step(Cue::Update(Update::Lagging(5 * SECOND))), Action::Wait));
    let fast = Slot((slow.0 + 1) % 3);
    rig.router.pool.report(Time::ZERO, fast, at_pace(1.0));
    assert_eq!(rig.start(Cue::Update(Update::Lagging(5 * SECOND))).slot, fast);
}

#[test]
fn an_answer_that_every_worker_hands_back_sends_few_orders() {
    let (mut rig, mut orders) = (Rig::new(100), 0);
    rig.start(Cue::Timer);
    rig.step(Cue::Update(began(Duration::ZERO)));
    let mut action = rig.step(Cue::LinkLost);
    while let Action::Start(_) = action {
        orders += 1;
        action = rig.step(Cue::Update(Update::Refused(Box::default())));
        if let Action::Wait = action {
            action = rig.wake();
        }
    }
    assert!(rig.router.now > Time::ZERO + 6 * SECOND && orders < 100, "{orders}");
}

#[test]
fn a_stranded_answer_may_use_a_suspect_worker_once_that_has_spoken_or_nothing_else_is_left() {
    for (has_spoken, moved) in [(true, 2 * SECOND), (false, 4 * SECOND)] {
        let mut rig = Rig::new(2);
        let other = Slot(1 - rig.start(Cue::Timer).slot.0);
        rig.step(Cue::Update(began(Duration::ZERO)));
        rig.router.pool.suspect(Time::ZERO, other);
        has_spoken.then(|| rig.router.pool.heard(other));
        assert!(matches!(rig.wake(), Action::Start(route) if route.slot == other));
        assert!((moved..moved + SECOND / 5).contains(&(rig.router.now - Time::ZERO)));
    }
}

#[test]
fn after_a_router_was_cut_off_new_requests_wait_until_its_streams_go_on() {
    let mut rig = Rig::new(2);
    rig.start(Cue::Timer);
    rig.step(Cue::Update(began(Duration::ZERO)));
    rig.request.delivered(Time::ZERO);
    (rig.router.workers, rig.router.now) = (0..0, Time::ZERO + 8 * SECOND);
    assert!(matches!(rig.step(Cue::Timer), Action::Wait));
    rig.router.workers = 0..2;
    let mut new = request(rig.router.now, Duration::ZERO);
    assert!(matches!(new.step(Cue::Timer, &mut rig.router), Action::Wait));
    assert!(matches!(rig.wake(), Action::Start(_)));
    rig.step(Cue::Update(began(Duration::ZERO)));
    assert!(matches!(new.step(Cue::Timer, &mut rig.router), Action::Start(_)));
}

#[test]
fn new_requests_also_wait_for_a_stream_that_moves_while_links_keep_going_down() {
    let mut rig = Rig::new(2);
    rig.start(Cue::Timer);
    rig.step(Cue::Update(began(Duration::ZERO)));
    rig.request.delivered(Time::ZERO);
    rig.report_all(&at_pace(1.0));
    rig.router.now = Time::ZERO + 2 * SECOND;
    rig.router.pool.report(rig.router.now, Slot(0), at_pace(1.0));
    rig.start(Cue::Timer);
    let mut new = request(rig.router.now, Duration::ZERO);
    assert!(matches!(new.step(Cue::Timer, &mut rig.router), Action::Wait));
    rig.step(Cue::Update(began(Duration::ZERO)));
    rig.router.now += SECOND / 4;
    assert!(matches!(new.step(Cue::Timer, &mut rig.router), Action::Start(_)));
}

#[test]
fn a_worse_worker_is_taken_when_the_best_would_miss_the_deadline() {
    for (latency, chosen) in [(2.0, 0), (20.0, 1)] {
        let mut rig = Rig::new(2);
        rig.router.pool.report(Time::ZERO, Slot(0), Load { latency, ..at_pace(1.0) });
        rig.router.pool.report(Time::ZERO, Slot(1), Load { crowding: 100.0, ..at_pace(1.0) });
        assert!(matches!(rig.wake(), Action::Start(route) if route.slot == Slot(chosen)));
    }
}

#[test]
fn a_stream_that_begins_while_its_prompt_waits_for_the_window_leaves_the_line() {
    let mut rig = Rig::new(8);
    let (rank, share, extra_wait, needs) = Default::default();
    let demands = Demands { rank, share, extra_wait, output: 0..9, is_streamed: true, needs };
    rig.request = Driver::new(Time::ZERO, demands);
    rig.start(Cue::Timer);
    // No ping is answered, so the window closes.
    let mut others = Vec::new();
    while rig.router.pool.door.held() == 0 {
        rig.router.now += SECOND / 50;
        _ = others
            .push_mut(request(rig.router.now, Duration::ZERO))
            .step(Cue::Timer, &mut rig.router);
    }
    assert!(matches!(rig.step(Cue::Update(Update::NeedTokens)), Action::Wait));
    let (status, content_type, sources) = Default::default();
    rig.step(Cue::Update(Update::RelayHead { status, content_type, sources }));
    drop(others);
    rig.router.now += 3 * SECOND;
    _ = request(rig.router.now, Duration::ZERO).step(Cue::Timer, &mut rig.router);
    assert!(!rig.request.is_called(std::task::Waker::noop()));
    assert!(matches!(rig.step(Cue::Timer), Action::Wait));
}

#[test]
fn a_job_that_the_window_keeps_from_moving_does_not_stay_in_line() {
    let mut rig = Rig::new(8);
    rig.start(Cue::Timer);
    let mut others = Vec::new();
    while rig.router.pool.door.held() == 0 {
        rig.router.now += SECOND / 50;
        others.push_mut(request(rig.router.now, Duration::ZERO)).step(Cue::Timer, &mut rig.router);
    }
    assert!(matches!(rig.step(Cue::Update(Update::Overtaken(9 * SECOND))), Action::Wait));
    drop(others);
    assert_eq!(rig.router.pool.door.held(), 0);
}

/// Sends orders whose pings only one worker answers, until a request has to wait for the window.
fn in_line() -> Rig {
    let mut rig = Rig::new(64);
    while !rig.request.is_in_line() {
        rig.router.now += SECOND / 500;
        assert!(rig.router.now < Time::ZERO + SECOND, "the window never shut");
        rig.router.pool.pong(rig.router.now, Slot(0), rig.router.now);
        rig.request = request(rig.router.now, Duration::ZERO);
        rig.step(Cue::Timer);
    }
    rig
}

#[test]
fn a_request_in_line_looks_at_no_worker_until_it_is_called() {
    let mut rig = in_line();
    // A search would find them full, and take the request out of the line.
    rig.report_all(&full());
    while !rig.request.is_called(std::task::Waker::noop()) {
        rig.router.now = rig.request.wake_at();
        assert!(matches!(rig.step(Cue::Timer), Action::Wait) && rig.request.is_in_line());
        rig.router.pool.pong(rig.router.now, Slot(0), rig.router.now);
    }
    rig.report_all(&at_pace(1.0));
    assert!(!rig.request.is_in_line());
    rig.start(Cue::Timer);
}

#[test]
fn a_request_in_line_notices_that_the_workers_are_gone() {
    let mut rig = in_line();
    let since = rig.router.now;
    (0..64).for_each(|slot| rig.router.pool.leave(Slot(slot)));
    assert!(matches!(rig.wake(), Action::Refuse(Refusal::Held(Obstacle::NoWorker))));
    assert!(rig.router.now - since < 2 * SECOND);
}
