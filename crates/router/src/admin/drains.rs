//! `POST /drain`: takes a worker or an engine out of service, or puts it back.

use std::collections::HashMap;
use std::sync::Arc;

use axum::http::StatusCode;
use bytes::Bytes;
use quillpath_core::ledger::Drainee;
use quillpath_core::wire::{Member, Role};
use serde::{Deserialize, Serialize};

use super::Parts;
use quillpath_directory::{NodeStatus, Receipt};
use quillpath_node::admin::Failure;
use quillpath_node::ledger::unix_time;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Drain {
    /// A worker's name, an engine's without its ranks' numbers, or the URL of one in a bridge's list.
    pub name: String,
    #[serde(default)]
    pub undo: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Drained {
    /// Those that are linked. `/status` shows the jobs that each has left.
    pub workers: Vec<Arc<str>>,
    #[serde(flatten)]
    pub receipt: Receipt,
}

/// Whether `name` stands for the whole of a bridge's engine, of which `member` is a rank.
fn names_engine_of(name: &str, member: &Member) -> bool {
    let rank = member.name.strip_prefix(name).and_then(|it| it.strip_prefix('.'));
    rank.is_some_and(|it| it.parse::<u16>().is_ok())
        || member.address.split_once(" for ").is_some_and(|(_, url)| url == name)
}

impl Parts {
    pub(super) async fn drain(&self, body: Bytes) -> Result<Drained, Failure> {
        let Drain { name, undo } = serde_json::from_slice(&body).map_err(Failure::bad_request)?;
        let before = self.directory.informed().await;
        let cluster = before.cluster.expect("a router has a cluster");
        let (loads, mut nodes) =
            (HashMap::<_, _>::from_iter(self.dispatcher.loads()), self.directory.nodes());
        nodes.retain(|it| loads.contains_key(&it.slot));
        let id_of = |it: &NodeStatus| loads[&it.slot].engine.and_then(|it| it.shared_id);
        let is_named = |it: &&NodeStatus| match &it.role {
            Role::Worker(model) => {
                *it.member.name == *name || model.is_engine() && names_engine_of(&name, &it.member)
            }
            Role::Store => false,
        };
        let named = Vec::from_iter(nodes.iter().filter(is_named));
        let ranks = Vec::from_iter(
            named.iter().copied().filter(|it| it.member.address == named[0].member.address),
        );
        // While an engine passes between the bridges of a group, both may have answers on it.
        let is_meant = |it: &&NodeStatus| {
            ranks.iter().any(|rank| {
                rank.slot == it.slot || id_of(rank).is_some_and(|id| id_of(it) == Some(id))
            })
        };
        if !named.iter().all(is_meant) {
            let names = Vec::from_iter(named.iter().map(|it| &it.member.name));
            let problem = format!("several engines go by that; choose from: {names:?}");
            return Err(Failure::bad_request(problem));
        }
        let meant = nodes.iter().filter(is_meant);
        let workers = Vec::from_iter(meant.clone().map(|it| it.member.name.clone()));
        let mut drainees = Vec::from_iter(meant.map(|it| Drainee {
            cluster,
            name: &it.member.name,
            shared_id: id_of(it),
        }));
        // One that was stopped after its drain.
        let absent = Drainee { cluster, name: &name, shared_id: None };
        drainees.extend((named.is_empty() && before.members.is_drained(absent)).then_some(absent));
        if drainees.is_empty() {
            let problem = format!(
                "no worker or engine {name:.128?} is linked to this router; `quillpath status` \
                 names them"
            );
            return Err(Failure(StatusCode::NOT_FOUND, problem));
        }
        tracing::info!(name, undo, "ordering a drain");
        self.directory.ledger().change(|ledger| {
            drainees.iter().for_each(|&it| ledger.members.order_worker(it, !undo, unix_time()));
        });
        Ok(Drained { workers, receipt: self.directory.confirm(&before, &[]).await.receipt })
    }
}
