//! Erasing a purged owner's bytes from a segment, and nobody else's.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;

use quillpath_catalog::{Head, Place};
use quillpath_core::Owner;

use super::{HEADS, RECORDS, Segment};
use crate::disk::{gaps, unless_deleted, zero_all_but};
use crate::heads::{Entry, Heads, extent, with_tags};
use crate::shard::Gone;
use crate::tag::Survey;

impl Segment {
    /// Whether the files may have records of an owner that is gone.
    pub fn is_tainted(&self, gone: &Gone) -> bool {
        self.has_strays || self.owners.iter().any(|&owner| gone.covers(owner))
    }

    /// Overwrites with zeros the runs of the owners that are gone, and the strays. A run is known by
    /// its head in the file, by being `held`, or by its tag.
    pub fn scrub(
        &mut self,
        is_gone: impl Fn(Option<Owner>) -> bool,
        held: impl FnOnce() -> Vec<(Head, Place)>,
    ) -> io::Result<()> {
        self.write_labels()?;
        // A failure that concerns the newest runs is reported to whichever sync comes first.
        self.sync()?;
        let heads = self.read_heads()?;
        let described = |offset, head: Head| (offset, (extent(offset, &head), head.label.owner));
        let stored = Entry::all(&heads.bytes).filter_map(|(entry, _)| match entry {
            Entry::Stored(offset, head) => Some(described(offset, head)),
            _ => None,
        });
        let mut runs = BTreeMap::new();
        runs.extend(stored);
        let in_file = runs.len();
        // Listing them holds up the whole store.
        if !heads.is_whole || heads.is_damaged {
            runs.extend(held().into_iter().map(|(head, at)| described(at.offset, head)));
        }
        let end = self.records.0.metadata()?.len().min(self.records_bytes);
        let named: Vec<_> = with_tags(runs.values().map(|it| it.0.clone())).collect();
        let survey = Survey::of(&self.records.0, &gaps(end, named.iter().cloned()))
            .unwrap_or_else(|_| Survey { has_untagged: true, ..Survey::default() });
        let is_all_named =
            runs.len() == in_file && survey.headless().all(|owner| is_gone(Some(owner)));
        let tagged = survey.tagged.into_iter().map(|(run, owner)| (run, Some(owner)));
        let known = named.into_iter().zip(runs.values().map(|it| it.1)).chain(tagged);
        let (gone, mut kept): (Vec<_>, Vec<_>) = known.partition(|it| is_gone(it.1));
        kept.sort_unstable_by_key(|it| it.0.start);
        self.owners.extend(kept.iter().map(|it| it.1));

        let has_strays = survey.has_untagged || heads.is_cut || heads.is_damaged;
        if !gone.is_empty() || has_strays || self.is_half_scrubbed {
            self.is_half_scrubbed = true;
            let kept = kept.into_iter().map(|it| it.0);
            self.change(RECORDS, |it| zero_all_but(&it.records.0, end, kept))?;
            // Heads go last. After a crash they show that the work must be done again.
            self.scrub_heads(&heads, |offset| is_gone(runs[&offset].1))?;
            if is_all_named {
                let within = |it: &&(Range<u64>, _)| !is_gone(it.1) && it.0.end <= end;
                let named = with_tags(runs.values().filter(within).map(|it| it.0.clone()));
                let (named, mut note) = (named.map(|it| it.end - it.start).sum(), Vec::new());
                Entry::Erased(self.records_bytes.saturating_sub(named)).encode(&mut note);
                _ = self.append_entries(&note);
            }
        }
        self.owners.retain(|&owner| !is_gone(owner));
        (self.has_strays, self.is_half_scrubbed) = (false, false);
        Ok(())
    }

    /// Overwrites the heads at the offsets that are `theirs`, and all that is no entry.
    fn scrub_heads(&mut self, heads: &Heads, is_theirs: impl Fn(u32) -> bool) -> io::Result<()> {
        let kept = Entry::all(&heads.bytes).filter(|(entry, _)| match entry {
            Entry::Stored(offset, _) => !is_theirs(*offset),
            Entry::Freed(_) => true,
            Entry::Erased(_) => false,
        });
        let (file, kept) = (self.heads()?, kept.map(|(_, at)| at.start as u64..at.end as u64));
        self.change(HEADS, |_| zero_all_but(&file, heads.bytes.len() as u64, kept))
    }

    /// Overwrites both files with zeros.
    pub fn wipe(&self) -> io::Result<()> {
        let wipe = |file: &File, length| zero_all_but(file, length, std::iter::empty());
        wipe(&self.records.0, self.records_bytes)?;
        unless_deleted(self.heads().and_then(|heads| wipe(&heads, self.heads_bytes)))
    }
}
