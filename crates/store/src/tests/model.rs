//! A store under random writes, purges, stops, kills, failed calls and power cuts, beside a model
//! of what it must still hold.

use std::collections::{HashMap, HashSet};
use std::io::{Read, Write};

use fastrand::Rng;

use quillpath_catalog::Arrival;

use super::headless::engine_files;
use super::losses::{Stepped, contents};
use super::*;

/// So many of the first chunks are engines', with a file for each block.
const ENGINE_CHUNKS: usize = 48;
const ENGINE_BLOCKS: usize = 3;
const CHUNKS: usize = ENGINE_CHUNKS + 600;
const TENANTS: usize = 4;

/// How many leading blocks of a chunk the store has been seen to hold.
#[derive(Clone, Default)]
struct Chunk {
    keys: Vec<BlockKey>,
    held: usize,
    /// Ever since a moment at which the queue was empty. A kill must keep these.
    written: usize,
    /// Ever since a moment at which all runs were synced. A power cut must keep these.
    durable: usize,
}

struct Run {
    random: Rng,
    dir: tempfile::TempDir,
    size: u64,
    node: Option<Stepped>,
    /// Six make a family, which shares its first blocks and its tenant.
    chunks: Vec<Chunk>,
    /// A purged tenant's place goes to a new one, with new prompts.
    generations: [u32; TENANTS],
    ledger: Ledger,
    synced: HashMap<u32, [u64; 2]>,
    /// The engines' files that are durable.
    synced_files: HashSet<PathBuf>,
}

impl Run {
    fn new(seed: u64, size: u64) -> Self {
        let (random, dir) = (Rng::with_seed(seed), tempdir().unwrap());
        let (generations, ledger, synced, synced_files) = Default::default();
        let chunks = vec![Chunk::default(); CHUNKS];
        let mut run = Self {
            random,
            dir,
            size,
            node: None,
            chunks,
            generations,
            ledger,
            synced,
            synced_files,
        };
        (0..CHUNKS).for_each(|at| run.renew(at));
        run.start();
        run
    }

    fn node(&mut self) -> &mut Stepped {
        self.node.as_mut().unwrap()
    }

    fn tenant(&self, chunk: usize) -> String {
        let tenant = chunk / 6 % TENANTS;
        format!("{tenant}-{}", self.generations[tenant])
    }

    fn renew(&mut self, at: usize) {
        let base = self.generations[at / 6 % TENANTS] * 1_000;
        let keys = match at < ENGINE_CHUNKS {
            true => chunk(base + 500 + at as u32, 0, ENGINE_BLOCKS),
            false => chunk(base + at as u32 / 6, base + at as u32 % 6, 64),
        };
        self.chunks[at] = Chunk { keys, ..Chunk::default() };
    }

    fn start(&mut self) {
        self.node = None;
        self.node = Some(Stepped::open(self.dir.path(), self.size));
        let retired = self.ledger.retired();
        self.node().store.0.retire(&retired);
    }

    /// Checks that each chunk has at least `least` of its blocks, and notes what it has.
    fn expect(&mut self, least: fn(&Chunk) -> usize, after: &str) {
        let node = self.node.as_ref().unwrap();
        let is_written = !node.store.0.state.lock().pending.has_changes();
        for (at, chunk) in self.chunks.iter_mut().enumerate() {
            let held = node.store.held(&chunk.keys);
            assert!(
                held >= least(chunk),
                "chunk {at} has {held} of {} after {after}",
                least(chunk)
            );
            chunk.held = held;
            chunk.written = if is_written { held } else { chunk.written.min(held) };
            chunk.durable = chunk.durable.min(held);
        }
        let known = std::mem::take(&mut self.synced);
        for (number, now) in node.disk.log.synced() {
            let before = known.get(&number).copied().unwrap_or_default();
            self.synced.insert(number, [0, 1].map(|file| now[file].max(before[file])));
        }
    }

    /// Some of the writer's turns, so that faults come in the middle of moves and purges too.
    fn work(&mut self, free: u64) {
        for _ in 0..self.random.usize(..8) {
            let Stepped { store, disk } = self.node();
            disk.cleans_from = Instant::now();
            _ = (store.0.step(disk, free), store.0.purge(disk));
        }
    }

    /// A disk that is short for a moment has a segment emptied, which goes on among later faults.
    fn begin_move(&mut self) {
        let Stepped { store, disk } = self.node();
        for _ in 0..2 {
            // A write to that disk would evict.
            if !store.0.state.lock().pending.has_changes() {
                disk.cleans_from = Instant::now();
                _ = store.0.step(disk, store.0.room.spare() - 1);
            }
        }
    }

    fn write(&mut self) {
        for _ in 0..self.random.usize(1..20) {
            let at = self.random.usize(..CHUNKS);
            if at < ENGINE_CHUNKS {
                self.save(at);
                continue;
            }
            let keys = self.chunks[at].keys[..self.random.usize(1..100).min(64)].to_vec();
            let (tenant, size, store) = (self.tenant(at), self.size as i64, &self.node().store);
            let before = store.0.metrics.blocks.get();
            store.write_for(&tenant, &keys);
            assert_eq!(store.held(&keys), keys.len());
            assert!(store.0.metrics.blocks.get() > before.min(size) - 64);
            // Room is made by eviction, so a chunk may lose blocks and gain them again.
            self.expect(if self.is_roomy() { |it| it.held } else { |_| 0 }, "a write");
        }
    }

