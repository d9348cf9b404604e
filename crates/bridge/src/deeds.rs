//! The record of whose prompts an engine holds that lies beside it, and so outlasts every router.

use std::sync::Arc;

use anyhow::Context;
use k8s_openapi::api::coordination::v1::Lease;
use kube::Api;
use quillpath_core::ledger::{Claim, Claims};
use quillpath_node::default_folder::{Hold, Seeker, Traits};
use quillpath_node::state::{StateFile, on_own_thread};
use serde::{Deserialize, Serialize};
use serde_json::json;
use xxhash_rust::xxh3::xxh3_64;

use super::Args;
use super::sources::{PodId, Source};

const FILE: &str = "claims.json";
const ANNOTATION: &str = "quillpath/tenant";

#[derive(Clone)]
pub enum Deeds {
    /// For engines that an operator has named.
    Folder(Arc<Folder>),
    Leases(Arc<Leases>),
}

/// A bridge's own copy of the ledger's claims.
pub struct Folder {
    /// None if the bridge has neither `--data` nor a home.
    file: Option<StateFile>,
    saved: parking_lot::Mutex<Claims>,
    writing: Arc<tokio::sync::Mutex<()>>,
}

impl Folder {
    /// No write has to succeed until there is a claim, so most bridges need no disk.
    pub fn open(args: &Args, sources: &[Source]) -> anyhow::Result<(Self, Option<Hold>)> {
        let mut routers = args.holder.routers.clone();
        routers.sort();
        let (name, place) = (&args.holder.node.name, routers.join(","));
        let door = Some(Vec::from_iter(sources.iter().map(Source::to_string)).join(","));
        let traits = Traits::new(None, &[&args.holder.node.link.cluster_secret_file], door);
        let places = &[place.as_bytes()];
        let is_foreign = &|_: &_| false;
        let seeker = Seeker { role: "bridge", name, record: FILE, places, traits, is_foreign };
        let (folder, hold) = match &args.data {
            Some(folder) => (Some(folder.clone()), None),
            None => seeker.find()?.unzip(),
        };
        let file = folder.map(|it| StateFile::new(&it, FILE));
        let found = file.as_ref().filter(|it| it.stamp().is_some());
        let saved: Claims = found.map(StateFile::load).transpose()?.unwrap_or_default();
        Ok((Self { file, saved: saved.into(), writing: Arc::default() }, hold))
    }

    pub fn claims(&self) -> Claims {
        self.saved.lock().clone()
    }

    pub async fn keep(self: &Arc<Self>, claims: Claims) -> anyhow::Result<()> {
        let alone = self.writing.clone().lock_owned().await;
        let (this, all) = (self.clone(), self.claims().and(&claims));
        if all == self.claims() {
            return Ok(());
        }
        let advice = "give its bridge a --data folder that it can write, or a --tenant";
        let file = self.file.clone().context(advice)?;
        let save = move || {
            // A request that gives up does not end the write.
            let _alone = alone;
            file.save(&all).map(|()| *this.saved.lock() = all)
        };
        on_own_thread(save).await?.context(advice)
    }
}

/// Whose a pod is.
#[derive(Clone, Serialize, Deserialize)]
pub struct Deed {
    pub tenant: Claim,
    pub is_reserved: bool,
}

/// A pod's deed is a Lease. Only one bridge can create that, whichever routers it has, and Kubernetes
/// deletes it with the pod. A cache behind pods outlives them, so it has a Lease that no pod owns.
pub struct Leases(pub Api<Lease>);

#[derive(Clone, Copy)]
pub enum Leased<'a> {
    Pod(&'a PodId),
    /// Whatever lies behind the pods of these weights.
    Cache(&'a str),
}

impl Leased<'_> {
    fn name(self) -> String {
        match self {
            Self::Pod(pod) => format!("quillpath-{}", pod.uid),
            Self::Cache(weights) => format!("quillpath-cache-{:016x}", xxh3_64(weights.as_bytes())),
        }
    }
}

fn explained(error: kube::Error) -> anyhow::Error {
    let advice = match &error {
        kube::Error::Api(status) if status.code == 403 => {
            "its bridge needs a Role that may get and create leases"
        }
        _ => "its bridge cannot ask Kubernetes for the pod's lease",
    };
    tracing::debug!("{advice}: {error}");
    anyhow::anyhow!(advice)
}

impl Leases {
    pub async fn read(&self, leased: Leased<'_>) -> anyhow::Result<Option<Deed>> {
        let name = leased.name();
        let deed = |it: Lease| serde_json::from_str(it.metadata.annotations?.get(ANNOTATION)?).ok();
        let found = self.0.get_opt(&name).await.map_err(explained)?;
        found.map(|it| deed(it).with_context(|| format!("the lease {name} is damaged"))).transpose()
    }

    /// Gives it this deed unless it has one, and returns the one that it has.
    pub async fn offer(&self, leased: Leased<'_>, deed: Deed) -> anyhow::Result<Deed> {
        let owners = match leased {
            Leased::Pod(PodId { name, uid }) => {
                json!([{"apiVersion": "v1", "kind": "Pod", "name": name, "uid": uid}])
            }
            Leased::Cache(_) => json!([]),
        };
        let lease = serde_json::from_value(json!({"metadata": {
            "name": leased.name(),
            "annotations": {ANNOTATION: serde_json::to_string(&deed)?},
            "ownerReferences": owners,
        }}))?;
        match self.0.create(&Default::default(), &lease).await {
            Err(kube::Error::Api(status)) if status.code == 409 => {
                self.read(leased).await?.context("the pod's lease has just been deleted")
            }
            outcome => outcome.map(|_| deed).map_err(explained),
        }
    }
}
