//! A store's side of bulk links, on which engines' blocks come and go. All of it may wait for the disk.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::time::Duration;

use parking_lot::Condvar;
use quillpath_catalog::{Arrival, Extract, Filed, Written};
use quillpath_core::chain::Layout;
use quillpath_core::wire::{BlockName, ChunkRead, ChunkWrite, ToBulk};
use rustix::io::Errno;

use super::files::{Unused, open_to_write, write_tag};
use super::folder::Free;
use super::shard::{Shard, State};
use super::tag::TAG_BYTES;
use quillpath_core::DIGEST_BYTES;
use quillpath_node::link::Bulk;

/// The unused files that writers leave for each other. The writer's thread deletes them soon.
const SPARE_FILES: usize = 64;
/// Left for the files' folders, the log's segments and the ledger.
const SPARE_INODES: u64 = 80;
/// By now the block before has been evicted, or its link has failed.
pub(super) const PARENT_WAIT: Duration = Duration::from_secs(2);

impl Shard {
    pub(super) fn serve_bulk(&self, link: &mut Bulk, request: ToBulk) -> io::Result<()> {
        if matches!(request, ToBulk::Offer(_) | ToBulk::Look(_))
            && (self.folder.files.mark.is_expected() || self.folder.files.is_away())
        {
            // While its disk is away the store closes the link, and the bridge asks the others.
            self.folder.files.mark.open()?;
        }
        match request {
            ToBulk::Offer(chunks) => link.send(&self.offer_in_use(&chunks)),
            ToBulk::Look(chunks) => link.send(&self.look(&chunks)),
            ToBulk::Read { blocks, record_bytes } => self.send_files(link, &blocks, record_bytes),
            ToBulk::Write { block, record_bytes, is_provisional } => {
                let fill = |file: &File| link.receive_file(file, record_bytes as usize);
                let arrival =
                    if is_provisional { Arrival::Provisional } else { Arrival::FromWorker };
                self.receive_file(&block, record_bytes, arrival, fill)
            }
            ToBulk::WriteCopy { block, record_bytes, in_use } => {
                let fill = |file: &File| link.receive_file(file, record_bytes as usize);
                self.receive_file(&block, record_bytes, Arrival::of_copy(in_use), fill)
            }
            ToBulk::Lend { block, record_bytes } => {
                self.receive_file(&block, record_bytes, Arrival::FromWorker, |file| {
                    link.receive_file(file, (record_bytes as usize).saturating_sub(DIGEST_BYTES))?;
                    link.send_bytes(&[1])?;
                    link.receive_file(file, DIGEST_BYTES.min(record_bytes as usize))
                })
            }
            ToBulk::Damaged(block) => {
                self.filed(block).inspect(|run| self.lose(run.run));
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

    fn filed(&self, block: BlockName) -> Option<Extract> {
        self.state.lock().catalog.filed(block)
    }

    /// A run's file and its size. If that was deleted or has another size, the run is given up.
    pub(super) fn open_file(&self, run: &Extract) -> Option<(File, u32)> {
        let filed = run.file?;
        let opened =
            self.folder.files.open(filed).and_then(|file| Ok((file.metadata()?.len(), file)));
        match opened {
            Ok((bytes, file))
                if (0..=TAG_BYTES).contains(&bytes.wrapping_sub(filed.bytes.into())) =>
            {
                return Some((file, filed.bytes));
            }
            Err(error) if error.kind() == ErrorKind::NotFound => self.lose(run.run),
            Err(error) if !self.stays_unreadable(run.run, &error) => {}
            _ => self.lose(run.run),
        }
        None
    }

    fn send_files(&self, link: &mut Bulk, blocks: &[BlockName], bytes: u32) -> io::Result<()> {
        let Some(_place) = self.gate.enter() else {
            self.metrics.dropped_reads.inc();
            return link.send_bytes(&[0]);
        };
        for &block in blocks {
            link.extend_deadline();
            let run = self.filed(block).filter(|run| run.file.is_some_and(|it| it.bytes == bytes));
            let Some((file, run)) = run.and_then(|run| Some((self.open_file(&run)?.0, run))) else {
                return link.send_bytes(&[0]);
            };
            link.send_bytes(&[1])?;
            link.send_file(&file, bytes as usize).inspect_err(|error| {
                if Errno::from_io_error(error) == Some(Errno::IO)
                    && self.stays_unreadable(run.run, error)
                {
                    self.lose(run.run);
                }
            })?;
            self.state.lock().unreadable.remove(&run.run);
            self.metrics.read_blocks.inc_by(run.blocks.len() as u64);
            self.metrics.engine_read_bytes.inc_by(bytes.into());
        }
        Ok(())
    }

    /// A write that is refused from the start closes its link, which stops the bytes that follow.
    pub(super) fn receive_file(
        &self,
        block: &ChunkWrite,
        bytes: u32,
        arrival: Arrival,
        fill: impl FnOnce(&File) -> io::Result<()>,
    ) -> io::Result<()> {
        let Some(_place) = self.gate.enter() else {
            self.metrics.dropped_busy.inc();
            return Err(ErrorKind::ConnectionRefused.into());
        };
        let root = (self.folder.files.marked_root())
            .inspect_err(|_| _ = self.metrics.dropped_no_disk.inc())?;
        let (mut state, owner) = (self.state.lock(), block.label.owner);
        let is_too_large = bytes as usize > Layout::MAX_BYTES + DIGEST_BYTES;
        let too_large = is_too_large.then_some(&self.metrics.dropped_malformed);
        if let Some(refusals) = too_large.or(self.refusal(&state, owner)) {
            refusals.inc();
            return Err(ErrorKind::ConnectionRefused.into());
        }
        // Writing over a file spares a third of the time. It is one of the same tenant's, so that
        // no late reader, crash or purge ever meets one tenant's bytes under another's name.
        let unused = &mut state.pending.unused;
        let fits = |it: &Unused| (it.owner, it.file.bytes) == (owner, bytes) && owner.is_some();
        let spare = unused.iter().rev().take(SPARE_FILES).position(fits);
        let spare = spare.and_then(|back| unused.remove(unused.len() - 1 - back));
        let file = spare.map_or_else(|| self.folder.files.name(bytes), |spare| spare.file);
        state.arriving.push(Unused { file, owner });
        let arriving = Free {
            bytes: state.arriving.iter().map(|it| u64::from(it.file.bytes)).sum(),
            inodes: state.arriving.len() as u64,
        };
        drop(state);

        let received = (spare.map_or_else(
            || self.make_disk(bytes, arriving, self.folder.free()?, !arrival.may_evict()),
            |_| Ok(()),
        ))
        .and_then(|()| open_to_write(&root, file))
        .and_then(|opened| {
            // Until it is whole it may hold any tenant's bytes, so a kill must leave it with no tag.
            spare.map_or(Ok(()), |_| write_tag(&opened, Unused { file, owner: None }))?;
            fill(&opened)?;
            owner.map_or(Ok(()), |_| write_tag(&opened, Unused { file, owner }))
        })
        .and_then(|()| {
            if arrival == Arrival::FromWorker { self.await_parent(block) } else { Ok(()) }
        });
        let spared = self.update(|state| {
            let at = state.arriving.iter().position(|it| it.file == file);
            state.arriving.swap_remove(at.expect("this write is among them"));
            self.note_seed(state, block);
            if received.is_err() || !self.admit_file(state, block, file, arrival) {
                // Lent memory that was read too late may have held any tenant's bytes.
                let owner = owner.filter(|_| received.is_ok());
                state.pending.unused.push_back(Unused { file, owner });
            }
            // The writer's thread may have ended.
            if state.stopping { 0 } else { SPARE_FILES }
        });
        self.arrivals_in(block).notify_all();
        if let Err(ErrorKind::StorageFull | ErrorKind::FileTooLarge) =
            received.as_ref().map_err(io::Error::kind)
        {
            self.metrics.dropped_no_disk.inc();
        }
        // Each writer frees more disk than it takes, so deleting keeps up with any number of them.
        // The writer's thread reports what cannot be deleted.
        _ = self.delete_files(2 * bytes as usize, spared);
        received
    }

    fn arrivals_in(&self, chunk: &ChunkWrite) -> &Condvar {
        &self.file_arrived[chunk.first.0 as usize % self.file_arrived.len()]
    }

    /// A chunk's blocks come on several links, and each hangs from the one before it.
    fn await_parent(&self, block: &ChunkWrite) -> io::Result<()> {
        let before = &block.keys[..block.keys.len().min(block.skip.into())];
        let is_lacking = |state: &mut State| state.catalog.count(before) < before.len();
        if self
            .arrivals_in(block)
            .wait_while_for(&mut self.state.lock(), is_lacking, PARENT_WAIT)
            .timed_out()
        {
            self.metrics.dropped_detached.inc();
            return Err(ErrorKind::TimedOut.into());
        }
        Ok(())
    }

    /// On a disk that is short, the store stops growing: a new file takes the place of as much.
    /// `arriving` is what all files on their way will take, this one's `bytes` too.
    pub(super) fn make_disk(
        &self,
        bytes: u32,
        arriving: Free,
        free: Free,
        needs_free_room: bool,
    ) -> io::Result<()> {
        let full = || io::Error::from(ErrorKind::StorageFull);
        let lacks_bytes = free.bytes < self.room.spare() + arriving.bytes;
        let lacks_inodes = free.inodes < SPARE_INODES + arriving.inodes;
        if needs_free_room && (lacks_bytes || lacks_inodes) {
            return Err(full());
        }
        // What is evicted from the log becomes free disk only when its segment is cleaned. So if
        // the file does not fit as things are, only other files can make way for it.
        let bytes = u64::from(bytes);
        let lacking =
            (self.room.least_free() + arriving.bytes).saturating_sub(free.bytes).min(bytes);
        if lacking > 0 && self.state.lock().bytes_in_files() < lacking {
            self.note_shortage("space");
            return Err(full());
        }
        let mut deleted = 0;
        if lacks_inodes {
            deleted += u64::from(self.free_inode()?.ok_or_else(full)?.bytes);
        }
        if !lacks_bytes {
            return Ok(());
        }
        self.note_shortage("space");
        while deleted < lacking {
            deleted += u64::from(self.give_up_file()?.ok_or_else(full)?.bytes);
        }
        let mut given_up = deleted;
        while given_up < bytes {
            let mut evicted = 0;
            let file = self.delete_file(|state| {
                evicted = if state.pending.unused.is_empty() { self.evict_one(state) } else { 0 };
                true
            })?;
            if file.is_none() && evicted == 0 {
                break;
            }
            given_up += file.map_or(evicted, |file| file.bytes.into());
        }
        Ok(())
    }

    /// Returns whether the file has become a run's, if only for a moment.
    fn admit_file(
        &self,
        state: &mut State,
        block: &ChunkWrite,
        file: Filed,
        arrival: Arrival,
    ) -> bool {
        let admitted = match self.refusal(state, block.label.owner) {
            Some(refusals) => Err(Some(refusals)),
            None => (state.catalog.write_filed(block, file, arrival))
                .map_err(|why| self.metrics.rejections(why)),
        };
        match admitted {
            Ok(Written { added: Some(run), .. }) => {
                state.queue_run(run, <_>::default());
                self.metrics.written_blocks.inc_by(block.blocks() as u64);
                self.metrics.new_bytes.inc_by(file.bytes.into());
                return true;
            }
            Err(Some(refusals)) => _ = refusals.inc(),
            Ok(_) | Err(None) => {}
        }
        // The run may have been evicted at once, which gives its file up too.
        let earlier = state.pending.unused.len();
        self.take_removed(state);
        state.pending.unused.range(earlier..).any(|it| it.file == file)
    }
}
