//! The tasks that find out an engine's facts, and keep them true.

mod blocks;
mod events;
mod health;
mod passing;
mod salt_check;
mod seats;
mod survey;

use std::ops::Deref;
use std::sync::Arc;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};

use crate::state::Bridge;

pub struct Watch(pub Arc<Bridge>);

impl Deref for Watch {
    type Target = Bridge;

    fn deref(&self) -> &Bridge {
        &self.0
    }
}

impl Watch {
    /// Returns without an error once the engine serves another model, if the bridge is to follow it.
    pub async fn run(&self) -> anyhow::Result<()> {
        let chores = [
            self.check_health().boxed(),
            self.read_gauges().boxed(),
            self.check_salts().boxed(),
            self.keep_time().boxed(),
            self.stir().boxed(),
            self.follow_ledger().boxed(),
        ];
        let chores = chores.into_iter().map(|chore| chore.map(Ok).boxed());
        let all =
            [self.follow_events().boxed(), self.move_blocks().boxed()].into_iter().chain(chores);
        // Unlike `select!`, this polls only the one whose timer is due.
        FuturesUnordered::from_iter(all).select_next_some().await
    }

    /// Keeps the salts, the owner's id, any drain and the engine's record in step with the ledger.
    async fn follow_ledger(&self) {
        let mut changes = self.uplink.ledger().subscribe();
        loop {
            let ledger = changes.borrow_and_update().clone();
            self.change(|state| self.heed(state, &ledger));
            self.heed_drain();
            self.renew_record();
            changes.changed().await.expect("the uplink has the ledger");
        }
    }
}
