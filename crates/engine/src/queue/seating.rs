//! Who has the engine's [seats](super::seats).
//!
//! The engine gets no more requests than it has seats, so the rest wait here, where waiting is a
//! fact.
//!
//! An engine whose seats are not known may be sent too many before it reports a queue. Nothing says
//! which of them wait, so the newest are handed back until all the rest have seats.

use std::time::Duration;

use foldhash::HashSet;

use super::job::QueuedJob;
use super::progress::ARRIVAL;
use super::{Gauges, Queue, SHARED_FOR, Ticket};
use quillpath_core::Time;
use quillpath_core::scheduler::{Answers, SHORT_TOKENS};

/// More than any engine has, and few enough to add up.
const MOST_SEATS: u32 = 1 << 16;
/// Counts move as steps end, so a request is in them once so many readings have shown a step. After
/// the second number, the engine may have spent too long on it for it to be handed back.
const READINGS: [u32; 2] = [3, 6];
/// A prompt's blocks may show so long after it has been answered.
const PUBLISHING: Duration = Duration::from_secs(1);

impl Queue {
    /// Sets how many answers the engine decodes at once, if that is known apart from its gauges.
    pub fn declare_seats(&mut self, seats: Option<u32>) {
        self.seats.declared = seats;
    }

    /// Another process may be the engine now.
    pub fn doubt_seats(&mut self) {
        self.seats.most_running = 0;
    }

    /// Keeps requests in the bridge while it has the free seats itself.
    pub fn hold_until(&mut self, time: Time) {
        self.held_until = time;
    }

    /// Takes over an engine that tenants share, from a bridge whose answers may last so long yet.
    pub fn inherit_shared(&mut self, now: Time, drain: Duration) {
        (self.shared_until, self.handover_until) = (now + SHARED_FOR, now + drain);
    }

    pub fn known_seats(&self) -> Option<u32> {
        self.seats.known()
    }

    /// Notes that a request asks for so many answers, as with `n` or a batch of prompts.
    pub fn set_seats(&mut self, ticket: Ticket, seats: u32) {
        self.jobs.entry(ticket).and_modify(|job| job.seats = seats.clamp(1, MOST_SEATS));
    }

    /// The seats that answers have or wait for in the engine.
    pub(super) fn decoding(&self) -> u32 {
        self.answers.values().map(|answer| answer.seats).sum()
    }

    /// The same for some of the jobs whose turns are in it.
    pub(super) fn beginning(&self, is_counted: impl Fn(&QueuedJob) -> bool) -> u32 {
        let jobs = self.jobs.values().filter(|job| job.turn.is_some() && is_counted(job));
        jobs.map(|job| job.seats).sum()
    }

    /// Tells the jobs for which there is a seat. One is enough for a request of several answers,
    /// since the rest get the next that come free, unless those are kept for briefer answers.
    pub(super) fn seatable(&self, now: Time) -> impl Fn(&QueuedJob) -> bool + Clone + use<> {
        let decoding = self.decoding();
        let taken = decoding + self.beginning(|_| true);
        let scout = self.turns().all(|turn| Some(turn.sent) < self.seats.full_since);
        let has_seat = [self.seats.has_free(now, taken), self.seats.takes_stream(taken, scout)];
        let lasting = decoding + self.beginning(|job| job.answers() != Answers::Brief);
        // Counts that lack the requests just sent understate them, and a seat that is given stays so.
        let inherited = self.seats.inherited;
        let strangers = self.seats.strangers[0].max(self.seats.strangers[1]).max(inherited);
        // A request for more seats than are ever open to it gets an empty engine.
        let keeps_reserve = now < self.shared_until && lasting + inherited > 0;
        let open = [Answers::Brief, Answers::Unknown, Answers::Lasting].map(|answers| {
            let open = self.seats.open_to(now, answers).filter(|_| keeps_reserve);
            open.map_or(u32::MAX, |open| open.saturating_sub(lasting + strangers))
        });
        move |job| {
            has_seat[usize::from(job.form.is_none_or(|it| it.is_streamed))]
                && job.seats <= open[job.answers() as usize]
        }
    }

