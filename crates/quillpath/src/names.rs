//! The commands that change what a name stands for on every node.

use std::{fmt, io};

use anyhow::{Context, ensure};
use quillpath_core::wire::Stock;
use quillpath_core::{TenantTag, Term};
use quillpath_directory::{PurgeReceipt, Receipt, RemovalReceipt};
use quillpath_router::admin::{Leftovers, Prune, Purge, Purged, Redefine, Redefined, Remove};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::client::{RouterArgs, status_of, ticketed};
use crate::output::say;

pub const PURGE_EXAMPLES: &str = "\
Example:
  quillpath purge acme --dir cluster

The tenant's requests end, and its keys go on working with an empty cache. A node that is down drops
the tenant's blocks when it returns. It exits with 1 if a cell, a store, a router or a linked worker
has not confirmed, or if an engine that ignores salts serves the tenant.";

pub const REDEFINE_EXAMPLES: &str = "\
Example:
  quillpath redefine --like worker-3 --dir cluster

Workers that offer another definition under the same name are turned away from then on.";

#[derive(clap::Args)]
pub struct PurgeArgs {
    /// The tenant's name, or one of its keys
    tenant: String,

    /// Purge it even if no router or store knows of such a tenant
    #[arg(long)]
    unlisted: bool,

    #[command(flatten)]
    routers: RouterArgs,
}

#[derive(clap::Args)]
pub struct RedefineArgs {
    /// A running worker that offers the model as it should be, even one that is being turned away
    #[arg(long, value_name = "WORKER")]
    like: String,

    #[command(flatten)]
    routers: RouterArgs,
}

pub async fn purge(
    PurgeArgs { tenant, unlisted: is_meant, routers }: PurgeArgs,
) -> anyhow::Result<()> {
    let order = Purge { tenant: tenant.clone(), if_known: !is_meant };
    let Purged { tenant: name, unlisted, receipt } = ask(&routers, "/purge", &order).await?;
    let note = if unlisted { ", which is not in the tenants file" } else { "" };
    conclude(receipt, &format!("Purged {:?}{note}.", name.as_deref().unwrap_or(&tenant)))
}

/// Gives the term of the name's next holder, once the removal is confirmed and no router serves it.
pub async fn remove(routers: &RouterArgs, order: &Remove) -> anyhow::Result<Term> {
    let Remove { tenant: name, term, .. } = order;
    let RemovalReceipt { purge, next_term, still_serving } = ask(routers, "/remove", order).await?;
    ensure!(
        still_serving.is_empty(),
        "term {term} of {name:?} is closed, but the routers at {} serve that name in a later one, \
         so this copy of the file is an old one. To remove that holder too, give the present copy",
        still_serving.join(", ")
    );
    conclude(purge, &format!("Purged {name:?}, and closed its term {term}."))?;
    Ok(next_term)
}

/// The names that a cell may hold blocks for and its tenants file lacks, the largest first.
pub async fn stored(routers: &RouterArgs) -> anyhow::Result<Vec<Stock>> {
    let Leftovers { names, pending } = call(routers, "/leftovers?cells=all", None).await?;
    ensure!(pending.is_empty(), "no answer from {}", pending.join(", "));
    Ok(names)
}

/// Purges names that [`stored`] gave.
pub async fn prune(routers: &RouterArgs, tags: Vec<TenantTag>) -> anyhow::Result<()> {
    for tags in tags.chunks(Prune::MOST_TAGS) {
        let receipt = ask(routers, "/prune", &Prune { tags: tags.to_vec() }).await?;
        conclude(receipt, &format!("Purged {} name(s).", tags.len()))?;
    }
    Ok(())
}

/// A store stops listing a name when it begins to erase it, so an empty list proves nothing.
pub async fn confirm_earlier_purges(routers: &RouterArgs) -> anyhow::Result<()> {
    let PurgeReceipt { receipt, .. } = ask(routers, "/prune", &Prune { tags: Vec::new() }).await?;
    check(&receipt)
}

/// Prints `done` if the purge is confirmed.
fn conclude(receipt: PurgeReceipt, done: &str) -> anyhow::Result<()> {
    let PurgeReceipt { receipt, cannot_forget, unowned } = receipt;
    ensure!(
        cannot_forget.is_empty(),
        "the engines of {} cannot keep tenants apart, and so cannot forget one. Restart each, empty \
         any cache behind it, give its name to `quillpath node forget`, and run this again. The \
         other nodes have been told to erase their blocks",
        cannot_forget.join(", ")
    );
    check(&receipt)?;
    ensure!(
        unowned.is_empty(),
        "the cache is out of reach, but blocks that name no tenant stay on the disks of {}, and may \
         be part of it. Run this again once they have been evicted, or once those stores have \
         --purge-unowned, which erases them whoever's they are",
        unowned.join(", ")
    );
    say!("{done}");
    print_count(&receipt);
    Ok(())
}

pub async fn redefine(RedefineArgs { like, routers }: RedefineArgs) -> anyhow::Result<()> {
    let Redefined { model, definition, receipt } =
        ask(&routers, "/redefine", &Redefine { like }).await?;
    say!("{model:?} now stands for {definition}.");
    print_count(&receipt);
    check(&receipt)
}

pub async fn ask<T: DeserializeOwned>(
    routers: &RouterArgs,
    path: &str,
    body: &impl Serialize,
) -> anyhow::Result<T> {
    call(routers, path, Some(serde_json::to_string(body)?)).await
}

/// The context of an error after which nothing can have changed.
#[derive(Debug)]
pub struct Unsent;

impl fmt::Display for Unsent {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str("no router took the request")
    }
}

/// One router is enough, since it or the nodes tell the others.
async fn call<T: DeserializeOwned>(
    routers: &RouterArgs,
    path: &str,
    body: Option<String>,
) -> anyhow::Result<T> {
    let ((client, admins), mut failures) = (routers.connect().context(Unsent)?, Vec::new());
    let mut is_unsent = true;
    for admin in &admins {
        let reply = match &body {
            Some(body) => match ticketed(&client, admin, path).await {
                Ok(path) => client.post(admin, &path, body).await,
                Err(unsent) => {
                    failures.push(format!("{unsent:#}"));
                    continue;
                }
            },
            None => client.get(admin, path).await,
        };
        match reply {
            Ok(reply) => {
                return serde_json::from_slice(&reply).with_context(|| {
                    format!("{admin} took the request, but is not a router of this version of Quillpath, so its answer confirms nothing")
                });
            }
            Err(error) => {
                let mut causes = error.chain().filter_map(|it| it.downcast_ref::<io::Error>());
                is_unsent &= matches!(status_of(&error), Some(400 | 401 | 403 | 404 | 409))
                    || causes.any(|it| it.kind() == io::ErrorKind::ConnectionRefused);
                failures.push(format!("{error:#}"));
            }
        }
    }
    let error = anyhow::anyhow!("{}", failures.join("\n       "));
    Err(if is_unsent { error.context(Unsent) } else { error })
}

fn print_count(Receipt { confirmed, .. }: &Receipt) {
    say!(
        "{confirmed} workers and stores have confirmed. Workers that are down follow when they return."
    );
}

pub fn check(Receipt { pending, durable, .. }: &Receipt) -> anyhow::Result<()> {
    ensure!(
        pending.is_empty(),
        "not yet confirmed by {}. Run this again once they are back. If one is gone for good, first \
         run `quillpath node forget` or `quillpath cell forget`",
        pending.join(", ")
    );
    ensure!(*durable, "it is on no disk: the router has no usable --data folder");
    Ok(())
}
