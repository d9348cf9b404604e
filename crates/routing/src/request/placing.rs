//! Finding a request a worker: at first, after a failure, and when its own is silent or busy.

use std::time::Duration;

use super::{
    Action, Attempt, AttemptError, Demands, MAX_FAULTS, Refusal, Request, SILENCE, Step,
    Surroundings,
};
use crate::admission::Overload;
use crate::{Candidate, Obstacle, Route, Search};
use quillpath_core::names::Needs;
use quillpath_core::scheduler::{Priority, Standing};

/// So many hand-backs are tried again at once, and only for the wait that was predicted.
const CHOOSY_REFUSALS: u32 = 2;
/// How long a new request waits for a worker to appear. It covers a router that wakes from a
/// pause to find every lease expired.
const WORKER_GRACE: Duration = Duration::from_secs(1);
/// The pause before looking for a worker again. An accepted answer takes the shortest, or new
/// requests would reach a returning worker before it.
const PAUSE_S: [f32; 2] = [0.05, 0.25];

impl Request {
    /// What it next looks for may be changed at any time.
    pub fn needs_mut(&mut self) -> Option<&mut Needs> {
        self.demands.needs.as_mut()
    }

    /// Ends the attempt, and makes another if there is hope.
    pub(super) fn retry(&mut self, error: AttemptError, router: &mut impl Surroundings) -> Step {
        let Some(Attempt { slot, .. }) = self.attempt.take() else {
            let refusal = self.obstacle.map_or(Refusal::Late, Refusal::Held);
            return Step { ended: None, action: Action::Refuse(refusal) };
        };
        self.refusals += u32::from(error == AttemptError::Refused);
        match error {
            AttemptError::Refused => {
                self.full = Some(slot).filter(|_| self.refusals > CHOOSY_REFUSALS)
            }
            // A client could otherwise go ahead of every tenant by not reading.
            AttemptError::Unread => {
                self.demands.share.priority = Priority::Batch;
                self.set_stranded(false);
            }
            _ => {
                self.failed.push(slot);
                self.displace();
            }
        }
        let is_engine = router.query(|pool, _| pool.catalog().is_some());
        self.faults.extend((is_engine && error == AttemptError::Failed).then_some(slot));
        let action = if router.now() >= self.deadline() {
            Action::Refuse(Refusal::Late)
        } else if self.is_bound_to_engine() {
            Action::Refuse(Refusal::Broken)
        } else if self.faults.len() >= MAX_FAULTS {
            Action::Refuse(Refusal::Harmful)
        } else {
            self.head.take_if(|head| head.relay.is_some());
            // Each try is an order on the network, so only the first few follow one another at once.
            match self.full.is_some() || self.failed.len() > CHOOSY_REFUSALS as usize {
                true => self.hold(Obstacle::Workers { excess_s: 0.0 }, 0, router),
                false => self.place(router),
            }
        };
        Step { ended: Some(error), action }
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

    pub(super) fn route(
        &mut self,
        router: &mut impl Surroundings,
        is_wanted: impl Fn(&Candidate) -> bool,
    ) -> Result<Route, (Obstacle, u32)> {
        let (now, Demands { rank, share, needs, .. }) = (router.now(), &self.demands);
        let search = Search {
            rank: *rank,
            standing: Standing {
                priority: share.priority,
                is_belated: self.is_belated,
                ..Standing::default()
            },
            waited: now - self.waiting_since,
            left: self.deadline() - now,
            is_choosy: self.refusals < CHOOSY_REFUSALS,
            is_blamed: false,
            is_first: self.ticket.is_none(),
            is_placed: self.attempt.is_some(),
            lender: self.attempt.filter(|it| !it.is_doubted).map(|it| it.slot),
            is_waking: self.failed.is_empty() && now < self.woke + WORKER_GRACE / 2,
            failed: &self.failed,
            needs: needs.as_ref(),
        };
        let route = router.query(|pool, query| {
            let enter = || pool.door.enter(now, query.tenant.tag(), share.weight);
            let route =
                pool.route(query, search, self.ticket.get_or_insert_with(enter), is_wanted)?;
            // An engine is sent all of it.
            let from = pool.catalog().map_or(route.compute_from as usize, |_| 0);
            Ok((query.delivered_by(route.slot, from), pool.catalog().is_some(), route))
        });
        // While links keep going down, a worker that looks reachable may not be.
        if self.head.is_some()
            && (matches!(route, Err((Obstacle::NoWorker, _))) || !is_in_reach(router))
        {
            self.set_stranded(true);
        }
        let (delivered_by, is_engine, route) = route?;
        let (slot, own, is_sheddable) = (route.slot, Duration::ZERO, !self.is_blamed(now));
        self.attempt = Some(Attempt {
            slot,
            heard: now,
            owed_from: None,
            is_sheddable,
            is_doubted: false,
            own,
            is_hidden: is_engine && !self.demands.is_streamed,
            seen_running: None,
            token_time: None,
            decoded: Duration::ZERO,
            delivered_by,
        });
        self.obstacle = None;
        Ok(route)
    }

    pub(super) fn place(&mut self, router: &mut impl Surroundings) -> Action {
        let full = self.full.take();
        match self.route(router, |it| full.is_none_or(|slot| it.slot != slot && it.can_pin_all)) {
            Ok(route) => Action::Start(route),
            Err((obstacle, tokens)) => self.hold(obstacle, tokens, router),
        }
    }

    /// The window may be shut because the router is short of CPU, so those in line must not use it
    /// up in searching. They only make sure that there are still workers to wait for.
    pub(super) fn stay_in_line(&mut self, router: &mut impl Surroundings) -> Action {
        if !is_in_reach(router) {
            return self.place(router);
        }
        self.ticket.iter().for_each(|ticket| ticket.keep_line_moving(router.now()));
        self.hold(Obstacle::Network, 0, router)
    }

    /// Keeps a request that lacks so many tokens at the door, unless it is to be refused.
    pub(super) fn hold(
        &mut self,
        obstacle: Obstacle,
        tokens: u32,
        router: &mut impl Surroundings,
    ) -> Action {
        let now = router.now();
        let ticket = self.ticket.as_ref().expect("it has looked for a worker");
        if obstacle != Obstacle::Network {
            ticket.step_aside(now);
        }
        let is_new = self.head.is_none();
        let has_fallback = self.demands.needs.as_ref().is_some_and(Needs::has_fallback);
        let pause_s = match obstacle {
            Obstacle::NoWorker if has_fallback => f32::MAX,
            // This router may be cut off, and the client is better off at another.
            Obstacle::NoWorker
                if is_new && now >= self.waiting_since.max(self.woke) + WORKER_GRACE =>
            {
                return Action::Refuse(Refusal::Held(obstacle));
            }
            Obstacle::NoWorker | Obstacle::Stranded => 0.0,
            _ if ticket.hold(now, tokens) >= Overload::PATIENCE
                && self.is_blamed(now)
                && ticket.is_in_touch(now) =>
            {
                return Action::Refuse(Refusal::Shed(obstacle));
            }
            // The queue shortens as fast as the wait that the request will accept grows.
            Obstacle::Workers { excess_s } if excess_s > 0.0 => excess_s / 2.0,
            Obstacle::Workers { .. } if !is_new => 0.0,
            _ => f32::MAX,
        };
        self.obstacle = Some(obstacle);
        self.retry_at = now + Duration::from_secs_f32(pause_s.clamp(PAUSE_S[0], PAUSE_S[1]));
        Action::Wait
    }

    /// Moves the job if another worker is `better`. If none is, the attempt goes on: it may only be
    /// held up, and starting again would add to whatever holds it up.
    pub(super) fn leave(
        &mut self,
        error: AttemptError,
        router: &mut impl Surroundings,
        is_better: impl Fn(&Candidate) -> bool,
    ) -> Step {
        let slot = self.attempt.as_ref().map(|attempt| attempt.slot);
        self.failed.extend(slot);
        match self.route(router, |it| Some(it.slot) != slot && is_better(it)) {
            Ok(route) => {
                self.head.take_if(|head| head.relay.is_some());
                if let Some(slot) = slot {
                    self.trail.add(router.now(), slot, router.query(|pool, _| pool.shortage(slot)));
                }
                Step { ended: Some(error), action: Action::Start(route) }
            }
            Err((obstacle, _)) => {
                self.failed.pop();
                // An engine's unstreamed answer has begun long before it has a head.
                let is_answering = self.attempt.is_some_and(|it| !it.own.is_zero())
                    && router.query(|pool, _| pool.catalog().is_some());
                let is_new = self.head.is_none() && !is_answering;
                if obstacle == Obstacle::NoWorker && error == AttemptError::Silent && is_new {
                    return self.retry(error, router);
                }
                self.ticket.iter().for_each(|ticket| ticket.step_aside(router.now()));
                self.retry_at = router.now() + Duration::from_secs_f32(2.0 * PAUSE_S[0]);
                Step { ended: None, action: Action::Wait }
            }
        }
    }

    pub(super) fn leave_silent(&mut self, router: &mut impl Surroundings) -> Step {
        let now = router.now();
        let attempt = self.attempt.expect("only an attempt falls silent");
        let Attempt { slot, heard, delivered_by, .. } = attempt;
        if now < delivered_by + SILENCE
            && router.query(|_, query| query.leases.is_responsive(slot, now))
        {
            self.retry_at = now + Duration::from_secs_f32(PAUSE_S[0]);
            return Step { ended: None, action: Action::Wait };
        }
        router.query(|pool, _| pool.suspect(now, slot));
        self.displace();
        self.attempt = Some(Attempt { is_doubted: true, ..attempt });
        let is_better = |it: &Candidate| !it.is_suspect || now - heard >= 2 * SILENCE;
        let step = self.leave(AttemptError::Silent, router, is_better);
        // A pause cannot be told from a hang, and a worker that is decoding needs no time to go on.
        // But going back in vain adds to an unstreamed answer's one wait, or to a held stream's.
        let can_afford = self.demands.is_streamed && heard - self.waiting_since < SILENCE;
        let may_resume = attempt.token_time.is_some() && can_afford;
        match step.ended {
            Some(_) => self.spares.extend(may_resume.then_some(attempt)),
            None => self.attempt = Some(attempt),
        }
        step
    }

    /// The job's worker has since taken more urgent work, for which it would `wait` this long.
    pub(super) fn leave_queue(&mut self, wait: Duration, router: &mut impl Surroundings) -> Step {
        if self.attempt.is_none() {
            return Step { ended: None, action: Action::Wait };
        }
        self.leave(AttemptError::Slow, router, |it| {
            !it.is_suspect
                && 2.0 * (it.estimate.wait() + it.estimate.copy.seconds) < wait.as_secs_f32()
        })
    }
}

pub(super) fn is_in_reach(router: &mut impl Surroundings) -> bool {
    router.query(|pool, query| pool.is_in_reach(query.now, query.leases))
}
