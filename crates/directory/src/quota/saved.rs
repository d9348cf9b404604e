//! Keeps the usage that still counts on disk, for when no other router has it.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use quillpath_core::Time;
use quillpath_core::quota::{Replica, Wants};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::Quotas;
use quillpath_node::clock;
use quillpath_node::ledger::unix_time;
use quillpath_node::state::{StateFile, on_own_thread};

const FILE: &str = "usage.json";
const INTERVAL: Duration = Duration::from_secs(1);
/// With very many tenants, saving takes no more than one part in so many of the time.
const REST: u32 = 20;
/// How long a router that stops waits for its disk.
const LAST_WRITE_TIME: Duration = Duration::from_secs(1);

#[derive(Default, Serialize, Deserialize)]
struct Saved {
    unix_time: Duration,
    /// The host's boot, and the time since. Unlike the wall clock, nobody can step that.
    #[serde(default)]
    boot: Option<(String, Time)>,
    replicas: Vec<Replica>,
    /// What they may lack.
    #[serde(default)]
    wants: Wants,
}

impl Saved {
    /// `None` unless it was saved since this host booted.
    fn sure_age(&self) -> Option<Duration> {
        let ((then, saved_at), (this, now)) = (self.boot.as_ref()?, boot()?);
        (*then == this).then(|| now - *saved_at)
    }
}

fn boot() -> Option<(String, Time)> {
    Some((std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?, clock::now()))
}

pub struct UsageFile(StateFile);

impl Quotas {
    /// Takes in what was saved in `folder`. No router may have linked yet, as this would not
    /// take its counts from a file.
    pub fn restore(&self, folder: &Path) -> Result<UsageFile> {
        let file = StateFile::new(folder, FILE);
        file.set_aside_if_damaged()?;
        let saved: Saved = file.load()?;
        let sure_age = saved.sure_age();
        let age = sure_age.unwrap_or_else(|| unix_time().saturating_sub(saved.unix_time));
        for replica in saved.replicas {
            self.state.lock().arbiter.take_in(clock::now(), replica.aged(age));
        }
        // A wrong wall clock may have expired what still counts, so others must then send it all.
        if sure_age.is_some() {
            self.state.lock().arbiter.has_copy(&saved.wants);
        }
        Ok(UsageFile(file))
    }

    fn save(&self, file: &StateFile) -> Result<()> {
        let wants = self.state.lock().arbiter.wants_of_copy();
        let replicas = self.replicas();
        file.save(&Saved { unix_time: unix_time(), boot: boot(), replicas, wants })
    }

    /// Saves the usage regularly while `work` runs, and once more when it has ended.
    pub async fn saving(self: &Arc<Self>, file: Option<UsageFile>, work: impl Future<Output = ()>) {
        let Some(UsageFile(file)) = file else { return work.await };
        let ended = CancellationToken::new();
        let working = async {
            work.await;
            ended.cancel();
            sleep(LAST_WRITE_TIME).await;
        };
        let saving = async {
            let (mut is_failing, mut saved_mark) = (false, 0);
            loop {
                let (is_last, began) = (ended.is_cancelled(), Instant::now());
                let mark = self.state.lock().arbiter.changes();
                // What the file has expires by itself, and a day's usage is there all night.
                if mark != 0 && (mark != saved_mark || is_failing || is_last) {
                    let (quotas, file) = (self.clone(), file.clone());
                    let saved = on_own_thread(move || quotas.save(&file)).await;
                    let outcome = saved.map_err(Into::into).flatten();
                    if let (Err(error), false) = (&outcome, is_failing) {
                        tracing::error!("a restart may forget tenants' usage: {error:#}");
                    }
                    (is_failing, saved_mark) = (outcome.is_err(), mark);
                }
                if is_last {
                    break;
                }
                let rest = INTERVAL.max(REST * began.elapsed().min(INTERVAL));
                ended.run_until_cancelled(sleep(rest)).await;
            }
        };
        tokio::select! {
            () = working => {}
            () = saving => {}
        }
    }
}
