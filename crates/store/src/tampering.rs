//! Withdraws the runs that another program has overwritten, without waiting for a read to find out.
//!
//! They are shelved and not given up, because that program may be half way through a restore.

use std::time::{Duration, Instant};

use quillpath_catalog::Removed;

use super::log::Log;
use super::shard::Shard;

/// No further segment is checked after this long, so that writes get their turn.
const TURN: Duration = Duration::from_millis(500);

impl Shard {
    /// Checks segments that have been changed from outside. Returns whether runs that were withdrawn
    /// from one are whole again.
    pub(super) fn check_changed_segments(&self, log: &mut Log) -> bool {
        let began = Instant::now();
        while began.elapsed() < TURN
            && let Some(number) = log.take_changed()
        {
            if self.check_segment(log, number) {
                return true;
            }
        }
        false
    }

    fn check_segment(&self, log: &mut Log, number: u32) -> bool {
        if log.has_healed(number) {
            return true;
        }
        let gone = self.state.lock().gone.clone();
        let has_gone = log.note_tags(number, &gone);
        let mut runs = self.state.lock().catalog.runs_in(number);
        runs.retain(|(head, at)| head.file.is_none() && log.withdraw_if_damaged(head, *at));
        if !runs.is_empty() {
            tracing::error!(
                "another program has damaged {}, so {} runs are not served until it is put back",
                self.folder.segment_files(number)[0].display(),
                runs.len()
            );
            self.metrics.damaged_runs.inc_by(runs.len() as u64);
        }
        self.update(|state| {
            state.is_purging |= has_gone;
            for (head, at) in runs {
                state.catalog.run_at(&head, at).map(|run| state.catalog.discard(run));
            }
            for run in state.catalog.take_removed() {
                run.place.inspect(|&place| log.shelve(place, run.size));
                state.pending.remove(Removed { place: None, ..run });
            }
        });
        false
    }
}