    /// Whether to take a request back from the engine, which has had more than it can seat.
    pub fn is_in_the_way(&self, now: Time, ticket: Ticket) -> bool {
        if !self.seats.is_full() {
            return false;
        } else if let Some(hidden) = self.answers.get(&ticket).and_then(|it| it.hidden) {
            let earlier = self.answers.values().filter(|it| {
                it.hidden.is_none_or(|it| !it.is_aside && (it.is_seated || it.sent < hidden.sent))
            });
            let is_before =
                |job: &QueuedJob| job.turn.is_some_and(|it| !it.is_aside && it.sent < hidden.sent);
            // A later request ran beside these or passed them. Either way, they leave a seat.
            let followed = earlier
                .clone()
                .filter(|it| it.hidden.is_some_and(|it| it.sent < self.latest_served));
            let shown = 1 + followed.count() as u32;
            let seats = self.seats.known().unwrap_or(shown).max(self.seats.proven());
            let taken = earlier.map(|it| it.seats).sum::<u32>() + self.beginning(is_before);
            return !hidden.is_seated
                && !hidden.is_aside
                && taken + self.seats.strangers() >= seats;
        }
        // A stream can wait there, unless it would get a seat that a quiet tenant should have.
        let job = self.jobs.get(&ticket).filter(|job| job.turn.is_some_and(|it| !it.is_long));
        job.is_some_and(|job| {
            let lasting = self.decoding() + self.beginning(|it| it.answers() != Answers::Brief);
            now < self.shared_until
                && self.seats.open_to(now, job.answers()).is_some_and(|open| lasting >= open)
                && self.jobs.values().any(|it| it.claim() < job.claim())
        })
    }

    /// Finds from a new reading of the gauges whether the engine has a queue.
    pub(super) fn find_queue(&mut self, now: Time, before: Option<Gauges>) {
        let gauges = self.seats.gauges;
        // A full engine decodes. In one that does not, requests wait for a slow step.
        let [before, after] = [before, gauges].map(|it| it?.progress);
        let is_still = after.is_some() && before == after;
        if before < after && before.is_some() {
            self.seats.was_queued = gauges.is_some_and(|it| it.waiting > 0);
        }
        let (answers, turns) = (self.decoding(), self.beginning(|_| true));
        let aside = self.set_aside(now);
        let lacking =
            gauges.map_or(0, |it| it.waiting.saturating_sub(it.deferred.max(aside.0 + aside.1)));
        let is_stuck = self.turns().any(|turn| turn.is_overdue(now) && !turn.is_aside);
        let seems_full = match gauges {
            // A request also waits while the engine computes the prompt before it.
            Some(it) => {
                lacking > turns - aside.0 || is_stuck && it.running <= answers && lacking > 0
            }
            None if self.seats.known().is_some() => false,
            None => is_stuck && self.turns().all(|turn| turn.tokens < SHORT_TOKENS),
        };
        let seemed_full = std::mem::replace(&mut self.seats.seemed_full, seems_full);
        let is_at_limit = |it: Gauges| lacking > 0 && self.seats.limit() == Some(it.running);
        // Counts move only with a step, so those of an idle engine may be of requests that have left.
        let is_stale = is_still && answers + turns == 0;
        let is_full =
            seems_full && seemed_full && !is_still || gauges.is_some_and(is_at_limit) && !is_stale;
        let all = gauges.filter(|_| !is_stale).map_or(0, |it| it.running + lacking);
        self.seats.strangers = [self.seats.strangers[1], all.saturating_sub(answers + turns)];
        self.count_inherited(now);
        let running = match gauges.map_or(answers, |it| it.running) {
            0 if self.seats.was_queued => self.seats.most_running,
            running => running,
        };
        self.seats.observe(now, running, is_full);
        let is_full = self.seats.is_full();
        self.seats.room = (answers + turns).saturating_sub(lacking.max(1));
        let surplus = self.answers.keys().copied().filter(|&it| self.is_in_the_way(now, it));
        let surplus = HashSet::from_iter(surplus);
        for (ticket, answer) in &mut self.answers {
            let Some(hidden) = &mut answer.hidden else { continue };
            hidden.readings += u32::from(!is_still);
            let is_counted = all >= answers + turns && now - hidden.sent > ARRIVAL
                || hidden.readings >= READINGS[0];
            let has_seat =
                if is_full { !surplus.contains(ticket) } else { is_counted && lacking == 0 };
            hidden.is_seated |= has_seat || gauges.is_none() || hidden.readings > READINGS[1];
        }
    }

