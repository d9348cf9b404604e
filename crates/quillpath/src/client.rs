//! How commands reach a router's admin API.

use std::path::PathBuf;

use anyhow::Context;
use quillpath_load::{AdminClient, Declined};
use quillpath_router::admin::{Status, Ticket};

use crate::up;

#[derive(clap::Args)]
pub struct RouterArgs {
    /// A router's admin address
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:8001")]
    admin: String,

    /// Use the routers that `quillpath up` started in this folder instead
    #[arg(long, conflicts_with = "admin")]
    pub dir: Option<PathBuf>,

    /// File with the admin API's bearer token [default: with --dir, the routers' own]
    #[arg(long, value_name = "FILE")]
    admin_token_file: Option<PathBuf>,
}

impl RouterArgs {
    /// A client, and the URL of each router's admin API.
    pub fn connect(&self) -> anyhow::Result<(AdminClient, Vec<String>)> {
        let listed = self.dir.as_deref().map(up::routers_in).transpose()?.unwrap_or_default();
        let their_token = listed.first().and_then(up::Node::admin_token_file);
        let client = AdminClient::new(self.admin_token_file.as_deref().or(their_token))?;
        let routers = match self.dir {
            Some(_) => listed.into_iter().map(|router| router.admin).collect(),
            None => vec![url_of(&self.admin)],
        };
        Ok((client, routers))
    }
}

pub fn url_of(admin: &str) -> String {
    if admin.contains("://") { admin.into() } else { format!("http://{admin}") }
}

/// The status with which an admin API has answered, if it has.
pub fn status_of(error: &anyhow::Error) -> Option<u16> {
    error.downcast_ref::<Declined>().map(|it| it.0.as_u16())
}

/// The `path` of an order, with a ticket by which it lapses when this client stops waiting for it.
pub async fn ticketed(client: &AdminClient, admin: &str, path: &str) -> anyhow::Result<String> {
    match client.get(admin, "/ticket").await {
        Ok(reply) => {
            let Ticket { until } = serde_json::from_slice(&reply)
                .with_context(|| format!("{admin} is not a router of this version of Quillpath"))?;
            Ok(format!("{path}?until={until}"))
        }
        // During an upgrade, some routers give none yet.
        Err(error) if status_of(&error) == Some(404) => Ok(path.into()),
        Err(error) => Err(error),
    }
}

/// Posts an order to a router, with a ticket.
pub async fn give_order(
    client: &AdminClient,
    admin: &str,
    path: &str,
    body: &str,
) -> anyhow::Result<()> {
    client.post(admin, &ticketed(client, admin, path).await?, body).await.map(drop)
}

/// The status of the router whose admin API is at the URL `admin`.
pub async fn router_status(client: &AdminClient, admin: &str) -> anyhow::Result<Status> {
    serde_json::from_slice(&client.get(admin, "/status").await?)
        .with_context(|| format!("{admin} is not a router of this version of Quillpath"))
}
