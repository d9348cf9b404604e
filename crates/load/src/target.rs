//! The cluster under test, from flags and from `cluster.json`.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clap::ValueEnum;
use quillpath_core::model::{DEFAULT_NAME, ModelSpec};
use serde::Deserialize;

use crate::Fleet;
use crate::args::{Profile, TargetArgs};
use crate::engines::LEAST_SPEED;
use crate::zones::Zone;

pub struct Target {
    pub urls: Vec<String>,
    /// Empty if the routers were named one by one.
    pub zones: Vec<Zone>,
    pub spare_urls: Vec<String>,
    pub worker_admins: Vec<String>,
    pub admin_token_file: Option<PathBuf>,
    pub fleet: Fleet,
    /// An answer's tokens a second, at the workers' speed.
    pub decode_pace: Option<f64>,
    pub has_engines: bool,
    pub window: Option<u32>,
    pub profile: Profile,
    pub model: ModelSpec,
    pub tokenizer: Option<PathBuf>,
    pub tenants: Option<PathBuf>,
}

#[derive(Deserialize)]
struct Manifest {
    nodes: Vec<Node>,
}

#[derive(Deserialize)]
struct Node {
    role: String,
    argv: Vec<String>,
    url: Option<String>,
    admin: String,
    cell: Option<String>,
}

impl Target {
    /// A flag wins over what the cluster's nodes were started with.
    pub fn new(args: TargetArgs) -> anyhow::Result<Self> {
        let parts = args.cluster.iter().map(|it| read_nodes(it)).collect::<Result<Vec<_>, _>>()?;
        let zones = if args.url.is_empty() { zones(&parts) } else { Vec::new() };
        let nodes = Vec::from_iter(parts.into_iter().flatten());
        let with_role = |role: &'static str| nodes.iter().filter(move |node| node.role == role);
        let flag = |role, name| with_role(role).next().and_then(|node| node.flag(name));
        let or_found = |given: Vec<String>, found| if given.is_empty() { found } else { given };

        let urls = or_found(args.url, nodes.iter().filter_map(|node| node.url.clone()).collect());
        ensure!(!urls.is_empty(), "name the routers with --cluster DIR or --url URL");
        let is_plain = urls.iter().all(|url| url.starts_with("http://"));
        ensure!(is_plain, "the cluster's routers serve HTTPS, and load does not speak TLS");
        let worker_admins =
            or_found(args.worker_admin, with_role("worker").map(|n| n.admin.clone()).collect());
        let engines = with_role("bridge").flat_map(|node| node.values("--engines"));
        let engines = engines.flat_map(|list| list.split(',')).count();
        let has_engines =
            args.real_engines || engines > 0 && worker_admins.is_empty() && args.profile.is_none();
        let workers =
            args.workers.unwrap_or(if has_engines { engines } else { worker_admins.len() } as u32);
        ensure!(workers > 0, "say how many workers there are, with --workers N");
        let blocks = flag("worker", "--blocks-per-worker").and_then(|text| text.parse().ok());
        let number = |name| flag("worker", name).and_then(|text| text.parse().ok());
        let speed =
            args.speed.or(number("--speed")).unwrap_or(if has_engines { LEAST_SPEED } else { 1.0 });
        let decode_pace = args.decode_tokens_per_s.or(number("--decode-tokens-per-s"));
        let profile =
            flag("worker", "--profile").and_then(|text| Profile::from_str(text, false).ok());
        let profile = args.profile.or(profile).unwrap_or_default();
        let model = args.model.as_deref().or(flag("worker", "--model")).unwrap_or(DEFAULT_NAME);
        let path = |role, name| flag(role, name).map(PathBuf::from);
        Ok(Self {
            urls,
            zones,
            spare_urls: args.spare_url,
            worker_admins,
            admin_token_file: args.admin_token_file.or(path("worker", "--admin-token-file")),
            fleet: Fleet {
                workers,
                blocks_per_worker: args.blocks_per_worker.or(blocks).unwrap_or(200_000),
                speed,
            },
            decode_pace: decode_pace.map(|pace| if has_engines { pace } else { pace * speed }),
            has_engines,
            window: args.window.filter(|_| has_engines),
            profile,
            model: profile.spec(model),
            tokenizer: args.tokenizer.or(path("router", "--tokenizer")),
            tenants: args.tenants.or(path("router", "--tenants")),
        })
    }
}

impl Node {
    fn flag(&self, name: &str) -> Option<&str> {
        self.values(name).last()
    }

    /// Each is given as `--name value` or `--name=value`.
    fn values(&self, name: &str) -> impl Iterator<Item = &str> {
        self.argv.iter().enumerate().filter_map(move |(at, word)| {
            match word.strip_prefix(name)? {
                "" => self.argv.get(at + 1).map(String::as_str),
                rest => rest.strip_prefix('='),
            }
        })
    }
}

/// One for each cell of each part. A part with no router adds its workers to the one before.
fn zones(parts: &[Vec<Node>]) -> Vec<Zone> {
    let mut zones: Vec<Zone> = Vec::new();
    for nodes in parts.iter().flat_map(|part| part.chunk_by(|a, b| a.cell == b.cell)) {
        let routers = Vec::from_iter(nodes.iter().filter(|it| it.url.is_some()));
        if let Some(router) = routers.first() {
            let first = zones.last().map_or(0, |it| it.routers.end);
            let region = router.flag("--region").map(String::from);
            zones.push(Zone { routers: first..first + routers.len(), region, workers: 0 });
        }
        if let Some(zone) = zones.last_mut() {
            zone.workers += nodes.iter().filter(|it| it.role == "worker").count() as u32;
        }
    }
    zones
}

fn read_nodes(folder: &Path) -> anyhow::Result<Vec<Node>> {
    let path = if folder.is_file() { folder.to_owned() } else { folder.join("cluster.json") };
    let text = std::fs::read_to_string(&path)
        .with_context(|| format!("cannot read {}; is `quillpath up` ready?", path.display()))?;
    let manifest: Manifest =
        serde_json::from_str(&text).with_context(|| format!("cannot use {}", path.display()))?;
    Ok(manifest.nodes)
}
