//! What an engine's counts of running and waiting requests prove about each of them.
//!
//! A request *waits* only if more are waiting than all its *rivals* could account for. Its rivals
//! are the requests, the bridge's or another client's, that may be waiting in its stead:
//!
//! - None that is known to have had a seat is a rival, unless it came later and is not seen to run.
//!   An engine that is short of memory puts its newest requests back in the queue.
//! - Once the engine has served anything that was sent after it, every other one is.
//! - Until then it is taken to be in line, and earlier ones are ahead of it unless they have been
//!   seen to hang back. A probe is sent behind it, so an engine that lets others pass soon shows that.
//!
//! Whatever does not wait by this rule may be running, and is treated as if it were.

use std::time::Duration;

use super::{Gauges, Queue};
use quillpath_core::PROMISED_WAIT;
use quillpath_core::Time;

/// A request may take so long to show in the gauges.
pub const ARRIVAL: Duration = Duration::from_millis(300);
/// The most tokens that a step is taken to give one answer, as with speculative decoding.
const STEP_TOKENS: u64 = 4;
/// A stream that is silent for longer may have been put back.
const TOKEN_GAP: Duration = Duration::from_millis(100);
/// An older reading proves nothing.
const READING_LIFE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Place {
    #[default]
    Unsure,
    Waiting,
    /// It has a seat if the engine keeps to the order.
    Ahead,
    /// This is final.
    Seated,
}

/// What the gauges have shown of a request that has had no token.
#[derive(Clone, Copy, Default)]
pub struct Sighting {
    place: Place,
    /// The reading before the last gave it the same place.
    is_confirmed: bool,
    /// The count of waiting requests included it in whatever order the engine takes them.
    waits_in_any_order: bool,
    pub read: Time,
    /// The counts are known to include it.
    is_counted: bool,
    /// It was slow to show in the counts, so whatever was sent before this time may be ahead of it.
    joined: Option<Time>,
    /// Since when they may have included it, and have not shown it to wait.
    pub present_since: Option<Time>,
    pub has_waited: bool,
    /// It has waited while a later one was served.
    hangs_back: bool,
    /// Other clients have come or gone since it was sent, so any of theirs may be behind it.
    has_seen_strangers: bool,
}

impl Sighting {
    /// The two counts are not read at the same instant as the bridge's own, so this takes two readings.
    pub fn waits(&self, now: Time) -> bool {
        self.place == Place::Waiting && self.is_confirmed && now - self.read < READING_LIFE
    }

    pub fn is_seated(&self) -> bool {
        self.place == Place::Seated
    }

    pub fn seat(&mut self) {
        self.place = Place::Seated;
    }

    /// Whether it has waited for something other than a seat, and may be doing so still.
    pub fn is_passed(&self) -> bool {
        (self.hangs_back || self.joined.is_some()) && self.has_waited && !self.is_seated()
    }

    pub fn is_ahead(&self) -> bool {
        matches!(self.place, Place::Ahead | Place::Seated)
    }

    /// Whether there is good reason to think that it runs, and not just none to think otherwise.
    pub fn runs(&self) -> bool {
        self.is_seated() || self.place == Place::Ahead && self.is_confirmed && self.is_counted
    }
}

/// What is carried from one reading to the next.
#[derive(Default)]
pub struct Census {
    /// By how much the counts exceed the bridge's own requests. Other clients raise it. It is
    /// negative while the bridge is still relaying answers that the engine has finished.
    surplus: Option<i64>,
    /// When requests were withdrawn that the counts may still include, and their seats.
    withdrawn: Vec<(Time, u32)>,
    /// So much of the surplus may have been theirs.
    lingering: u32,
    /// Times after which the engine is known to have ended two steps, and one.
    stepped_after: [Time; 2],
    pub has_freed_seats: bool,
}

/// A request in the engine that has shown no token.
struct Unseen<'a> {
    sent: Time,
    seats: u32,
    is_hidden: bool,
    sighting: &'a mut Sighting,
}

impl Unseen<'_> {
    /// The most of the count of waiting requests that it can account for.
    fn claim(&self) -> u32 {
        if self.sighting.is_seated() { 0 } else { self.seats }
    }
}

impl Census {
    pub fn withdraw(&mut self, now: Time, seats: u32) {
        self.withdrawn.push((now, seats));
    }