    /// An inherited seat is free only once the counts leave no room for it beside answers that they
    /// must include.
    fn count_inherited(&mut self, now: Time) {
        let gauges = self.seats.gauges.filter(|_| now < self.handover_until).unwrap_or_default();
        let counted =
            self.answers.values().filter(|it| now - it.began > ARRIVAL).map(|it| it.seats);
        let most = (gauges.running + gauges.waiting).saturating_sub(counted.sum());
        self.seats.inherited = self.seats.inherited.max(self.seats.strangers[1]).min(most);
    }

    /// Finds the requests that wait for something other than a seat, as for their grammars. Returns
    /// the seats of those that have turns, and of unstreamed ones that are past theirs.
    fn set_aside(&mut self, now: Time) -> (u32, u32) {
        let Gauges { running, waiting, mut deferred, .. } = self.seats.gauges.unwrap_or_default();
        let is_idle = running == 0 && !self.seats.was_queued;
        let turns = self.jobs.values_mut().filter_map(|job| job.turn.as_mut());
        for turn in turns.filter(|turn| waiting > 0 && turn.is_overdue(now) && !turn.runs) {
            let is_passed = turn.sent < self.latest_served;
            if is_passed && !turn.is_aside && !turn.is_long {
                self.seats.unlearn();
            }
            turn.is_aside |= is_idle || is_passed || deferred > 0;
            deferred = deferred.saturating_sub(1);
        }
        let mut hidden = 0;
        for answer in self.answers.values_mut() {
            if let Some(it) = &mut answer.hidden {
                let is_passed = running == 0 && it.sent < self.latest_served;
                it.is_aside = waiting > 0 && (it.is_aside || is_idle || is_passed);
                hidden += if it.is_aside { answer.seats } else { 0 };
            }
        }
        (self.beginning(|job| job.turn.is_some_and(|turn| turn.is_aside)), hidden)
    }

    /// When the request was sent that an engine which only scores is working through. That is the
    /// oldest, unless the engine's queue also has other clients' inputs.
    pub(super) fn being_scored(&self) -> Option<Time> {
        let gauges = self.seats.gauges.filter(|it| it.only_scores)?;
        let answers = self.answers.values().filter_map(|it| it.hidden);
        let turns = self.turns().map(|it| (it.sent, it.is_under_way));
        let (sent, has_begun) = turns.chain(answers.map(|it| (it.sent, it.has_run))).min()?;
        (has_begun || gauges.waiting <= self.decoding() + self.beginning(|_| true)).then_some(sent)
    }

    /// Whether a request waits in such an engine behind that one.
    pub fn awaits_scoring(&self, ticket: Ticket) -> bool {
        let sent = match self.jobs.get(&ticket) {
            Some(job) => job.turn.map(|it| it.sent),
            None => self.answers.get(&ticket).and_then(|it| it.hidden).map(|it| it.sent),
        };
        self.seats.gauges.is_some_and(|it| it.waiting > 0)
            && self.being_scored().zip(sent).is_some_and(|(scored, sent)| scored < sent)
    }

    /// Marks the turns that the engine must be computing, by its counts.
    pub(super) fn find_running(&mut self, now: Time) {
        let Some(gauges) = self.seats.gauges else { return };
        let scored = self.being_scored();
        let (mut behind, answers) = (self.beginning(|_| true), self.answers.values());
        let mut jobs = Vec::from_iter(self.jobs.values_mut().filter(|job| job.turn.is_some()));
        jobs.sort_unstable_by_key(|job| job.turn.map(|turn| turn.sent));
        let mut ahead = 0;
        for job in jobs {
            let is_hidden = job.hidden_turn().is_some();
            let Some(turn) = &mut job.turn else { continue };
            behind -= job.seats;
            let later =
                answers.clone().filter(|it| it.hidden.is_some_and(|it| it.sent > turn.sent));
            let earlier = (answers.len() - later.clone().count()) as u32;
            let behind = behind + later.map(|it| it.seats).sum::<u32>();
            let may_wait = if turn.sent < self.latest_served { 0 } else { behind };
            // A stalled engine still counts the requests that have left it.
            turn.has_waited |= gauges.waiting > behind && !self.is_stalled;
            turn.ran = turn.runs;
            let is_scored = scored == Some(turn.sent);
            turn.runs = turn.first_seen.is_some()
                || is_scored
                || !turn.is_aside && gauges.running > earlier && gauges.waiting <= may_wait;
            turn.is_under_way |= (is_scored || turn.runs && gauges.running > earlier + ahead)
                && now - turn.sent > ARRIVAL;
            ahead += u32::from(turn.runs);
            // Counts move as a step ends, and one step is enough for a short prompt.
            if is_hidden && turn.is_under_way && !turn.is_long {
                turn.due = now;
            }
        }
    }

