//! Finding a request a worker: at first, after a failure, and when its own is silent or busy.

use std::time::Duration;

use super::attempts::Booking;
use super::{
    Attempt, AttemptError, Demands, Fate, MAX_FAULTS, Output, Refusal, Request, SILENCE,
    Surroundings,
};
use crate::retries::PRESSING;
use crate::sides::Pairing;
use crate::{Candidate, LAST_RESORT, Obstacle, Search};
use quillpath_core::Time;
use quillpath_core::names::Needs;
use quillpath_core::scheduler::{Priority, Standing};
use quillpath_core::wire::{Leg, Slot};

/// So many hand-backs are tried again at once, and only for the wait that was predicted.
const CHOOSY_REFUSALS: u32 = 2;
/// How long a new request waits for a worker to appear. It covers a router that wakes from a
/// pause to find every lease expired, and a bridge that has linked again but has yet to report.
const WORKER_GRACE: Duration = Duration::from_secs(1);
/// The pause before looking for a worker again. An accepted answer takes the shortest, or new
/// requests would reach a returning worker before it.
const PAUSE_S: [f32; 2] = [0.05, 0.25];
/// A request in a backlog pauses for this long for each of its tenant's that is before it, so searching
/// falls to the front of the line. It still looks in time, unless the line moves faster than that.
const BACKLOG_PAUSE: Duration = Duration::from_millis(2);
/// Those before it may leave, or need other workers, and then nothing calls it.
const LONGEST_BACKLOG_PAUSE: Duration = Duration::from_secs(3);
/// How long an order may wait for its worker's link before another worker is considered.
const LINK_PATIENCE: Duration = Duration::from_secs(2);

impl Request {
    /// What it next looks for may be changed at any time.
    pub fn needs_mut(&mut self) -> Option<&mut Needs> {
        self.demands.needs.as_mut()
    }

    /// Ends the lead, and starts another if there is hope.
    pub(super) fn retry(
        &mut self,
        error: AttemptError,
        router: &mut impl Surroundings,
    ) -> Option<Output> {
        let Some(slot) = self.attempts.lead_slot() else {
            return Some(Output::Refuse(self.obstacle.map_or(Refusal::Late, Refusal::Held)));
        };
        if self.yield_to_rival(router.now(), error) {
            return None;
        }
        self.attempts.give_up_lead(error, Fate::Ends);
        self.refusals += u32::from(error == AttemptError::Refused);
        match error {
            AttemptError::Refused => {
                self.full = Some(slot).filter(|_| self.refusals > CHOOSY_REFUSALS)
            }
            // A client could otherwise go ahead of every tenant by not reading.
            AttemptError::Unread => {
                self.demands.share.priority = self.own_priority;
                self.set_stranded(false);
            }
            _ => {
                self.failed.push(slot);
                self.displace();
            }
        }
        let is_engine = router.query(|pool, _| pool.catalog().is_some());
        self.faults.extend((is_engine && error == AttemptError::Failed).then_some(slot));
        let refusal = if router.now() >= self.deadline() {
            self.ticket
                .iter()
                .filter(|_| self.head.is_none())
                .for_each(|it| it.refund(router.now()));
            Refusal::Late
        } else if self.is_engine_stream() && error == AttemptError::Unread {
            Refusal::Unread
        } else if self.is_bound_to_engine() {
            Refusal::Broken
        } else if self.fault_count() >= MAX_FAULTS {
            Refusal::Harmful
        } else {
            self.forget_unsent_head();
            // Each try is an order on the network, so only the first few follow one another at once.
            return match self.full.is_some() || self.failed.len() > CHOOSY_REFUSALS as usize {
                true => self.hold(Obstacle::Workers { excess_s: 0.0 }, router),
                false => self.place(router),
            };
        };
        Some(Output::Refuse(refusal))
    }

    /// The next engine gives its own, unless the client has had this one.
    fn forget_unsent_head(&mut self) {
        let is_sent = self.is_movable();
        self.head.take_if(|head| head.relay.is_some() && !is_sent);
    }