    /// Notes the fewest steps that explain what has changed since the reading at `then`.
    fn note_steps(&mut self, then: Time, before: Gauges, after: Gauges) {
        let tokens = after.progress.unwrap_or(0).saturating_sub(before.progress.unwrap_or(0));
        let answers = u64::from(before.running.max(after.running).max(1));
        let shown = |it: Gauges| {
            (it.running, it.waiting.saturating_add(it.excused), it.memory_share, it.progress)
        };
        if tokens > STEP_TOKENS * answers {
            self.stepped_after = [then; 2];
        } else if shown(before) != shown(after) {
            self.stepped_after = [self.stepped_after[1], then];
        }
    }

    /// Whether the counts should include what was `sent` then. Engines count as a step ends, and
    /// may leave out whatever came during it.
    fn should_show(&self, sent: Time) -> bool {
        sent + ARRIVAL <= self.stepped_after[0]
    }

    /// Finds which requests a `total` includes, beside the streams that have begun and their seats.
    /// It may include so many `probes` too, and lack so many requests that were `mistaken` for
    /// probes. Returns whether it may include the rest.
    fn count(
        &mut self,
        now: Time,
        total: u32,
        streams: (u32, u32),
        (probes, mistaken): (i64, i64),
        line: &mut [Unseen],
    ) -> bool {
        let unexplained = |line: &[Unseen]| {
            let counted = line.iter().filter(|it| it.sighting.is_counted).map(|it| it.seats);
            i64::from(total) - i64::from(streams.1 + counted.sum::<u32>())
        };
        let is_due = |it: &Unseen| now - it.sent >= ARRIVAL;
        let rise = unexplained(line) - self.surplus.unwrap_or(0);
        let missing = line.iter().filter(|it| !it.sighting.is_counted).count() as i64;
        // One may have come just as something else left, so a total that has room for all will do.
        let room = i64::from(total) - i64::from(streams.0) - line.len() as i64;
        for it in line.iter_mut() {
            if !it.sighting.is_counted {
                it.sighting.joined = it.sighting.joined.and(Some(now));
            }
            it.sighting.is_counted |= rise >= missing + probes || room >= probes && is_due(it);
        }
        let lingering = i64::from(self.lingering.min(self.strangers()));
        let is_all_counted = line.iter().all(|it| it.sighting.is_counted);
        let shown = self.stepped_after[0];
        self.withdrawn.retain(|it| it.0 + ARRIVAL > shown && now - it.0 < PROMISED_WAIT);
        if is_all_counted {
            self.lingering = self.withdrawn.iter().fold(0, |sum, it| it.1.saturating_add(sum));
        }
        let surplus = match is_all_counted {
            true => unexplained(line),
            false => unexplained(line).min(self.surplus.unwrap_or(0)),
        };
        if self.surplus.replace(surplus).is_some_and(|before| before.max(0) != surplus.max(0)) {
            line.iter_mut().for_each(|it| it.sighting.has_seen_strangers = true);
        }
        // Some of those that are due are missing, and nothing says which.
        let is_late = |it: &Unseen| !it.sighting.is_counted && self.should_show(it.sent);
        if rise + mistaken + lingering < line.iter().filter(|it| is_late(it)).count() as i64 {
            line.iter_mut().filter(|it| is_late(it)).for_each(|it| it.sighting.joined = Some(now));
        }
        rise > 0 || room + missing > 0
    }

    pub fn strangers(&self) -> u32 {
        self.surplus.unwrap_or(0).max(0) as u32
    }
}

