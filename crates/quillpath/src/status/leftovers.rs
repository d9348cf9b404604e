//! What is left on the stores' disks for names that the tenants file lacks.

use std::time::Duration;

use quillpath_load::AdminClient;
use quillpath_router::admin::Leftovers;

/// A store that hangs must not hold the report up for long.
const PATIENCE: Duration = Duration::from_secs(1);

/// A line for the report, if there are any. The stores count them only when they are asked.
pub async fn leftovers(client: &AdminClient, admin: &str) -> Option<String> {
    let Ok(reply) = tokio::time::timeout(PATIENCE, client.get(admin, "/leftovers")).await else {
        return Some("The stores have not said in time what they hold for unlisted names.".into());
    };
    let Leftovers { names, .. } = serde_json::from_slice(&reply.ok()?).ok()?;
    let blocks: u64 = names.iter().map(|it| it.blocks).sum();
    let megabytes = names.iter().map(|it| it.bytes).sum::<u64>() as f64 / 1e6;
    (!names.is_empty()).then(|| {
        format!(
            "The stores hold {blocks} blocks ({megabytes:.1} MB) of {} name(s) that the tenants \
             file lacks. `quillpath tenant prune` erases them.",
            names.len()
        )
    })
}
