//! A store's side of bulk links, on which engines' blocks come and go. All of it may wait for the disk.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;

use quillpath_core::ShortHash;
use quillpath_core::store::{Extract, Layout, Rejected};
use quillpath_core::wire::{ChunkName, ChunkRead, ChunkWrite, ToBulk};
use rustix::io::Errno;

use super::files;
use super::pending::Change;
use super::shard::{MAX_QUEUED_BYTES, Shard};
use crate::link::Bulk;
use crate::transfer::DIGEST_BYTES;

impl Shard {
    pub(super) fn serve_bulk(&self, link: &mut Bulk, request: ToBulk) -> io::Result<()> {
        match request {
            ToBulk::Offer(chunks) => link.send(&self.offer(&chunks)),
            ToBulk::Look(chunks) => link.send(&self.look(&chunks)),
            ToBulk::Read { blocks, record_bytes } => self.send_files(link, &blocks, record_bytes),
            ToBulk::Write { block, record_bytes, is_provisional } => {
                self.receive_file(link, &block, record_bytes, is_provisional)
            }
            ToBulk::Damaged(last) => {
                self.filed(last).inspect(|run| self.lose(run.run));
                Ok(())
            }
            ToBulk::Copy { .. } => Err(ErrorKind::Unsupported.into()),
        }
    }

    fn look(&self, chunks: &[ChunkRead]) -> Vec<u8> {
        let held = |read: &ChunkRead| read.skip.saturating_add(self.find(read).blocks() as u8);
        let mut counts: Vec<u8> = chunks.iter().rev().map(held).collect();
        counts.reverse();
        counts
    }

    fn filed(&self, last: ShortHash) -> Option<Extract> {
        let run = self.state.lock().catalog.locate(&ChunkName::Last(last)).pop();
        run.filter(|run| run.file_bytes.is_some())
    }

    /// A run whose file is missing or has the wrong size is given up.
    pub(super) fn open_file(&self, run: &Extract) -> Option<File> {
        let opened = File::open(self.folder.files.of(run.run.id))
            .and_then(|file| Ok((file.metadata()?.len(), file)));
        let is_lost = match opened {
            Ok((bytes, file)) if Some(bytes) == run.file_bytes.map(u64::from) => return Some(file),
            Ok(_) => true,
            // A run that is not yet in the log may not have its file's name yet either.
            Err(error) if error.kind() == ErrorKind::NotFound => run.place.is_some(),
            Err(_) => self.stays_unreadable(run.run),
        };
        if is_lost {
            self.lose(run.run);
        }
        None
    }

    fn send_files(&self, link: &mut Bulk, blocks: &[ShortHash], bytes: u32) -> io::Result<()> {
        for &last in blocks {
            link.extend_deadline();
            let run = self.filed(last).filter(|run| run.file_bytes == Some(bytes));
            let Some((file, run)) = run.and_then(|run| Some((self.open_file(&run)?, run))) else {
                return link.send_bytes(&[0]);
            };
            link.send_bytes(&[1])?;
            link.send_file(&file, bytes as usize).inspect_err(|error| {
                if Errno::from_io_error(error) == Some(Errno::IO) && self.stays_unreadable(run.run)
                {
                    self.lose(run.run);
                }
            })?;
            self.metrics.read_blocks.inc_by(run.blocks.len() as u64);
            self.metrics.engine_read_bytes.inc_by(bytes.into());
        }
        Ok(())
    }

    /// A write that is refused from the start closes its link, which stops the bytes that follow.
    fn receive_file(
        &self,
        link: &mut Bulk,
        block: &ChunkWrite,
        bytes: u32,
        is_provisional: bool,
    ) -> io::Result<()> {
        let (metrics, owner) = (&self.metrics, block.label.owner);
        let mut state = self.state.lock();
        let refusal = match &*state {
            _ if bytes as usize > Layout::MAX_BYTES + DIGEST_BYTES => &metrics.dropped_malformed,
            state if !state.takes_writes || state.stopping => &metrics.dropped_no_disk,
            state if state.pending.bytes() > MAX_QUEUED_BYTES => &metrics.dropped_busy,
            state if state.gone.covers(owner) => &metrics.dropped_retired,
            _ => {
                state.arriving.push(owner);
                drop(state);
                let outcome = self.take_file(link, block, bytes, is_provisional);
                let arriving = &mut self.state.lock().arriving;
                arriving.swap_remove(arriving.iter().position(|it| *it == owner).expect("it is"));
                return outcome;
            }
        };
        refusal.inc();
        Err(ErrorKind::ConnectionRefused.into())
    }

    fn take_file(
        &self,
        link: &mut Bulk,
        block: &ChunkWrite,
        bytes: u32,
        is_provisional: bool,
    ) -> io::Result<()> {
        // On a disk that others are filling, the store stops growing.
        if self.folder.free_bytes()? < self.room.spare() + u64::from(bytes) {
            if is_provisional {
                return Err(ErrorKind::StorageFull.into());
            }
            self.update(|state| state.catalog.evict(state.catalog.weight_of_file(bytes)));
            self.delete_files(bytes as usize)?;
        }
        let no_disk = |_: &io::Error| _ = self.metrics.dropped_no_disk.inc();
        let (file, path) = self.folder.files.create().inspect_err(no_disk)?;
        let received = link.receive_file(&file, bytes as usize).inspect_err(|error| {
            if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::FileTooLarge) {
                no_disk(error);
            }
        });
        let filed = received.and_then(|()| self.admit_file(&path, block, bytes, is_provisional));
        if !matches!(filed, Ok(true)) {
            files::delete(&path, self.state.lock().gone.covers(block.label.owner))?;
        }
        // Each writer frees the disk that it takes, so deleting keeps up with any number of them.
        filed.and_then(|_| self.delete_files(2 * bytes as usize)).map(drop)
    }

    /// Returns whether the file at `path` has become a run's.
    fn admit_file(
        &self,
        path: &Path,
        block: &ChunkWrite,
        bytes: u32,
        is_provisional: bool,
    ) -> io::Result<bool> {
        let admitted = self.update(|state| {
            let is_open = !state.gone.covers(block.label.owner) && !state.stopping;
            is_open.then(|| state.catalog.write_filed(block, bytes, is_provisional))
        });
        let run = match admitted {
            Some(Ok(written)) => written.added,
            Some(Err(Rejected::Detached { .. })) => {
                self.metrics.dropped_detached.inc();
                None
            }
            Some(Err(Rejected::Malformed)) => {
                self.metrics.dropped_malformed.inc();
                None
            }
            Some(Err(Rejected::Full)) | None => None,
        };
        let Some(run) = run else { return Ok(false) };
        fs::rename(path, self.folder.files.of(run.id))
            .inspect_err(|_| _ = self.update(|state| state.catalog.discard(run)))?;
        // Its head goes to the log only now that the file is in place. If the run has gone
        // meanwhile, there was no file to delete then.
        self.update(|state| match state.catalog.whole(run) {
            Some(_) => state.pending.push(run, Change { offset: 0, records: <_>::default() }),
            None => state.pending.doomed.push((run.id, bytes as usize)),
        });
        self.metrics.written_blocks.inc_by(block.blocks() as u64);
        self.metrics.new_bytes.inc_by(bytes.into());
        Ok(true)
    }
}