    /// The engine has answered a prompt of the bridge's own, which needed a seat like any other.
    pub fn served_own(&mut self, now: Time, sent: Time, tokens: usize) {
        self.latest_served = self.latest_served.max(sent);
        if tokens > 1 {
            self.own_blocks_until = now + PUBLISHING;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::{at, entry};
    use super::*;

    /// An unstreamed answer runs throughout, at an engine whose seats are unknown. A stream begins
    /// beside it, and is put back at this time.
    fn is_kept_beside_stream_put_back_at(put_back: u64) -> bool {
        let mut queue = Queue::default();
        queue.observe(at(0), Some(Gauges { progress: Some(0), ..Gauges::default() }));
        let [whole, stream] = [(0, false), (100, true)].map(|(millis, is_streamed)| {
            let ticket = queue.admit(at(millis), entry("acme", 300)).unwrap();
            queue.ready(ticket, false, is_streamed);
            queue.next_turn(at(millis), |_| false).unwrap().0
        });
        queue.began(at(200), stream);
        (400..12_000).step_by(400).all(|millis| {
            let (waiting, progress) = (u32::from(millis >= put_back), Some(millis));
            let gauges = Gauges { running: 2 - waiting, waiting, progress, ..Gauges::default() };
            queue.observe(at(millis), Some(gauges));
            queue.next_turn(at(millis), |_| false);
            !queue.is_in_the_way(at(millis), whole)
        })
    }

    /// The bridge before this one still fills so many of two seats.
    fn does_heir_send_stream(running: u32) -> bool {
        let mut queue = Queue::default();
        queue.declare_seats(Some(2));
        for millis in [0, 400, 800] {
            let gauges = Gauges { running, progress: Some(millis), ..Gauges::default() };
            queue.observe(at(millis), Some(gauges));
        }
        let ticket = queue.admit(at(900), entry("acme", 300)).unwrap();
        queue.ready(ticket, false, true);
        queue.next_turn(at(900), |_| false).is_some()
    }

    #[test]
    #[should_panic(expected = "takeover_exceeds_seats")]
    fn an_heir_leaves_the_seats_that_a_draining_bridge_still_fills() {
        assert!(does_heir_send_stream(1));
        assert!(!does_heir_send_stream(2), "takeover_exceeds_seats");
    }

    /// A request comes just after a step, and waits. Then one of it and a later request runs.
    fn is_later_one_kept(is_probe_served: bool) -> bool {
        let mut queue = Queue::default();
        let read = |queue: &mut Queue, millis, running, waiting, steps| {
            queue.next_turn(at(millis), |_| false);
            let gauges = Gauges { running, waiting, progress: Some(steps), ..Gauges::default() };
            queue.observe(at(millis), Some(gauges));
        };
        let send = |queue: &mut Queue, millis| {
            let ticket = queue.admit(at(millis), entry("acme", 300)).unwrap();
            queue.ready(ticket, false, false);
            queue.next_turn(at(millis), |_| false).unwrap().0
        };
        read(&mut queue, 0, 0, 0, 0);
        send(&mut queue, 100);
        read(&mut queue, 400, 0, 1, 1);
        read(&mut queue, 800, 0, 1, 1);
        if is_probe_served {
            queue.served_own(at(860), at(850), 1);
        }
        let later = send(&mut queue, 900);
        read(&mut queue, 1200, 1, 1, 16);
        !queue.is_in_the_way(at(1200), later)
    }

    #[test]
    fn a_request_that_a_probe_has_followed_takes_no_later_answers_seat() {
        assert!(is_later_one_kept(true));
        assert!(!is_later_one_kept(false), "the first may have begun in the only seat");
    }

    #[test]
    fn an_answer_is_kept_if_a_stream_is_put_back_after_both_were_counted() {
        assert!(is_kept_beside_stream_put_back_at(500));
    }

    #[test]
    #[should_panic(expected = "early_preemption_refuses_running_answer")]
    fn an_answer_is_kept_if_a_stream_is_put_back_before_either_was_counted() {
        assert!(is_kept_beside_stream_put_back_at(300), "early_preemption_refuses_running_answer");
    }
}
