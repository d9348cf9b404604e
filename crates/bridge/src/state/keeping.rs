//! Saving whose prompts an engine has that cannot keep tenants apart, before it gets them.
//!
//! Routers keep the record, since another bridge may take this one's place. All must answer before
//! it changes, since any of them may know of another user.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::bail;
use futures_util::future::join_all;
use quillpath_core::Namespace;
use quillpath_core::catalog::Barred;
use quillpath_core::ledger::{Keeper, Kept};
use quillpath_core::task::Task;
use quillpath_core::wire::{FromRouter, ToRouter};
use quillpath_engine::Sharing;
use quillpath_node::clock::now;
use quillpath_node::ledger::unix_time;
use tokio::net::lookup_host;
use tokio::time::{sleep, timeout};

use super::Bridge;
use crate::timing::TICK;

/// For an answer that may have to wait for a disk.
const PATIENCE: Duration = Duration::from_secs(3);

impl Bridge {
    /// Must be asked just before each prompt goes to the engine. It waits for any trial that is under
    /// way, and for the engine's record. A prompt that `is_cold` hits nothing. Returns the run that
    /// may have the prompt.
    pub async fn admit(
        &self,
        namespace: &Namespace,
        task: Task,
        is_cold: bool,
    ) -> Result<u64, Barred> {
        loop {
            let run = self.current_run();
            let unsaved = {
                let state = &mut *self.state.lock();
                let ledger = self.uplink.ledger().get();
                self.heed(state, &ledger);
                match state.facts.isolation.sharing_of(task) {
                    Sharing::Untried => None,
                    // It was written for an engine that has been replaced since.
                    Sharing::Uncached if !is_cold => return Err(Barred::NoOwner),
                    _ => {
                        let users = ledger.users_of(namespace);
                        let kept = state.facts.isolation.judge(namespace, users, task)?;
                        let record = ledger.members.keeper(state.facts.isolation.engine());
                        if kept == Kept::default() || state.saved.vouches_for(&record, kept) {
                            state.facts.isolation.add_users(users);
                            return Ok(run);
                        }
                        Some(kept)
                    }
                }
            };
            match unsaved {
                None => sleep(TICK / 10).await,
                // Boxed, so that other jobs carry no room for it.
                Some(kept) => Box::pin(self.save_record(kept)).await?,
            }
        }
    }

    /// The same for what uses only the engine's tokeniser, and so needs only the right model.
    pub async fn await_listing(&self) -> u64 {
        loop {
            let run = self.current_run();
            if self.facts().is_listed {
                return run;
            }
            sleep(TICK / 10).await;
        }
    }

    /// Adds to the engine's record, and returns all of it.
    pub fn add_to_record(&self, engine: u64, kept: Kept) -> Keeper {
        let ledger = self.uplink.ledger();
        if !ledger.get().members.keeper(engine).kept().covers(kept) {
            let (name, run) = (self.args.holder.name(), self.uplink.incarnation());
            let address = (!self.args.is_listed()).then(|| self.engine.target.address());
            let lister = (&*name, address.as_deref(), run);
            ledger.change(|it| it.members.list_keeper(engine, lister, kept, unix_time()));
        }
        ledger.get().members.keeper(engine)
    }

    /// Succeeds once the record covers `kept` on a router's disk, or has gained something else.
    async fn save_record(&self, kept: Kept) -> Result<(), Barred> {
        let came = now();
        let mut last_silent = self.saving.lock().await;
        let engine = self.facts().isolation.engine();
        let latest = || self.uplink.ledger().get().members.keeper(engine);
        let known = latest();
        if self.state.lock().saved.vouches_for(&known, kept) {
            return Ok(());
        } else if !known.kept().covers(kept) {
            // All who waited for a try share its failure, or each would wait for one of its own.
            if last_silent.is_none_or(|(ended, _)| ended <= came) {
                let answers = self.trade_with_all(engine, &known).await;
                *last_silent = answers.iter().position(Option::is_none).map(|at| (now(), at));
            }
            if let Some((_, at)) = *last_silent {
                let router = &self.args.holder.routers[at];
                return Err(Barred::Unrecorded(format!("the router {router} does not answer")));
            } else if latest().kept() != known.kept() {
                return Ok(());
            }
        }
        let record = self.add_to_record(engine, kept);
        if !self.trade_with_all(engine, &record).await.contains(&Some(true)) {
            return Err(Barred::Unrecorded("no router can write to its --data folder".into()));
        }
        self.state.lock().saved = record;
        Ok(())
    }

    /// For each entry of `--routers` that answers, whether a router there has saved the record.
    async fn trade_with_all(&self, engine: u64, own: &Keeper) -> Vec<Option<bool>> {
        let trade = async |it| timeout(PATIENCE, self.trade(it, engine, own)).await.ok()?.ok();
        let ask = async |entry: &String| {
            let routers = timeout(PATIENCE, lookup_host(entry)).await.ok()?.ok()?;
            join_all(routers.map(trade)).await.into_iter().max()?
        };
        join_all(self.args.holder.routers.iter().map(ask)).await
    }

    /// Trades records with a router, and says whether that has saved the sum.
    async fn trade(&self, router: SocketAddr, engine: u64, own: &Keeper) -> anyhow::Result<bool> {
        let (sender, mut receiver) = self.network.dial(&router.to_string()).await?;
        _ = sender.send(&ToRouter::Keeper(engine, Box::new(own.clone())));
        let Some(FromRouter::Keeper { keeper, is_saved }) = receiver.recv().await else {
            bail!("the router at {router} hung up");
        };
        self.uplink.ledger().change(|it| it.members.merge_keeper(engine, *keeper));
        Ok(is_saved)
    }
}
