//! What this process may use of its machine, from which defaults follow.

use rustix::process::{Resource, getrlimit};
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

/// The host's memory, or the limit of the process's cgroup if that is less.
pub fn memory_bytes() -> usize {
    let (mut system, own) =
        (System::new().expect("Linux has /proc"), Pid::from_u32(std::process::id()));
    system.refresh_memory();
    let processes = ProcessesToUpdate::Some(&[own]);
    system.refresh_processes_specifics(processes, false, ProcessRefreshKind::nothing());
    let limits = system.process(own).and_then(|process| process.cgroup_limits());
    limits.map_or(system.total_memory(), |limits| limits.total_memory) as usize
}

/// How the limit on open files is divided, so that no use of them can starve another.
pub struct OpenFiles {
    pub clients: usize,
    pub admin: usize,
}

impl OpenFiles {
    pub fn of_process() -> Self {
        Self::within(getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize))
    }

    fn within(limit: usize) -> Self {
        // For the admin port, the links to nodes, and files that are read again. The most is
        // enough for 10,000 workers.
        let reserve = (limit / 4).clamp(512, 32_768).min(limit / 2);
        Self { clients: limit - reserve, admin: (reserve / 4).min(256) }
    }
}
