//! Measures one index on one shape. Each trial has a process to itself, so its memory is its own.

use std::hint::black_box;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use fastrand::Rng;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::contenders::{Answer, CANDIDATES, Contender};
use crate::history::{Prompt, Shape, Traffic, Worker};

const UPDATES_PER_WORKER_PER_S: f64 = 5000.0;
const READERS: usize = 2;
/// The mean gap for one reader: 40,000 lookups a second in all, if the index allows. Gaps are random,
/// because even ones fall into step with the kernel's tick, which then lands in 1% of lookups.
const LOOKUP_INTERVAL: Duration = Duration::from_micros(50);
/// Lightly loaded workers whose overlap a route decision also asks for.
const ASKED: usize = 8;
const CHECKED_QUERIES: usize = 1000;
/// Rounds after which a writer waits for an index that queues its events.
const ROUNDS_PER_FLUSH: u64 = 4;

#[derive(Clone, Copy)]
pub struct Setup {
    pub shape: Shape,
    pub workers: u32,
    pub blocks: u32,
    pub threads: usize,
    pub phase: Duration,
    /// Also time lookups while a tenth of the workers are forgotten and rebuilt, over and over.
    pub resync: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Latency {
    pub p50_us: f64,
    pub p99_us: f64,
    pub p999_us: f64,
    /// The rate that the writers kept up meanwhile.
    pub updates_per_s: f64,
}

#[derive(Serialize, Deserialize)]
pub struct Figures {
    pub cpu_ns_per_update: f64,
    pub blocks_per_event: f64,
    pub wire_bytes_per_update: f64,
    pub memory_bytes: u64,
    pub idle: Latency,
    pub busy: Latency,
    pub resyncing: Option<Latency>,
    pub forget_ms: f64,
    pub checked: u64,
    pub wrong: u64,
}

struct Trial<C> {
    setup: Setup,
    traffic: Traffic,
    index: C,
}

pub fn run<C: Contender>(setup: Setup) -> anyhow::Result<Figures> {
    let traffic = Traffic::new(setup.shape, setup.workers, setup.blocks);
    let trial = Trial { setup, traffic, index: C::new(setup.workers, setup.threads) };
    let mut workers: Vec<_> = (0..setup.workers).map(Worker::new).collect();

    // Filling a worker stores all its blocks, and a turnover evicts and stores as many again.
    trial.in_parallel(&mut workers, |share| {
        let goal = 3 * u64::from(setup.blocks) * share.len() as u64;
        trial.write(share, |updates| updates < goal)
    });
    let memory_bytes = crate::proc_bytes("/proc/self/status", "VmRSS:")?;
    let mut wrong = trial.count_wrong(&workers);

    let (cpu_ns_per_update, blocks_per_event, wire_bytes_per_update) =
        trial.time_updates(&mut workers);
    let queries = trial.queries(&workers, 100_000);
    let idle = trial.time_lookups(&queries, &mut [], &[]);
    let busy = trial.time_lookups(&queries, &mut workers, &[]);
    let (resyncing, others) = workers.split_at_mut(setup.workers.div_ceil(10) as usize);
    let resyncing = setup.resync.then(|| trial.time_lookups(&queries, others, resyncing));

    let began = Instant::now();
    trial.index.forget(0);
    let forget_ms = began.elapsed().as_secs_f64() * 1e3;
    trial.rebuild(&workers[0]);
    wrong += trial.count_wrong(&workers);
    let checked = 2 * CHECKED_QUERIES as u64 * u64::from(setup.workers + 1);
    // Freeing a peer's tens of gigabytes takes longer than the trial.
    std::mem::forget(trial);
    Ok(Figures {
        cpu_ns_per_update,
        blocks_per_event,
        wire_bytes_per_update,
        memory_bytes,
        idle,
        busy,
        resyncing,
        forget_ms,
        checked,
        wrong,
    })
}

fn process_cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is positive")
}

impl<C: Contender> Trial<C> {
    fn queries(&self, workers: &[Worker], count: usize) -> Vec<Prompt> {
        self.traffic.queries(workers, count, &mut Rng::with_seed(1))
    }

    fn answer(&self) -> Answer {
        Answer { overlaps: vec![0; self.setup.workers as usize], ..Answer::default() }
    }

    fn in_parallel(
        &self,
        workers: &mut [Worker],
        work: impl Fn(&mut [Worker]) -> u64 + Sync,
    ) -> u64 {
        let share = workers.len().div_ceil(self.setup.threads).max(1);
        thread::scope(|scope| {
            let threads: Vec<_> =
                workers.chunks_mut(share).map(|share| scope.spawn(|| work(share))).collect();
            threads.into_iter().map(|thread| thread.join().expect("panics abort")).sum()
        })
    }

