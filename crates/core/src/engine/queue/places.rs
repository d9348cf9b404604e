//! Which of its requests an engine runs, and which it keeps waiting. Its gauges say only how many.
//!
//! Engines mostly take requests in order, so those that wait are taken to be the latest. But one that
//! waits for an adapter or a grammar is passed. Where that leaves a doubt, no answer is failed for it
//! and no prompt earns time by it.

use std::time::Duration;

use super::job::{Place, Sighting};
use super::{Gauges, Queue, Ticket};
use crate::Time;

/// An unstreamed answer that the engine has not counted as waiting for so long has its seat. Those
/// who wait later may be its other clients.
const SEATED: Duration = Duration::from_secs(2);

/// A request in the engine that has shown no token.
struct Unseen {
    sent: Time,
    ticket: Ticket,
    seats: u32,
    is_hidden: bool,
    /// It may be waiting although later requests are not.
    may_be_passed: bool,
    sighting: Sighting,
}

impl Queue {
    /// Sets a new reading of the gauges against the requests in the engine.
    pub(super) fn find_places(&mut self, now: Time, before: Option<Gauges>) {
        let has_freed_seats = std::mem::take(&mut self.has_freed_seats);
        let Some(gauges) = self.seats.gauges else { return };
        let has_decoded = before.is_some_and(|it| gauges.progress > it.progress);
        let may_have_decoded = has_decoded || gauges.progress.is_none();
        // A seat that is freed goes to the oldest. Any other may have gone to a newcomer.
        let has_room = gauges.max_running.is_none_or(|most| gauges.running < most);
        let has_grown =
            has_room && !has_freed_seats && before.is_some_and(|it| gauges.running > it.running);
        let unseen = self.unseen(now, has_grown, may_have_decoded);
        let in_order = reached(gauges.waiting, unseen.iter().rev());
        let (passed, others): (Vec<_>, Vec<_>) =
            unseen.iter().rev().partition(|it| it.may_be_passed);
        let out_of_order = reached(gauges.waiting, passed.into_iter().chain(others));
        let in_engine = self.decoding() + self.beginning(|_| true);
        let is_all_counted = gauges.running.saturating_add(gauges.waiting) >= in_engine;
        let hides_order = may_have_decoded && unseen.iter().any(|it| it.is_hidden);
        let hidden = self.answers.values().filter_map(|answer| answer.hidden);
        let last_hidden = hidden.map(|it| it.sent).max().unwrap_or_default();
        for it in &unseen {
            let is_passed = out_of_order.contains(&it.ticket);
            let place = match (in_order.contains(&it.ticket), is_passed) {
                // The other may seem to have its seat by now, but the doubt remains.
                (_, true)
                    if it.sighting.place == Place::Passed
                        && it.is_hidden
                        && it.sent < last_hidden =>
                {
                    Place::Passed
                }
                (true, true) => Place::Waiting,
                (false, true) if it.is_hidden || hides_order || it.sent < self.latest_served => {
                    Place::Passed
                }
                (true, false) if !it.is_hidden => Place::Waiting,
                _ => Place::Taken,
            };
            let runs = place == Place::Taken && is_all_counted;
            let running_since = it.sighting.running_since.or(Some(now)).filter(|_| runs);
            let sighting = Sighting { place, running_since, read: now };
            if let Some(turn) = self.jobs.get_mut(&it.ticket).and_then(|job| job.turn.as_mut()) {
                turn.sighting = sighting;
            } else if let Some(answer) = self.answers.get_mut(&it.ticket)
                && let Some(hidden) = &mut answer.hidden
            {
                let was_due = it.sighting.read >= answer.began;
                hidden.has_begun |= has_decoded && was_due && sighting.runs();
                hidden.sighting = sighting;
                if place == Place::Waiting {
                    (hidden.since, hidden.served, hidden.has_begun) = (now, Duration::ZERO, false);
                }
            }
        }
        // One that has its seat may yet be in its prompt.
        let hidden = self.answers.values_mut().filter_map(|answer| answer.hidden.as_mut());
        for hidden in hidden.filter(|it| it.sighting.read < now && is_all_counted) {
            hidden.has_begun |= has_decoded && hidden.sighting.running_since.is_some();
            hidden.sighting.running_since.get_or_insert(now);
        }
    }

    /// In the order in which they were sent.
    fn unseen(&self, now: Time, has_grown: bool, may_have_decoded: bool) -> Vec<Unseen> {
        let was_passed = |it: Sighting| match it.place {
            Place::Passed => true,
            Place::Waiting => has_grown,
            Place::Unknown | Place::Taken => false,
        };
        let turns = self.jobs.iter().filter_map(|(&ticket, job)| {
            let (turn, is_hidden) = (job.turn?, job.hidden_turn().is_some());
            // A stream that ran would show a token.
            let is_silent = !is_hidden && may_have_decoded && turn.is_overdue(now);
            let may_be_passed = is_silent || was_passed(turn.sighting);
            let (sent, seats, sighting) = (turn.sent, job.seats, turn.sighting);
            Some(Unseen { sent, ticket, seats, is_hidden, may_be_passed, sighting })
        });
        let answers = self.answers.iter().filter_map(|(&ticket, answer)| {
            let hidden = answer.hidden?;
            let (sent, seats, sighting) = (hidden.sent, answer.seats, hidden.sighting);
            let may_be_passed = was_passed(sighting);
            (hidden.served < SEATED || sighting.place == Place::Passed).then_some(Unseen {
                sent,
                ticket,
                seats,
                is_hidden: true,
                may_be_passed,

                sighting,
            })
        });
        let mut unseen = Vec::from_iter(turns.chain(answers));
        unseen.sort_unstable_by_key(|it| (it.sent, it.ticket));
        unseen
    }
}

/// The first of these requests, as far as a count of seats reaches.
fn reached<'a>(mut count: u32, requests: impl Iterator<Item = &'a Unseen>) -> Vec<Ticket> {
    let is_reached = |it: &&Unseen| count.checked_sub(it.seats).inspect(|&n| count = n).is_some();
    requests.take_while(is_reached).map(|it| it.ticket).collect()
}
