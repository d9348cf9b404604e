//! Keeps each of a router's I/O threads on cores of its own, while other processes leave room.
//!
//! Left alone, the kernel at times wakes one thread on the core of another while the rest are idle.
//! It waits there for milliseconds, and the runtime wakes no third meanwhile. But a thread that is
//! tied to a core waits as long for another process, so the threads are freed when one turns up.

use std::cell::OnceCell;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use parking_lot::Mutex;
use rustix::process::{Pid, getpid};
use rustix::thread::{CpuSet, gettid, sched_getaffinity, sched_setaffinity};
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::Builder;

const PERIOD: Duration = Duration::from_millis(500);
/// The cores' worth that other processes may use for threads to be tied, and for them to stay so.
const QUIET_CORES: [f64; 2] = [0.15, 0.3];
/// The unit of `/proc/stat`.
const TICK_SECONDS: f64 = 0.01;

pub fn follow(builder: &mut Builder) -> io::Result<()> {
    thread_local!(static LISTED: OnceCell<()> = const { OnceCell::new() });
    let threads = Arc::new(Mutex::new(Vec::new()));
    let list = threads.clone();
    // Only I/O threads park. One for blocking work would inherit the core of the thread that made it.
    builder
        .on_thread_park(move || LISTED.with(|it| *it.get_or_init(|| list.lock().push(gettid()))))
        .on_thread_start(|| _ = allowed().and_then(|cores| sched_setaffinity(None, &cores)));
    // It is only an optimisation, which some sandboxes refuse.
    let watch =
        move || watch(&threads).map_err(|error| tracing::debug!("not tying threads: {error}"));
    thread::Builder::new().name("cores".into()).spawn(watch).map(drop)
}

/// The main thread is never tied, so it has the cores that the operator gave the process.
fn allowed() -> rustix::io::Result<CpuSet> {
    sched_getaffinity(Some(getpid()))
}

fn watch(threads: &Mutex<Vec<Pid>>) -> io::Result<()> {
    let mut were_tied = false;
    loop {
        let allowed = allowed()?;
        let cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect();
        let (began, before) = (Instant::now(), seconds_not_for_others(&cores)?);
        thread::sleep(PERIOD);
        let spent = seconds_not_for_others(&cores)? - before;
        let others = cores.len() as f64 - spent / began.elapsed().as_secs_f64();
        let threads = threads.lock().clone();
        let tie = has_room(threads.len(), cores.len(), others, were_tied);
        if std::mem::replace(&mut were_tied, tie) == tie {
            continue;
        }
        for (position, &thread) in threads.iter().enumerate() {
            let mut own = CpuSet::new();
            cores.iter().skip(position).step_by(threads.len()).for_each(|&core| own.set(core));
            sched_setaffinity(Some(thread), &if tie { own } else { self::allowed()? })?;
        }
    }
}

/// Whether to deal the cores out among the threads, if other processes use `others` of them.
///
/// Under a container's quota there are far more cores than threads. A thread with several can step
/// aside, so the others may then have half of those that are spare.
fn has_room(threads: usize, cores: usize, others: f64, were_tied: bool) -> bool {
    let Some(each @ 1..) = cores.checked_div(threads) else { return false };
    others < QUIET_CORES[usize::from(were_tied)] + (threads * (each - 1)) as f64 / 2.0
}

fn seconds_not_for_others(cores: &[usize]) -> io::Result<f64> {
    let own = clock_gettime(ClockId::ProcessCPUTime);
    let ticks = ticks_with_no_process(&fs::read_to_string("/proc/stat")?, cores);
    Ok(own.tv_sec as f64 + own.tv_nsec as f64 / 1e9 + ticks * TICK_SECONDS)
}

/// The fourth to eighth figures of a core are idle, waiting for I/O, two kinds of interrupt, and stolen.
fn ticks_with_no_process(stat: &str, cores: &[usize]) -> f64 {
    let of_line = |line: &str| {
        let (core, figures) = line.strip_prefix("cpu")?.split_once(' ')?;
        cores.binary_search(&core.parse().ok()?).ok()?;
        figures
            .split(' ')
            .skip(3)
            .take(5)
            .map(|ticks| ticks.parse::<f64>().ok())
            .sum::<Option<f64>>()
    };
    stat.lines().filter_map(of_line).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_are_tied_beside_other_work_only_if_each_gets_several_cores() {
        assert!(has_room(4, 4, 0.1, false));
        assert!(has_room(4, 4, 0.2, true) && !has_room(4, 4, 0.2, false));
        assert!(!has_room(4, 7, 1.0, true));
        assert!(has_room(4, 16, 5.0, false) && !has_room(4, 16, 7.0, true));
        assert!(!has_room(8, 4, 0.0, true) && !has_room(0, 4, 0.0, true));
    }

    #[test]
    fn only_the_given_cores_count_and_not_their_processes() {
        let stat = "cpu  9 9 9 9 9 9 9 9 9 9\ncpu0 9 9 9 9 9 9 9 9 9 9\n\
                    cpu1 9 9 9 100 20 3 4 5 9 9\ncpu12 9 9 9 1000 0 0 0 0 9 9\nintr 9 9 9 9 9\n";
        assert_eq!(ticks_with_no_process(stat, &[1, 12]), 1132.0);
    }
}
