//! What every subcommand's process sets up: limits and a runtime.

use std::cell::Cell;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use rustix::process::{self, Pid, Resource, Rlimit, Signal};
use tokio::runtime::Builder;

/// Holds the pid of the `up` that started this node, or of the node that started this watcher. It is
/// not a flag, since a node that is started again from its `argv` has another parent.
pub const LAUNCHER_VARIABLE: &str = "QUILLPATH_LAUNCHER_PID";

/// With `RUST_BACKTRACE` set for panics, every error would record its stack too, though none is shown.
/// Each refused dial is an error. Call it before there is a second thread.
#[expect(unsafe_code, reason = "only the environment switches that off")]
pub fn keep_errors_cheap() {
    // SAFETY: no other thread reads the environment yet.
    unsafe { std::env::set_var("RUST_LIB_BACKTRACE", "0") }
}

pub fn prepare() -> anyhow::Result<()> {
    raise_open_files_limit()?;
    die_with_launcher()
}

/// The usual soft limit of 1,024 is there for programs that call `select`.
fn raise_open_files_limit() -> anyhow::Result<()> {
    let Rlimit { maximum, .. } = process::getrlimit(Resource::Nofile);
    process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })
        .context("cannot raise the limit on open files")
}

/// Covers the one way for `up` to end without stopping its nodes: being killed.
fn die_with_launcher() -> anyhow::Result<()> {
    if std::env::var_os(LAUNCHER_VARIABLE).is_none() {
        return Ok(());
    }
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(process::getppid() == launcher(), "the `quillpath up` that started this node is gone");
    Ok(())
}

pub fn launcher() -> Option<Pid> {
    Pid::from_raw(std::env::var(LAUNCHER_VARIABLE).ok()?.parse().ok()?)
}

/// Huge pages save a busy process a few percent of its CPU, and cost each of a thousand workers 8 MB.
pub fn allow_huge_pages(allow: bool) {
    // It is only advice, which some sandboxes refuse.
    rustix::thread::disable_transparent_huge_pages(!allow).ok();
}

pub fn on_one_thread(main: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    block_on(Builder::new_current_thread().max_blocking_threads(4), main)
}

pub fn on_every_core(main: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    allow_huge_pages(true);
    block_on(&mut Builder::new_multi_thread(), main)
}

/// In a virtual machine the first touch of a huge page can take 10 ms, and
/// each thread holds several that are mostly unused.
pub fn without_huge_pages(main: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    block_on(&mut Builder::new_multi_thread(), main)
}

/// Thousands of streams spend a quarter of their time on finding small pages, so a router that has them
/// takes huge ones. Any other does not, and has the allocator give freed memory back. By itself that
/// happens only while it is in use, so a router would keep what its last burst took.
fn tend_memory() {
    const LOOKS_A_SECOND: u32 = 4;
    const MANY_BATCHES_A_SECOND: usize = 8_000;
    for look in (0..LOOKS_A_SECOND).cycle() {
        std::thread::sleep(Duration::from_secs(1) / LOOKS_A_SECOND);
        // The API sets this while requests hold over half of their memory.
        let is_scarce = mimalloc::option_get(mimalloc::sys::mi_option_purge_delay) == 0;
        let batches = quillpath_node::cores::take_batches() * LOOKS_A_SECOND as usize;
        let is_crowded = batches >= MANY_BATCHES_A_SECOND && !is_scarce;
        allow_huge_pages(is_crowded);
        if look == 0 && !is_crowded {
            mimalloc::collect(true);
        }
    }
}

pub fn as_router(main: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    std::thread::Builder::new().name("allocator".into()).spawn(tend_memory)?;
    thread_local!(static TIDIED: Cell<Instant> = Cell::new(Instant::now()));
    // Only a thread itself can give up its empty pages.
    let tidy = || {
        if TIDIED.get().elapsed() >= Duration::from_millis(100) {
            mimalloc::collect(false);
            TIDIED.set(Instant::now());
        }
    };
    block_on(Builder::new_multi_thread().on_thread_park(tidy), async {
        quillpath_node::cores::start(tidy).context("cannot start the threads for clients")?;
        main.await
    })
}

const IDLE_THREADS_LIFE: Duration = Duration::from_secs(30);

fn block_on(
    builder: &mut Builder,
    main: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    builder.enable_all().thread_keep_alive(IDLE_THREADS_LIFE);
    let runtime = builder.build().context("cannot start the runtime")?;
    // Blocking work that can have no new thread waits for an old one, but panics if there is none.
    runtime.spawn(async {
        while tokio::task::spawn_blocking(|| ()).await.is_ok() {
            tokio::time::sleep(IDLE_THREADS_LIFE / 3).await;
        }
    });
    let outcome = runtime.block_on(main);
    // The role has drained, and the process is about to end. Shutting the runtime down would make
    // any thread panic that still uses its timers or awaits its tasks.
    std::mem::forget(runtime);
    outcome
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_that_outlasts_the_main_task_can_still_use_the_runtime() {
        let ((stop, stopped), (finish, finished)) = (flume::bounded::<()>(0), flume::bounded(1));
        let main = async {
            let (begin, begun) = flume::bounded(1);
            tokio::task::spawn_blocking(move || {
                _ = (begin.send(()), stopped.recv());
                let nap = tokio::spawn(tokio::time::sleep(Duration::from_millis(50)));
                finish.send(tokio::runtime::Handle::current().block_on(nap).is_ok())
            });
            Ok(begun.recv()?)
        };
        without_huge_pages(main).unwrap();
        drop(stop);
        assert_eq!(finished.recv(), Ok(true));
    }
}