    /// Saves an engine's blocks, of which the last may be cut short by its link.
    fn save(&mut self, at: usize) {
        let (keys, label) = (self.chunks[at].keys.clone(), label(&self.tenant(at)));
        let (blocks, is_cut) = (self.random.usize(1..=ENGINE_BLOCKS), self.random.u8(..8) == 0);
        for block in self.node().store.held(&keys)..blocks {
            let (bytes, fails) = (records(&keys[block..=block]), is_cut && block + 1 == blocks);
            let fill = |mut file: &fs::File| match fails {
                true => file.write_all(&bytes[..40]).and(Err(std::io::Error::other("cut"))),
                false => file.write_all(&bytes),
            };
            let write = ChunkWrite::new(label, &keys[..=block], block as u8, Bytes::new());
            let store = &self.node().store;
            let saved = store.0.receive_file(&write, bytes.len() as u32, Arrival::FromWorker, fill);
            assert_eq!((saved.is_err(), store.held(&keys)), (fails, block + usize::from(!fails)));
            self.expect(if self.is_roomy() { |it| it.held } else { |_| 0 }, "a save");
        }
    }

    fn is_roomy(&self) -> bool {
        self.size >= 2 * 64 * CHUNKS as u64
    }

    fn read(&mut self) {
        let Stepped { store, .. } = self.node.as_ref().unwrap();
        for chunk in self.random.choose_multiple(&self.chunks, 30) {
            let name = ChunkName::Keys(ShortKey::of(&chunk.keys));
            let extracts = store.0.state.lock().catalog.locate(&name);
            if chunk.keys.len() == ENGINE_BLOCKS {
                assert_eq!(extracts.len(), chunk.held);
                for (run, key) in extracts.iter().zip(chunk.keys.chunks(1)) {
                    let (mut file, bytes) = store.0.open_file(run).expect("a held block's file");
                    let mut found = vec![0; bytes as usize];
                    file.read_exact(&mut found).unwrap();
                    assert_eq!(found, records(key));
                }
                continue;
            }
            let piece = |it| super::super::reader::Piece::new(&store.0.state.lock(), it);
            let pieces: Vec<_> = extracts.into_iter().map(piece).collect();
            let found = pieces.iter().flat_map(|it| store.0.read_or_lose(it).unwrap().unwrap());
            assert_eq!(found.collect::<Vec<_>>(), records(&chunk.keys[..chunk.held]));
            store.0.find(&read(&chunk.keys, 0));
        }
    }

    fn stop_cleanly(&mut self) {
        // Cleaning rests after an error, and writes may have to wait for it.
        wait_until(|| self.node().drain_with(|| u64::MAX).is_ok());
        let Stepped { store, disk } = self.node();
        store.0.flush(disk).unwrap();
        self.expect(|it| it.held, "the last writes");
        self.note_durable();
    }

    /// What a store does before it lets another delete its copies.
    fn confirm(&mut self) {
        let shard = self.node().store.0.clone();
        let next = shard.state.lock().catalog.next_id();
        shard.state.lock().to_sync.end = next;
        wait_until(|| self.node().step(u64::MAX).is_ok() && shard.state.lock().to_sync.is_empty());
        self.expect(|it| it.held, "a sync");
        self.note_durable();
    }

    /// The system is taken to have written the engines' files back by then.
    fn note_durable(&mut self) {
        self.chunks.iter_mut().for_each(|it| it.durable = it.held);
        self.synced_files = engine_files(self.dir.path()).into_iter().collect();
    }

    /// Each file keeps some or none of what was not synced.
    fn cut_power(&mut self) {
        let folder = self.node.take().unwrap().store.0.folder.clone();
        for (&number, lengths) in self.synced.iter().collect::<std::collections::BTreeMap<_, _>>() {
            for (path, &synced) in folder.segment_files(number).iter().zip(lengths) {
                let file = fs::File::options().write(true).open(path).unwrap();
                let unsynced = file.metadata().unwrap().len() - synced;
                let kept = unsynced * self.random.u64(..3) / 2;
                file.set_len(synced + kept).unwrap();
            }
        }
        // Their names are random, so their order must not steer the seed.
        let empties = self.random.bool();
        for path in engine_files(self.dir.path()) {
            if empties && !self.synced_files.contains(&path) {
                fs::write(&path, "").unwrap();
            }
        }
    }

    /// A file that is cut is given up when it is first wanted.
    fn open_files(&mut self) {
        let shard = self.node().store.0.clone();
        let runs: Vec<_> = shard.state.lock().catalog.files().map(|it| it.0).collect();
        for run in runs {
            let whole = shard.state.lock().catalog.whole(run);
            whole.and_then(|it| shard.open_file(&it));
        }
        self.node().drain();
    }

