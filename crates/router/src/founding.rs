//! Keeps what a router defined in a cluster of its own out of one that it joins later.

use std::path::Path;

use anyhow::Result;

use quillpath_node::ledger::SharedLedger;
use quillpath_node::state::StateFile;

/// Whether the folder's ledger was last that of a router which joined no other cluster.
/// Earlier releases did not say.
const FILE: &str = "founder.json";

/// As [`SharedLedger::keep_in`], but a router that was a founder, and now joins, brings no models.
pub fn keep_ledger(ledger: &SharedLedger, folder: &Path, is_founder: bool) -> Result<()> {
    let file = StateFile::new(folder, FILE);
    file.set_aside_if_damaged()?;
    let was_founder: Option<bool> = file.load()?;
    match (is_founder, was_founder) {
        (true, _) | (false, Some(false)) => ledger.keep_in(folder)?,
        (false, Some(true)) => ledger.keep_tenants_in(folder)?,
        (false, None) => ledger.keep_doubtfully_in(folder)?,
    }
    if Some(is_founder) != was_founder {
        let ledger = ledger.clone();
        tokio::spawn(async move {
            // Until the cluster's models have replaced them, the file still holds the router's own.
            // Earlier releases saved no listing, so one shows that they have been replaced.
            if !is_founder {
                _ = ledger.subscribe().wait_for(|it| it.listings().next().is_some()).await;
                ledger.saved().await;
            }
            if let Err(error) = file.save_in_background(is_founder).await {
                tracing::error!("{error:#}");
            }
        });
    }
    Ok(())
}