    /// Its worker is lost, and so are those of many other jobs. They all look for a worker at once,
    /// so each must be as choosy as a new one.
    pub(super) fn displace(&mut self) {
        self.refusals = 0;
        let priority = &mut self.demands.share.priority;
        if *priority == Priority::Interactive {
            *priority = Priority::Displaced;
        }
    }

    /// Books a place, which the caller must start an attempt in.
    pub(super) fn route(
        &mut self,
        router: &mut impl Surroundings,
        is_wanted: impl Fn(&Candidate) -> bool,
    ) -> Result<Booking, Obstacle> {
        self.note_lateness(router.now());
        let (now, Demands { rank, share, needs, extra_wait, .. }) = (router.now(), &self.demands);
        let search = Search {
            rank: *rank,
            standing: Standing { priority: share.priority, ..Standing::default() },
            waited: now - self.waiting_since,
            left: self.deadline() - now,
            offered_s: 0.0,
            is_shedding: false,
            is_choosy: self.refusals < CHOOSY_REFUSALS,
            is_streamed: self.demands.is_streamed,
            new_tokens: if self.is_resumed { 0 } else { self.demands.output.len() },
            is_first: self.ticket.is_none(),
            is_placed: self.attempts.lead.is_some(),
            lender: self.attempts.lead.as_ref().filter(|it| !it.is_doubted).map(|it| it.slot),
            failed: &self.failed,
            needs: needs.as_ref(),
            scope: None,
        };
        let is_moving = self.is_movable();
        let route = router.query(|pool, query| {
            let is_patient = share.priority == Priority::Batch || !extra_wait.is_zero();
            let enter = || pool.door.enter(now, query.tenant.tag(), share.weight, is_patient);
            let enter = || enter().resuming(self.is_resumed);
            let (ticket, is_wanted) = (&*self.ticket.get_or_insert_with(enter), &is_wanted);
            let route = match pool.offers.sides().as_deref() {
                None => pool.route(query, search, ticket, is_wanted)?,
                Some(sides) => {
                    let pairing = Pairing { pool, sides, query, search, ticket, is_wanted };
                    self.split.route(pairing, is_moving)?
                }
            };
            self.journey.offer = pool.catalog().and_then(|_| pool.offer(route.slot));
            // An engine is sent all of it.
            let from = pool.catalog().map_or(route.compute_from as usize, |_| 0);
            Ok((query.delivered_by(route.slot, from), pool.catalog().is_some(), route))
        });
        // While links keep going down, a worker that looks reachable may not be.
        if self.head.is_some()
            && !self.is_movable()
            && (matches!(route, Err(Obstacle::NoWorker)) || !is_in_reach(router))
        {
            self.set_stranded(true);
        }
        let (delivered_by, is_engine, mut route) = route?;
        route.terms.standing.is_belated = self.is_belated;
        self.obstacle = None;
        let is_hidden = is_engine && !self.demands.is_streamed && route.leg != Leg::Prefill;
        let next_token = self.demands.output.start;
        Ok(Booking { route, at: now, delivered_by, is_hidden, next_token })
    }

    pub(super) fn place(&mut self, router: &mut impl Surroundings) -> Option<Output> {
        let full = self.full.take();
        match self.route(router, |it| full.is_none_or(|slot| it.slot != slot && it.can_pin_all)) {
            Ok(booking) => self.attempts.start(booking),
            Err(obstacle) => return self.hold(obstacle, router),
        }
        None
    }

    /// The window may be shut because the router is short of CPU, so those in line must not use it
    /// up in searching. They only make sure that there are still workers to wait for.
    pub(super) fn stay_in_line(&mut self, router: &mut impl Surroundings) -> Option<Output> {
        if !is_in_reach(router) {
            return self.place(router);
        }
        self.ticket.iter().for_each(|ticket| ticket.keep_line_moving(router.now()));
        self.hold(Obstacle::Network, router)
    }

