//! Watching the engines that no bridge has. Only their health is asked for, so they stay unused.

use std::time::Duration;

use foldhash::{HashMap, HashSet};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::Target;
use crate::engine::Engine;

const INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Lookout(HashMap<u64, watch::Receiver<bool>>);

impl Lookout {
    /// Watches only these from now on, and gives the digests of those that answer.
    pub fn watch<'a>(&mut self, engines: impl Iterator<Item = (&'a Target, u64)>) -> HashSet<u64> {
        let keep = |(target, it)| (it, self.0.remove(&it).unwrap_or_else(|| look_at(target)));
        self.0 = engines.map(keep).collect();
        self.0.iter().filter(|(_, answers)| *answers.borrow()).map(|(&it, _)| it).collect()
    }
}

fn look_at(target: &Target) -> watch::Receiver<bool> {
    let (engine, (news, answers)) = (Engine::new(target.clone(), None), watch::channel(false));
    tokio::spawn(async move {
        while !news.is_closed() {
            let check = timeout(2 * INTERVAL, engine.check_health()).await;
            news.send_replace(matches!(check, Ok(Ok(()))));
            sleep(INTERVAL).await;
        }
    });
    answers
}
