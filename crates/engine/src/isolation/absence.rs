//! Whether an engine was used while it had no bridge.
//!
//! A bridge leaves a [`Mark`] in the engine's history, and the next compares that with what it finds.

use std::time::Duration;

use quillpath_core::ledger::{Mark, Reading};

use super::{Isolation, SaltCheck};

impl Isolation {
    /// Call with a reading from before the bridge's first prompt.
    pub fn note_arrival(&mut self, reading: Reading) {
        (self.arrival, self.reading) = (Some(reading), reading);
        self.is_untouched = reading.is_unused();
    }

    /// Whether the engine has counted prompts, and no router has yet said how it was left.
    pub fn awaits_mark(&self) -> bool {
        self.arrival.is_some_and(|it| it.used.is_some() && !it.is_unused())
    }

    /// Call before each run of the engine is tried.
    pub fn note_reading(&mut self, reading: Reading) {
        self.is_marked &= self.reading.process == reading.process;
        self.reading = reading;
    }

    /// Whether its next bridge would take a record's word for what it holds.
    pub fn wants_parting(&self) -> bool {
        self.check != SaltCheck::Honoured && self.arrival.is_none() && self.is_vouched_for
    }

    /// Call with a reading from after the bridge's last prompt.
    pub fn note_parting(&mut self, reading: Reading, unix_time: Duration) {
        self.has_parted = true;
        self.history.leave_mark(reading, unix_time);
    }

    /// Call before another prompt. Says whether the mark must be renewed.
    pub fn take_parting(&mut self) -> bool {
        std::mem::take(&mut self.has_parted)
    }

    /// Until routers are heard, the mark may not be the last one, and so can show no stranger.
    pub(super) fn judge_absence(&mut self, has_heard_routers: bool) {
        let Some(found) = self.arrival.take_if(|_| has_heard_routers) else { return };
        if !self.history.mark().explains(found) {
            self.history.stray();
        }
    }

    /// Keeps the mark true while this bridge sends prompts: it names the process, and has no count.
    pub(super) fn renew_mark(&mut self, unix_time: Duration) {
        let mark @ Mark { reading: Reading { used, .. }, .. } = self.history.mark();
        let own = Reading { used: None, ..self.reading };
        match self.arrival {
            _ if self.has_parted => {}
            // It is dated so that any later mark still wins.
            Some(found) if used.is_some() && mark.explains(found) => {
                self.history.leave_mark(own, Duration::ZERO)
            }
            None if used.is_some() || !self.is_marked => {
                self.is_marked = true;
                self.history.leave_mark(own, unix_time);
            }
            _ => {}
        }
    }
}
