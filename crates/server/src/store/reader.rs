//! Answering reads: misses and recent writes at once, the rest from a pool of threads.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use quillpath_core::store::Extract;
use quillpath_core::wire::{ChunkPart, FetchId, FromStore};

use super::pending::Change;
use super::shard::Shard;

pub const MAX_QUEUED_JOBS: usize = 4_096;
/// A long read is shared among the readers, and cannot keep a short one waiting for long.
const CHUNKS_PER_JOB: usize = 8;
/// By now the worker has computed the blocks instead, so the disk's time is better spent elsewhere.
const MAX_WAIT: Duration = Duration::from_secs(2);

pub type Reply = Arc<dyn Fn(FromStore) + Send + Sync>;

pub(super) struct Job {
    id: FetchId,
    chunks: Vec<Chunk>,
    reply: Reply,
    asked: Instant,
}

struct Chunk {
    number: u32,
    pieces: Vec<Piece>,
}

/// Records of one run, with the changes that the disk may not have yet.
struct Piece {
    extract: Extract,
    changes: Vec<Change>,
}

impl Piece {
    fn needs_disk(&self) -> bool {
        self.changes.first().is_none_or(|change| change.head.is_none())
    }

    fn records(&self, from_disk: impl FnOnce() -> Option<Vec<u8>>) -> Option<Bytes> {
        let records = match &self.changes[..] {
            [only] if !self.needs_disk() => only.records.clone(),
            changes => {
                let mut records =
                    if self.needs_disk() { from_disk()? } else { changes[0].records.to_vec() };
                for change in changes {
                    records.get_mut(change.bytes())?.copy_from_slice(&change.records);
                }
                records.into()
            }
        };
        let wanted = self.extract.bytes();
        (wanted.end <= records.len()).then(|| records.slice(wanted))
    }
}

impl Shard {
    pub(super) fn read(&self, id: FetchId, parts: &[ChunkPart], reply: &Reply) {
        let found: Vec<Chunk> = parts.iter().rev().map(|part| self.find(part)).collect();
        let mut slow = Vec::new();
        for chunk in found.into_iter().rev() {
            if chunk.pieces.iter().any(Piece::needs_disk) {
                slow.push(chunk);
            } else {
                reply(self.answer(id, &chunk, |_| None));
            }
        }
        let mut slow = slow.into_iter().peekable();
        while slow.peek().is_some() {
            let chunks = slow.by_ref().take(CHUNKS_PER_JOB).collect();
            let job = Job { id, chunks, reply: reply.clone(), asked: Instant::now() };
            if let Some(job) =
                self.reads.0.try_send(Some(job)).err().and_then(|full| full.into_inner())
            {
                self.give_up(&job);
            }
        }
    }

    fn find(&self, part: &ChunkPart) -> Chunk {
        let state = &mut *self.state.lock();
        let piece = |extract: Extract| Piece {
            changes: state.pending.of(extract.run.id).to_vec(),
            extract,
        };
        let pieces: Vec<Piece> = state.catalog.read(part).into_iter().map(piece).collect();
        if pieces.is_empty() { &self.metrics.misses } else { &self.metrics.hits }.inc();
        Chunk { number: part.span.chunk, pieces }
    }

    pub(super) fn serve_reads(&self, reader: usize) {
        while let Ok(Some(job)) = self.reads.1.recv() {
            if job.asked.elapsed() > MAX_WAIT {
                self.give_up(&job);
                continue;
            }
            for chunk in &job.chunks {
                (job.reply)(self.answer(job.id, chunk, |extract| {
                    let records = self.disk.read().as_ref()?.records(reader, extract.run.id);
                    records.inspect_err(|error| tracing::debug!(%error, "a read failed")).ok()?
                }));
            }
            self.metrics.read_seconds.observe(job.asked.elapsed().as_secs_f64());
        }
    }

    /// The chunk's records, up to the first run that cannot be read.
    fn answer(
        &self,
        id: FetchId,
        chunk: &Chunk,
        from_disk: impl Fn(&Extract) -> Option<Vec<u8>>,
    ) -> FromStore {
        let mut found = Vec::new();
        for piece in &chunk.pieces {
            let Some(records) = piece.records(|| from_disk(&piece.extract)) else {
                self.lose(piece.extract.run);
                break;
            };
            self.metrics.read_blocks.inc_by(piece.extract.blocks.len() as u64);
            found.push(records);
        }
        let records = if found.len() == 1 { found.remove(0) } else { found.concat().into() };
        FromStore::Records { id, chunk: chunk.number, records }
    }

    fn give_up(&self, job: &Job) {
        self.metrics.dropped_reads.inc_by(job.chunks.len() as u64);
        for chunk in &job.chunks {
            (job.reply)(FromStore::Records {
                id: job.id,
                chunk: chunk.number,
                records: Bytes::new(),
            });
        }
    }
}