    /// Keeps a request at the door, unless it is to be refused.
    pub(super) fn hold(
        &mut self,
        obstacle: Obstacle,
        router: &mut impl Surroundings,
    ) -> Option<Output> {
        let now = router.now();
        let ticket = self.ticket.as_ref().expect("it has looked for a worker");
        if obstacle != Obstacle::Network {
            ticket.decline(now);
        }
        let is_new = self.head.is_none();
        let may_be_shed = is_new && !self.is_resumed && self.demands.extra_wait.is_zero();
        let has_fallback = self.demands.needs.as_ref().is_some_and(Needs::has_fallback);
        let grace_ends = self.waiting_since.max(self.woke).max(self.relinked) + WORKER_GRACE;
        let pause_s = match obstacle {
            Obstacle::NoWorker if has_fallback => f32::MAX,
            Obstacle::NoWorker if self.may_workers_be_waking(now) => 0.0,
            // This router may be cut off, and the client is better off at another.
            Obstacle::NoWorker if is_new && now >= grace_ends.max(router.bridge_due()) => {
                return Some(Output::Refuse(Refusal::Held(obstacle)));
            }
            Obstacle::NoWorker | Obstacle::Stranded => 0.0,
            Obstacle::Credit => f32::MAX,
            _ if ticket.hold(now) && may_be_shed => {
                return Some(Output::Refuse(Refusal::Shed(obstacle)));
            }
            // The queue shortens as fast as the wait that the request will accept grows.
            Obstacle::Workers { excess_s } if excess_s > 0.0 => excess_s / 2.0,
            Obstacle::Workers { .. } if !is_new => 0.0,
            _ => f32::MAX,
        };
        let mut pause = Duration::from_secs_f32(pause_s.clamp(PAUSE_S[0], PAUSE_S[1]));
        // Any other may be shed, and must ask about that as often wherever it stands.
        if is_new && !self.demands.extra_wait.is_zero() {
            let behind = (BACKLOG_PAUSE * ticket.own_ahead() as u32).min(LONGEST_BACKLOG_PAUSE);
            pause = pause.max(behind.min((self.deadline() - now) / 4));
        }
        self.obstacle = Some(obstacle);
        self.retry_at = now + pause;
        None
    }

    /// Moves the job if another worker is `better`, and says whether it did. If not, the attempt goes
    /// on: it may only be held up, and starting again would add to whatever holds it up.
    pub(super) fn leave(
        &mut self,
        error: AttemptError,
        fate: Fate,
        router: &mut impl Surroundings,
        is_better: impl Fn(&Candidate) -> bool,
    ) -> bool {
        self.try_leaving(error, fate, router, is_better)
            .map_err(|_| self.stay(router.now()))
            .is_ok()
    }

    fn try_leaving(
        &mut self,
        error: AttemptError,
        fate: Fate,
        router: &mut impl Surroundings,
        is_better: impl Fn(&Candidate) -> bool,
    ) -> Result<(), Obstacle> {
        let slot = self.attempts.lead_slot().expect("only the lead is left");
        let failed = self.failed.clone();
        // An engine that takes steps again is better than one that takes none, even if it was left.
        if router.query(|pool, _| pool.endpoints.read(slot, |it| Some(it.load.stalled)))
            == Some(true)
        {
            let is_open = |slot| self.attempts.iter().any(|it| it.slot == slot);
            self.failed.retain(|&it| self.faults.contains(&it) || is_open(it));
        }
        self.failed.push(slot);
        let booking = self.route(router, |it| it.slot != slot && is_better(it));
        let booking = booking.inspect_err(|_| self.failed = failed)?;
        self.forget_unsent_head();
        self.attempts.give_up_lead(error, fate);
        self.attempts.start(booking);
        Ok(())
    }

    fn stay(&mut self, now: Time) {
        self.ticket.iter().for_each(|ticket| ticket.step_aside(now));
        self.retry_at = now + Duration::from_secs_f32(2.0 * PAUSE_S[0]);
    }

