//! `quillpath node retire`: has a running store hand all of its blocks over for good.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail};
use quillpath_load::AdminClient;
use quillpath_store::retiring::{PATH, Retirement};

use crate::client::url_of;
use crate::output::say;

const LOOK_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Args {
    /// The store's own admin address
    #[arg(value_name = "HOST:PORT")]
    store: String,

    /// File with its admin API's bearer token
    #[arg(long, value_name = "FILE")]
    admin_token_file: Option<PathBuf>,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let (client, store) =
        (AdminClient::new(args.admin_token_file.as_deref())?, url_of(&args.store));
    client.post(&store, PATH, "").await.context("no store of this release took the request")?;
    loop {
        match serde_json::from_slice(&client.get(&store, PATH).await?)? {
            Retirement::UnderWay => tokio::time::sleep(LOOK_INTERVAL).await,
            Retirement::NotAsked => {
                bail!("the store has restarted, so keep its disk and try again")
            }
            Retirement::Failed(why) => bail!("{why}. Keep its disk, and try again"),
            Retirement::Done => break,
        }
    }
    say!("Other stores have all of its blocks. Stop it, wipe its disk and forget it.");
    Ok(())
}
