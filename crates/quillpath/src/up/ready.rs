//! Waits until a new cluster can be used.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::bail;
use quillpath_load::AdminClient;
use tokio::time::{Instant, sleep};

use super::children::log_excerpt;
use super::{Node, Role};
use crate::client::router_status;

const POLL_INTERVAL: Duration = Duration::from_millis(25);
const WARNING_INTERVAL: Duration = Duration::from_secs(15);

/// Returns once every node says that it is ready, and every router credits every other node.
pub async fn wait(nodes: &[Node], client: &AdminClient, limit: Duration) -> anyhow::Result<()> {
    let deadline = Instant::now() + limit;
    let mut next_warning = Instant::now() + WARNING_INTERVAL;
    // Routers come last: they can only know of nodes that are up.
    let (routers, holders): (Vec<_>, Vec<_>) = nodes.iter().partition(|n| n.role == Role::Router);
    for node in holders.iter().chain(&routers) {
        while let Err(cause) = check(node, &holders, client).await {
            if Instant::now() >= deadline {
                let excerpt = log_excerpt(&node.log);
                bail!("{} was not ready within {limit:?}: {cause:#}\n{excerpt}", node.name);
            }
            if Instant::now() >= next_warning {
                next_warning += WARNING_INTERVAL;
                tracing::warn!("still waiting for {}; {}", node.name, log_excerpt(&node.log));
            }
            sleep(POLL_INTERVAL).await;
        }
    }
    Ok(())
}

async fn check(node: &Node, holders: &[&Node], client: &AdminClient) -> anyhow::Result<()> {
    client.get(&node.admin, "/ready").await?;
    if node.role == Role::Router {
        let status = router_status(client, &node.admin).await?;
        let credited: HashSet<&str> =
            status.nodes.iter().filter(|known| known.credited).map(|known| &*known.name).collect();
        if let Some(missing) = holders.iter().find(|holder| !credited.contains(&*holder.name)) {
            bail!("it has not caught up with {}", missing.name);
        }
    }
    Ok(())
}