    /// Applies the workers' batches in turn, for as long as `go_on` says given the updates so far.
    fn write(&self, workers: &mut [Worker], mut go_on: impl FnMut(u64) -> bool) -> u64 {
        let (mut changes, mut events, mut updates) = (Vec::new(), Vec::new(), 0);
        'rounds: for round in 1.. {
            for worker in &mut *workers {
                if !go_on(updates) {
                    break 'rounds;
                }
                updates += worker.next_batch(&self.traffic, &mut changes);
                events.clear();
                events.extend(changes.iter().map(|&change| C::event(worker.number, change)));
                self.index.apply(worker.number, &mut events);
            }
            if round % ROUNDS_PER_FLUSH == 0 {
                self.index.flush();
            }
        }
        self.index.flush();
        updates
    }

    fn rebuild(&self, worker: &Worker) {
        let mut events =
            worker.snapshot().into_iter().map(|change| C::event(worker.number, change)).collect();
        self.index.apply(worker.number, &mut events);
        self.index.flush();
    }

    /// Applies a further fifth of a turnover from one thread. Making the events is not timed.
    fn time_updates(&self, workers: &mut [Worker]) -> (f64, f64, f64) {
        let (mut cpu, mut updates, mut count, mut bytes) = (Duration::ZERO, 0, 0, 0);
        let mut changes = Vec::new();
        while updates < u64::from(self.setup.blocks) * workers.len() as u64 * 2 / 5 {
            let batch = |worker: &mut Worker| {
                updates += worker.next_batch(&self.traffic, &mut changes);
                changes.iter().map(|&change| C::event(worker.number, change)).collect()
            };
            let mut batches: Vec<Vec<_>> = workers.iter_mut().map(batch).collect();
            count += batches.iter().map(Vec::len).sum::<usize>();
            bytes += batches.iter().flatten().map(C::wire_bytes).sum::<usize>();
            let began = process_cpu();
            (0..).zip(&mut batches).for_each(|(worker, events)| self.index.apply(worker, events));
            self.index.flush();
            cpu += process_cpu() - began;
        }
        let updates = updates as f64;
        (cpu.as_nanos() as f64 / updates, updates / count as f64, bytes as f64 / updates)
    }

    fn time_lookups(
        &self,
        queries: &[Prompt],
        churning: &mut [Worker],
        resyncing: &[Worker],
    ) -> Latency {
        let (began, done) = (Instant::now(), &AtomicBool::new(false));
        let pace = |share: &mut [Worker]| {
            let rate = UPDATES_PER_WORKER_PER_S * share.len() as f64;
            self.write(share, |updates| {
                let ahead =
                    Duration::from_secs_f64(updates as f64 / rate).saturating_sub(began.elapsed());
                if ahead > Duration::from_millis(1) {
                    thread::sleep(ahead);
                }
                began.elapsed() < self.setup.phase
            })
        };
        thread::scope(|scope| {
            let shares = queries.chunks(queries.len() / READERS).zip(0..);
            let readers: Vec<_> = shares
                .map(|(share, seed)| scope.spawn(move || self.read(share, seed, began)))
                .collect();
            scope.spawn(|| {
                for worker in resyncing.iter().cycle().take_while(|_| !done.load(Relaxed)) {
                    self.index.forget(worker.number);
                    self.rebuild(worker);
                }
            });
            let updates_per_s =
                self.in_parallel(churning, pace) as f64 / began.elapsed().as_secs_f64();
            let mut times: Vec<_> = readers
                .into_iter()
                .flat_map(|reader| reader.join().expect("panics abort"))
                .collect();
            done.store(true, Relaxed);
            times.sort_unstable();
            let at = |per_mille: usize| times[times.len() * per_mille / 1000].as_secs_f64() * 1e6;
            Latency { p50_us: at(500), p99_us: at(990), p999_us: at(999), updates_per_s }
        })
    }

    /// Times each lookup from its own start, so that a slow index is not also charged for a queue.
    fn read(&self, queries: &[Prompt], seed: u64, began: Instant) -> Vec<Duration> {
        let (mut rng, mut answer) = (Rng::with_seed(seed), self.answer());
        let mut due = Duration::ZERO;
        let (mut keys, mut times) = (Vec::new(), Vec::new());
        for query in queries.iter().cycle().take_while(|_| began.elapsed() < self.setup.phase) {
            keys.clear();
            query.hashes().for_each(|hash| keys.push(C::key(hash)));
            let (spin, asked) = (rng.u64(..), [(); ASKED].map(|()| rng.u32(..self.setup.workers)));
            due += LOOKUP_INTERVAL.mul_f64(-(1.0 - rng.f64()).ln());
            while began.elapsed() < due {
                std::hint::spin_loop();
            }
            let start = Instant::now();
            self.index.lookup(&keys, spin, &asked, black_box(&mut answer));
            times.push(start.elapsed());
        }
        times
    }

    /// Compares every worker's overlap, and each list of candidates, with what the workers hold.
    fn count_wrong(&self, workers: &[Worker]) -> u64 {
        let (everyone, mut answer): (Vec<_>, _) =
            ((0..self.setup.workers).collect(), self.answer());
        let mut wrong = 0;
        for (spin, query) in (0..).zip(self.queries(workers, CHECKED_QUERIES)) {
            self.index.lookup(
                &query.hashes().map(C::key).collect::<Vec<_>>(),
                spin,
                &everyone,
                &mut answer,
            );
            let mut truth: Vec<_> = workers.iter().map(|worker| worker.overlap(&query)).collect();
            wrong += truth
                .iter()
                .zip(&answer.overlaps)
                .filter(|(truth, answer)| truth != answer)
                .count();

            let mut found = answer.deepest.clone();
            found.retain(|&(worker, overlap)| {
                std::mem::take(&mut truth[worker as usize]) == overlap
            });
            found.iter().for_each(|&(worker, overlap)| truth[worker as usize] = overlap);
            truth.sort_unstable_by(|a, b| b.cmp(a));
            let best = truth.into_iter().take(CANDIDATES).filter(|&overlap| overlap > 0);
            wrong += usize::from(
                found.len() < answer.deepest.len() || !best.eq(found.iter().map(|found| found.1)),
            );
        }
        wrong as u64
    }
}