    pub(super) fn leave_silent(&mut self, router: &mut impl Surroundings) -> Option<Output> {
        if self.may_have_silenced_lead(router) {
            self.retry_at = router.now() + Duration::from_secs_f32(PAUSE_S[0]);
            self.leave_overdue(router);
            return None;
        }
        let (now, is_starved) = (router.now(), router.query(|pool, _| pool.is_starved()));
        if self.sits_out_silence(router) || is_starved && !self.may_leave_starved(router) {
            self.stay(now);
            return None;
        }
        let lead = self.attempts.lead.as_mut()?;
        let Attempt {
            id, slot, heard, delivered_by, own, token_time, next_token, is_doubted, ..
        } = *lead;
        if now < delivered_by + SILENCE
            && router.query(|_, query| query.leases.is_responsive(slot, now))
        {
            self.retry_at = now + Duration::from_secs_f32(PAUSE_S[0]);
            return None;
        }
        lead.is_doubted = true;
        suspect(slot, router);
        self.displace();
        // A pause cannot be told from a hang, and a worker that is decoding needs no time to go on.
        // But going back in vain adds to an unstreamed answer's one wait, or to a held stream's.
        let can_afford = self.demands.is_streamed && heard - self.waiting_since < SILENCE;
        let is_level = token_time.is_some() && next_token == self.demands.output.start;
        let fate = if is_level && can_afford { Fate::Spare } else { Fate::Ends };
        let rivals = self.attempts.spares().iter().filter(|it| it.is_rival);
        let rivals = Vec::from_iter(rivals.map(|it| it.slot));
        let is_better = |it: &Candidate| {
            !rivals.contains(&it.slot) && (!it.is_suspect || now - heard >= 2 * SILENCE)
        };
        let outcome = self.try_leaving(AttemptError::Silent, fate, router, is_better);
        self.attempts.get_mut(id).into_iter().for_each(|it| it.is_doubted = is_doubted);
        if is_starved && outcome.is_ok() {
            self.pay_for_lead(router);
        }
        let obstacle = outcome.err()?;
        // An engine's unstreamed answer has begun long before it has a head.
        let is_answering = !own.is_zero() && router.query(|pool, _| pool.catalog().is_some());
        if obstacle == Obstacle::NoWorker && self.head.is_none() && !is_answering {
            return self.retry(AttemptError::Silent, router);
        }
        self.stay(now);
        None
    }

    /// While many workers are silent through no fault of theirs, no other is better than its own. But
    /// the client of a router that is cut off is better off at another, unless its answer has begun.
    pub(super) fn sits_out_silence(&self, router: &mut impl Surroundings) -> bool {
        let sight = router.query(|_, query| query.leases.sight(query.now));
        sight.is_shaken()
            && self.deadline() - router.now() > LAST_RESORT
            && (self.head.is_some() || !sight.is_cut_off())
    }

    /// In a starved fleet, moves share the races' budget. But a worker may freeze there too, so a
    /// request that is running out of time always leaves one that misses its probes.
    fn may_leave_starved(&self, router: &mut impl Surroundings) -> bool {
        let left = self.deadline() - router.now();
        router.query(|pool, query| {
            let lives = |it: &Attempt| query.leases.is_responsive(it.slot, query.now);
            pool.may_retry(query.now, left) || left < PRESSING && !self.attempts.iter().any(lives)
        })
    }

    /// A worker whose link moves is not silent, but another may take the request sooner. An answer
    /// that has begun stays where it is.
    pub(super) fn leave_slow_link(&mut self, router: &mut impl Surroundings) {
        if let Some(lead) = self.attempts.lead.as_ref().filter(|_| self.head.is_none())
            && let Some(waited) = router.order_lateness(lead.id, LINK_PATIENCE, self.deadline())
        {
            self.leave_queue(waited, router);
        }
    }

    /// The job's worker has since taken more urgent work, for which it would `wait` this long.
    pub(super) fn leave_queue(&mut self, wait: Duration, router: &mut impl Surroundings) {
        self.leave(AttemptError::Slow, Fate::Ends, router, |it| {
            !it.is_suspect
                && 2.0 * (it.estimate.wait() + it.estimate.copy.seconds) < wait.as_secs_f32()
        });
    }
}

/// Has others avoid a worker at which a job fell silent, if that says anything about the worker.
pub(super) fn suspect(slot: Slot, router: &mut impl Surroundings) {
    router.query(|pool, query| {
        if !query.leases.sight(query.now).is_shaken() {
            pool.suspect(query.now, slot);
        }
    });
}

pub(super) fn is_in_reach(router: &mut impl Surroundings) -> bool {
    router.query(|pool, query| pool.is_in_reach(query.now, query.leases))
}