    /// Moves one of the store's files away for as long as `meanwhile` takes.
    fn without_a_file(&mut self, meanwhile: fn(&mut Self)) {
        let files = files(self.dir.path()).into_iter().filter(|it| it.extension().is_some());
        let Some(path) = self.random.choice(files.collect::<Vec<_>>()) else { return };
        let aside = self.dir.path().join("aside");
        fs::rename(&path, &aside).unwrap();
        meanwhile(self);
        fs::rename(aside, path).unwrap();
    }

    fn fail_calls(&mut self) {
        let folder = self.node().store.0.folder.clone();
        let numbers: Vec<_> = self.node().disk.log.synced().map(|it| it.0).collect();
        let Some(&number) = self.random.choice(&numbers) else { return };
        // A folder in the place of the heads fails notes, appends, syncs and deletions.
        let (heads, aside) = (&folder.segment_files(number)[1], self.dir.path().join("aside"));
        fs::rename(heads, &aside).and_then(|()| fs::create_dir(heads)).unwrap();
        self.work(u64::MAX);
        fs::remove_dir(heads).and_then(|()| fs::rename(aside, heads)).unwrap();
    }

    fn purge(&mut self) {
        let tenant = self.random.usize(..TENANTS);
        let theirs = || (0..CHUNKS).filter(move |at| at / 6 % TENANTS == tenant);
        let keys: Vec<_> = theirs().flat_map(|at| self.chunks[at].keys.clone()).collect();
        let keys: foldhash::HashSet<_> = keys.iter().map(|key| &key.0[..]).collect();
        // An evicted file is deleted without being erased.
        let folder = self.node().store.0.folder.clone();
        let held = self.node().files().into_iter().map(|it| folder.files.path(it));
        let opened: Vec<_> = held.chain(files(self.dir.path())).flat_map(fs::File::open).collect();
        drop(folder);
        self.ledger.purge(&self.tenant(6 * tenant));
        self.generations[tenant] += 1;
        theirs().for_each(|at| self.renew(at));
        let retired = self.ledger.retired();
        self.node().store.0.retire(&retired);
        if self.random.bool() {
            self.work(u64::MAX);
            self.expect(|it| it.held, "part of another tenant's purge");
            self.start();
            self.expect(|it| it.written, "a kill in a purge");
        }
        self.finish_purge();
        let later = [files(self.dir.path()), engine_files(self.dir.path())].concat();
        let later = later.into_iter().flat_map(fs::File::open);
        for file in opened.into_iter().chain(later).filter(|it| it.metadata().unwrap().is_file()) {
            // A record is its key five times, so one of these windows lies on a key.
            let bytes = contents(&file);
            let windows = bytes.chunks(64).flat_map(|it| it.windows(16).take(16));
            assert!(
                !windows.into_iter().any(|it| keys.contains(it)),
                "a purge left a block in {file:?}"
            );
        }
    }

    /// No fault makes it wait.
    fn finish_purge(&mut self) {
        wait_until(|| {
            self.work(u64::MAX);
            let Stepped { store, disk } = self.node();
            store.0.purge(disk).unwrap();
            !store.0.is_retiring()
        });
    }

    fn purge_stranger(&mut self) {
        self.ledger.purge("a stranger");
        let retired = self.ledger.retired();
        self.node().store.0.retire(&retired);
        self.finish_purge();
        self.work(u64::MAX);
    }

    fn act(&mut self) {
        match self.random.usize(..32) {
            0 => {
                self.stop_cleanly();
                self.start();
            }
            1 | 2 => {
                self.start();
                return self.expect(|it| it.written, "a kill");
            }
            3 => {
                self.cut_power();
                self.start();
                self.open_files();
                return self.expect(|it| it.durable, "a power cut");
            }
            4 => {
                self.stop_cleanly();
                self.without_a_file(|run| {
                    run.start();
                    run.work(u64::MAX);
                });
                self.start();
            }
            5 => self.confirm(),
            6 => self.purge(),
            7 => self.fail_calls(),
            8 => {
                self.work(0);
                self.begin_move();
            }
            12 => self.purge_stranger(),
            9..=11 => self.read(),
            _ => {
                self.write();
                self.work(u64::MAX);
            }
        }
        self.expect(|it| it.held, "work that needs no room");
    }
}

#[test]
fn a_store_keeps_all_that_the_model_says_it_must() {
    let seeds = std::env::var("STORE_SEEDS").map_or(6, |count| count.parse().unwrap());
    let (mut moved, mut evicted, mut saved) = (0, 0, 0);
    for seed in 0..seeds {
        println!("seed {seed}");
        let mut run = Run::new(seed, [6_000, 12_000, 100_000][seed as usize % 3]);
        for _ in 0..300 {
            run.act();
            let metrics = &run.node().store.0.metrics;
            saved = saved.max(metrics.engine_blocks.get());
            moved = moved.max(metrics.moved_bytes.get());
            evicted = evicted.max(metrics.evicted_blocks.get());
        }
    }
    assert!(moved > 0 && evicted > 0 && saved > 0);
}
