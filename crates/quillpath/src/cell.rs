//! `quillpath cell`: takes a cell out of a fleet, or puts it back.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures_util::future::join_all;
use quillpath_cells::{CellState, CellStatus};
use quillpath_load::AdminClient;
use quillpath_node::args::node_name;
use quillpath_router::admin::{Forget, Steer};

use crate::client::{RouterArgs, give_order, router_status};
use crate::output::{remark, say};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

pub const EXAMPLES: &str = "\
Examples:
  quillpath cell drain b --dir fleet
  quillpath cell fill b --seconds 60 --admin router.b.example:8001 --admin-token-file admin.token

To drain or fill a cell, name one of its own routers. To forget it, name another cell's.";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Move a cell's conversations to the others, and wait until it takes none
    Drain(Move),
    /// Give a drained cell its conversations back, and wait until it takes all
    Fill(Move),
    /// Give up a cell that is gone for good, so that purges do not wait for it
    Forget(Named),
}

#[derive(clap::Args)]
pub struct Named {
    /// The cell's name
    #[arg(value_parser = node_name)]
    name: String,

    #[command(flatten)]
    routers: RouterArgs,
}

#[derive(clap::Args)]
pub struct Move {
    #[command(flatten)]
    cell: Named,

    /// How long it is to take. Conversations that move may be computed again, so leave time for
    /// that [default: the routers' --cell-ramp-s]
    #[arg(long, value_name = "S")]
    seconds: Option<u32>,
}

pub async fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Drain(order) => {
            let (client, admin, cells) = own_router(&order.cell).await?;
            let is_open =
                |it: &CellStatus| matches!(it.state, CellState::Live | CellState::Filling);
            ensure!(cells.iter().any(|it| !it.own && is_open(it)), "no other cell takes requests");
            let drained = steer(
                &client,
                &admin,
                "/cell/drain",
                order.seconds,
                [CellState::Draining, CellState::Drained],
            )
            .await?;
            ensure!(
                drained.still_serves.is_empty(),
                "the cell {} has given up all that it can, but no other serves {:.2000}",
                order.cell.name,
                drained.still_serves.join(", ")
            );
            say!(
                "The cell {} is drained. Its routers pass requests on until they stop.",
                order.cell.name
            );
        }
        Command::Fill(order) => {
            let (client, admin, _) = own_router(&order.cell).await?;
            steer(
                &client,
                &admin,
                "/cell/fill",
                order.seconds,
                [CellState::Filling, CellState::Live],
            )
            .await?;
            say!("The cell {} takes all of its conversations.", order.cell.name);
        }
        Command::Forget(Named { name, routers }) => {
            let order = Forget { cell: name.clone() };
            crate::names::ask::<Vec<CellStatus>>(&routers, "/cell/forget", &order).await?;
            say!("The cell {name} is forgotten. No purge reaches its disks, so wipe them.");
        }
    }
    Ok(())
}

/// The admin URL of one of the cell's routers, and the cells that it knows.
async fn own_router(
    Named { name, routers }: &Named,
) -> anyhow::Result<(AdminClient, String, Vec<CellStatus>)> {
    let (client, admins) = routers.connect()?;
    let statuses = join_all(admins.iter().map(|admin| router_status(&client, admin))).await;
    let mut others = Vec::new();
    for (admin, status) in admins.into_iter().zip(statuses) {
        others.push(match status {
            Ok(status) => match status.cells.iter().find(|it| it.own) {
                Some(own) if *own.name == **name => return Ok((client, admin, status.cells)),
                Some(own) => format!("{} is in the cell {}", status.name, own.name),
                None => format!("{} is in no cell", status.name),
            },
            Err(error) => format!("{error:#}"),
        });
    }
    bail!("no router of the cell {name} has answered: {}", others.join("; "))
}

/// Gives the order, and waits while the cell is `moving`.
async fn steer(
    client: &AdminClient,
    admin: &str,
    path: &str,
    seconds: Option<u32>,
    [moving, done]: [CellState; 2],
) -> anyhow::Result<CellStatus> {
    give_order(client, admin, path, &serde_json::to_string(&Steer { seconds })?).await?;
    remark!("The routers have the order, and carry it out even if you stop waiting.");
    loop {
        let cells = router_status(client, admin).await?.cells;
        let own = cells.into_iter().find(|it| it.own).context("the router has left its cell")?;
        match own.state {
            state if state == done => return Ok(own),
            state if state == moving => tokio::time::sleep(POLL_INTERVAL).await,
            state => bail!("the cell is now {}", words(state)),
        }
    }
}

pub fn words(state: CellState) -> String {
    serde_json::json!(state).as_str().unwrap_or_default().replace('_', " ")
}
