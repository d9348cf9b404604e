//! What `up` and `status` ask of a router.

use anyhow::Context;
use quillpath_load::AdminClient;
use quillpath_server::router::admin::Status;

/// The status of the router whose admin API is at the URL `admin`.
pub async fn router_status(client: &AdminClient, admin: &str) -> anyhow::Result<Status> {
    serde_json::from_slice(&client.get(admin, "/status").await?)
        .with_context(|| format!("{admin} is not a router of this version of Quillpath"))
}
