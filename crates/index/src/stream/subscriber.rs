//! A router's end of one node's stream.

use std::ops::Add;
use std::time::Duration;

use super::LEASE;
use crate::Index;
use quillpath_core::Time;
use quillpath_core::wire::Slot;
use quillpath_core::wire::{Event, Incarnation, Repair, Report, ReportBody};

/// The least time between two snapshots of one node. It doubles while they keep being needed.
const SHORTEST_REST: Duration = Duration::from_millis(250);
const LONGEST_REST: Duration = Duration::from_secs(16);

/// How far a router has followed one stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// The newest batch that the node is known to have published.
    pub published: u64,
    /// The batch up to which the index has shown the node.
    pub applied: u64,
    /// Times that the stream fell out of step.
    pub gaps: u64,
    pub replays: u64,
    /// Snapshots begun, the first one included.
    pub snapshots: u64,
    /// Times that the index refused an event, or the router had no time for a batch.
    pub abandoned: u64,
}

impl Add for Progress {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            published: self.published.wrapping_add(other.published),
            applied: self.applied.wrapping_add(other.applied),
            gaps: self.gaps + other.gaps,
            replays: self.replays + other.replays,
            snapshots: self.snapshots + other.snapshots,
            abandoned: self.abandoned + other.abandoned,
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Contents {
    /// Only a snapshot can make the index's contents right.
    Unknown,
    /// The index has the parts before `next` of the snapshot cut at `sequence`.
    Loading { sequence: u64, next: u32 },
    /// The index shows the node after the batch [`Progress::applied`].
    Known,
}

pub struct Subscriber {
    slot: Slot,
    incarnation: Incarnation,
    contents: Contents,
    progress: Progress,
    /// The newest reading echoed. It counts whenever all that was published is applied.
    echoed: Option<Time>,
    /// When the repair now under way was asked for.
    asked: Option<Time>,
    /// The last replay on this link. One that has brought nothing is not asked for again.
    replayed: Option<u64>,
    last_snapshot: Option<Time>,
    rest: Duration,
}

impl Subscriber {
    pub fn new(slot: Slot, incarnation: Incarnation) -> Self {
        Self {
            slot,
            incarnation,
            contents: Contents::Unknown,
            progress: Progress::default(),
            echoed: None,
            asked: None,
            replayed: None,
            last_snapshot: None,
            rest: SHORTEST_REST,
        }
    }

    /// Its link has ended, and with it any repair. Credit needs an echo on the next.
    pub fn unlink(&mut self) {
        (self.echoed, self.asked, self.replayed) = (None, None, None);
    }

    pub fn incarnation(&self) -> Incarnation {
        self.incarnation
    }

    pub fn progress(&self) -> Progress {
        self.progress
    }

    pub fn is_in_step(&self) -> bool {
        self.contents == Contents::Known && self.progress.applied == self.progress.published
    }

    pub fn is_repairing(&self) -> bool {
        self.asked.is_some()
    }

    pub fn credited_until(&self) -> Time {
        self.echoed.filter(|_| self.is_in_step()).map_or(Time::ZERO, |sent| sent + LEASE)
    }

    pub fn receive(&mut self, report: &Report, index: &Index, now: Time) {
        if report.incarnation != self.incarnation {
            return;
        }
        let was_in_step = self.is_in_step();
        let sequence = report.sequence;
        self.progress.published = self.progress.published.max(sequence);
        match report.body {
            ReportBody::Batch(ref events) => {
                if self.contents == Contents::Known
                    && sequence.checked_sub(1) == Some(self.progress.applied)
                    && self.apply(events, index)
                {
                    self.progress.applied = sequence;
                }
            }
            ReportBody::Snapshot { part, last, ref events } => {
                if part == 0 && self.asked.is_some() {
                    index.forget(self.slot);
                    self.contents = Contents::Loading { sequence, next: 0 };
                    // Nothing that was heard before outlasts a snapshot, so one mends any state.
                    if std::mem::replace(&mut self.progress.published, sequence) > sequence {
                        self.echoed = None;
                    }
                    self.progress.snapshots += 1;
                    self.note_snapshot(now);
                }
                if self.contents == (Contents::Loading { sequence, next: part })
                    && self.apply(events, index)
                {
                    self.contents = Contents::Loading { sequence, next: part + 1 };
                    if last {
                        (self.contents, self.progress.applied) = (Contents::Known, sequence);
                    }
                }
            }
            // A reading from the future was never this router's.
            ReportBody::Echo(sent) if sent > now => {}
            ReportBody::Echo(sent) => {
                self.echoed = self.echoed.max(Some(sent));
                if self.contents == Contents::Known {
                    self.apply(&[], index);
                }
                // A node answers in order, so a repair asked for before this probe has all been
                // sent. If it has not put things right, it is lost. No timeout has to guess that.
                self.asked = self.asked.filter(|&asked| sent <= asked);
            }
        }
        if self.is_in_step() {
            self.asked = None;
        } else if was_in_step {
            self.progress.gaps += 1;
        }
    }

    fn apply(&mut self, events: &[Event], index: &Index) -> bool {
        let applied = index.apply(self.slot, events).is_ok();
        if !applied {
            index.forget(self.slot);
            self.abandon();
        }
        applied
    }

    /// Stops following the stream, so that its batches cost nothing until a snapshot is asked for.
    /// Returns whether it was being followed.
    pub fn abandon(&mut self) -> bool {
        let followed =
            std::mem::replace(&mut self.contents, Contents::Unknown) != Contents::Unknown;
        self.progress.abandoned += u64::from(followed);
        followed
    }

    /// The repair to ask for, if one is needed and none is under way. Call only to send it.
    pub fn ask(&mut self, now: Time) -> Option<Repair> {
        if self.is_in_step() || self.asked.is_some() {
            return None;
        }
        let next = self.progress.applied.saturating_add(1);
        let repair = if self.contents == Contents::Known && self.replayed != Some(next) {
            (self.progress.replays, self.replayed) = (self.progress.replays + 1, Some(next));
            Repair::Replay(next)
        } else if self.last_snapshot.is_none_or(|last| now - last >= self.rest) {
            Repair::Snapshot
        } else {
            return None;
        };
        self.asked = Some(now);
        Some(repair)
    }

    fn note_snapshot(&mut self, now: Time) {
        let recurring = self.last_snapshot.is_some_and(|last| now - last < 4 * self.rest + LEASE);
        self.rest = if recurring { LONGEST_REST.min(2 * self.rest) } else { SHORTEST_REST };
        self.last_snapshot = Some(now);
    }
}
