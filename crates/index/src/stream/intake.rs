//! The streams that one thread applies: what to apply, what to repair first, and what to give up.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use super::subscriber::Subscriber;
use super::{Leases, Progress};
use crate::Index;
use quillpath_core::Time;
use quillpath_core::wire::Slot;
use quillpath_core::wire::{Incarnation, Repair, Report, ReportBody};

/// Repairs under way at once. Live events queue behind them, so they are few.
const MAX_REPAIRS: usize = 32;
/// A node that sends none of its repair for this long gives up its turn, though it may still finish.
/// One that is only slow keeps it, or a slow network would be given every snapshot at once.
const TURN: Duration = Duration::from_millis(500);
/// Repairs begin only while reports wait less than this to be applied.
const SPARE_LAG: Duration = Duration::from_millis(25);
/// A batch that has waited this long shows that the router cannot follow every stream. Giving up
/// that batch's stream keeps the others' leases alive, where a longer queue would end them all.
const SHEDDING_LAG: Duration = Duration::from_secs(1);
/// Streams are given up at a pace that would take this long for all. A passing stall makes every
/// batch late, and must not cost every stream a snapshot.
const SHEDDING_SPAN: Duration = Duration::from_secs(4);

struct Stream {
    subscriber: Subscriber,
    /// It is in the queue for repairs.
    queued: bool,
}

/// Applies reports to the index, and keeps the credit in [`Leases`] true to it.
///
/// Pass each report to [`receive`](Self::receive), and send what [`repairs`](Self::repairs) returns
/// after every few reports and whenever none waits.
pub struct Intake {
    index: Arc<Index>,
    leases: Arc<Leases>,
    streams: Vec<Option<Stream>>,
    needy: VecDeque<Slot>,
    turns: Vec<(Slot, Time)>,
    count: u32,
    next_shedding: Time,
    departed: Progress,
}

impl Intake {
    pub fn new(index: Arc<Index>, leases: Arc<Leases>) -> Self {
        Self {
            index,
            leases,
            streams: Vec::new(),
            needy: VecDeque::new(),
            turns: Vec::new(),
            count: 0,
            next_shedding: Time::ZERO,
            departed: Progress::default(),
        }
    }

    /// Goes on with the node's stream if the slot still has that. A new one begins with a snapshot.
    pub fn join(&mut self, slot: Slot, incarnation: Incarnation) {
        let position = slot.0 as usize;
        self.streams.resize_with(self.streams.len().max(position + 1), || None);
        let old = self.streams[position].take_if(|it| it.subscriber.incarnation() == incarnation);
        let subscriber = old.map(|it| it.subscriber).unwrap_or_else(|| {
            self.leave(slot);
            self.count += 1;
            Subscriber::new(slot, incarnation)
        });
        self.streams[position] = Some(Stream { subscriber, queued: true });
        self.needy.push_back(slot);
    }

    /// The node's link has ended. What it has reported stays, with no credit.
    pub fn unlink(&mut self, slot: Slot) {
        let Some(Some(stream)) = self.streams.get_mut(slot.0 as usize) else { return };
        stream.subscriber.unlink();
        self.leases.credit_until(slot, Time::ZERO);
        self.turns.retain(|&(turn, _)| turn != slot);
        if std::mem::take(&mut stream.queued) {
            self.needy.retain(|&needy| needy != slot);
        }
    }

    /// Frees the slot, and all that its node reported.
    pub fn leave(&mut self, slot: Slot) {
        self.unlink(slot);
        let Some(stream) = self.streams.get_mut(slot.0 as usize).and_then(Option::take) else {
            return;
        };
        self.index.forget(slot);
        self.count -= 1;
        let progress = stream.subscriber.progress();
        // Batches that a departed node never delivered are no longer owed.
        self.departed = self.departed + Progress { applied: progress.published, ..progress };
    }

    /// Takes a report that has waited `lag` since it was read from its link.
    pub fn receive(&mut self, slot: Slot, report: &Report, lag: Duration, now: Time) {
        let Some(Some(stream)) = self.streams.get_mut(slot.0 as usize) else { return };
        let subscriber = &mut stream.subscriber;
        if lag > SHEDDING_LAG
            && now >= self.next_shedding
            && matches!(report.body, ReportBody::Batch(_))
            && subscriber.abandon()
        {
            // Turns missed while this thread was not running are kept, up to a few percent.
            let earliest = now - SHEDDING_SPAN / 40;
            self.next_shedding = self.next_shedding.max(earliest) + SHEDDING_SPAN / self.count;
        }
        if matches!(report.body, ReportBody::Snapshot { .. }) {
            self.turns.iter_mut().filter(|turn| turn.0 == slot).for_each(|turn| turn.1 = now);
        }
        subscriber.receive(report, &self.index, now);
        self.leases.credit_until(slot, subscriber.credited_until());
        if !subscriber.is_in_step() && !subscriber.is_repairing() && !stream.queued {
            stream.queued = true;
            self.needy.push_back(slot);
        }
    }

    /// The repairs to ask for now. `lag` is how long reports are waiting to be applied.
    pub fn repairs(&mut self, lag: Duration, now: Time) -> Vec<(Slot, Repair)> {
        let streams = &mut self.streams;
        self.turns.retain(|&(slot, heard)| {
            let stream = streams[slot.0 as usize].as_ref();
            now - heard < TURN && stream.is_some_and(|stream| stream.subscriber.is_repairing())
        });
        let mut repairs = Vec::new();
        while lag < SPARE_LAG
            && self.turns.len() < MAX_REPAIRS
            && let Some(slot) = self.needy.pop_front()
        {
            // A stream that must rest queues again with its next report.
            let Some(stream) = &mut streams[slot.0 as usize] else { continue };
            stream.queued = false;
            if let Some(repair) = stream.subscriber.ask(now) {
                self.turns.push((slot, now));
                repairs.push((slot, repair));
            }
        }
        repairs
    }

    /// Whether no repair is due or under way.
    pub fn is_calm(&self) -> bool {
        self.needy.is_empty() && self.turns.is_empty()
    }

    pub fn progress(&self) -> impl Iterator<Item = (Slot, Progress)> {
        let slots = (0..).map(Slot).zip(&self.streams);
        slots.filter_map(|(slot, stream)| Some((slot, stream.as_ref()?.subscriber.progress())))
    }

    /// The sum over every stream that there has been.
    pub fn totals(&self) -> Progress {
        self.progress().fold(self.departed, |sum, (_, progress)| sum + progress)
    }
}