impl Queue {
    /// Sets a new reading of the gauges against the requests in the engine.
    pub(super) fn find_places(&mut self, now: Time, before: Option<Gauges>) {
        let Some(gauges) = self.seats.gauges else {
            self.census = Census::default();
            return;
        };
        self.census.note_steps(self.observed, before.unwrap_or(gauges), gauges);
        let shown = self.probes.times().filter(|&sent| self.census.should_show(sent)).count();
        let mistaken = gauges.excused.saturating_sub(shown as u32);
        // With none waiting, a request is seated for good once it is counted.
        let probes = self.probes.may_count(now).saturating_sub(gauges.excused);
        let probes = if gauges.waiting == 0 { probes } else { 0 };
        let most_waiting = gauges.waiting.saturating_add(gauges.excused);
        let (mut line, mut streams, mut unseated) = (Vec::new(), (0, 0), 0);
        // When each request that may have lost seats was sent, and how many.
        let mut put_back = Vec::new();
        for job in self.jobs.values_mut() {
            let (seats, is_hidden) = (job.seats, job.hidden_turn().is_some());
            let Some(turn) = &mut job.turn else { continue };
            let (sent, sighting) = (turn.sent, &mut turn.sighting);
            line.push(Unseen { sent, seats, is_hidden, sighting });
        }
        for answer in self.answers.values_mut() {
            let seats = answer.seats;
            if let Some(hidden) = &mut answer.hidden {
                let (sent, sighting) = (hidden.sent, &mut hidden.sighting);
                line.push(Unseen { sent, seats, is_hidden: true, sighting });
            } else {
                answer.unseated = answer.unseated.min(most_waiting);
                let flowing = u32::from(now - answer.heard <= TOKEN_GAP);
                put_back.push((answer.sent, (seats - answer.unseated).saturating_sub(flowing)));
                (streams, unseated) =
                    ((streams.0 + 1, streams.1 + seats), unseated + answer.unseated);
            }
        }
        line.sort_unstable_by_key(|it| it.sent);
        let total = gauges.running.saturating_add(gauges.waiting);
        let may_be_counted =
            self.census.count(now, total, streams, (probes.into(), mistaken.into()), &mut line);

        // Those that were passed are still the ones that wait, if the engine has only taken more.
        let (served, strangers) = (self.latest_served, self.census.strangers());
        let was_passed = |it: &Unseen| it.sighting.waits_in_any_order && it.sent < served;
        let passed: u32 = line.iter().filter(|it| was_passed(it)).map(|it| it.seats).sum();
        let has_only_grown = !std::mem::take(&mut self.census.has_freed_seats)
            && before.is_some_and(|it| gauges.running > it.running)
            && (strangers, gauges.waiting, most_waiting) == (0, passed, passed);
        for it in line.iter_mut().filter(|it| it.sighting.is_counted) {
            if most_waiting == 0 || has_only_grown && !was_passed(it) {
                it.sighting.seat();
            }
        }

        let all: u32 = line.iter().map(Unseen::claim).sum();
        let lack =
            |it: &Unseen| if it.sighting.is_counted || may_be_counted { 0 } else { it.claim() };
        let absent: u32 = line.iter().map(lack).sum();
        let mut absent_later = absent;
        let (mut later, mut hanging_back) = (all, 0);
        let mut latecomers = Vec::new();
        let mut seated_later = line.iter().map(|it| it.seats).sum::<u32>() - all;
        put_back.sort_unstable();
        let mut streams_later: u32 = put_back.iter().map(|it| it.1).sum();
        let mut put_back = put_back.into_iter().peekable();
        for it in &mut line {
            let (claim, is_in_line, last) = (it.claim(), it.sent >= served, *it.sighting);
            (later, seated_later) = (later - claim, seated_later - (it.seats - claim));
            while let Some((_, seats)) = put_back.next_if(|stream| stream.0 < it.sent) {
                streams_later -= seats;
            }
            // An unstreamed one that got its seat while this one waited has simply passed it.
            let lost = streams_later
                + if last.place == Place::Waiting || last.is_passed() { 0 } else { seated_later };
            absent_later -= lack(it);
            let (all, later) =
                if last.is_counted { (all - absent, later - absent_later) } else { (all, later) };
            let behind = later + if last.has_seen_strangers { strangers } else { 0 };
            latecomers.retain(|&(joined, _)| joined > it.sent);
            let late: u32 = latecomers.iter().map(|it| it.1).sum();
            let rivals =
                if is_in_line { behind + hanging_back + late } else { all - claim + strangers };
            let place = match last.place {
                Place::Seated => Place::Seated,
                _ if gauges.waiting >= unseated + rivals + lost + claim => Place::Waiting,
                _ if is_in_line && gauges.waiting <= behind => Place::Ahead,
                _ => Place::Unsure,
            };
            let waits = place == Place::Waiting;
            let is_present = !waits && (last.is_counted || may_be_counted);
            *it.sighting = Sighting {
                place,
                is_confirmed: place == last.place,
                waits_in_any_order: waits && gauges.waiting >= unseated + all + lost + strangers,
                read: now,
                present_since: last.present_since.or(Some(now)).filter(|_| is_present),
                has_waited: last.has_waited || waits,
                hangs_back: last.hangs_back || waits && !is_in_line,
                ..last
            };
            // A stream that had its seat would show a token.
            if it.sighting.hangs_back || !it.is_hidden {
                hanging_back += claim;
            } else {
                latecomers.extend(last.joined.map(|joined| (joined, claim)));
            }
        }
    }
}
