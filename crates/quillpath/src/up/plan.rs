//! Turns the flags of `up` into each node's name, addresses and command line.

use std::fmt::Display;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::Context;
use quillpath_core::model::DEFAULT_NAME;

use super::folder::Folder;
use super::ports::{self, Ports};
use super::{Args, Node, Role, capacity, listing};
use crate::cli::{Cli, absolute};

const LOOPBACK: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);

/// The nodes of each of the clusters, routers first, and the claim on their ports. Only the first
/// `asked_stores` of each were asked for.
pub fn plan(
    clusters: &[Args],
    asked_stores: u16,
    folder: &Folder,
) -> anyhow::Result<(Vec<Node>, Ports)> {
    let outside = Interface::for_other_hosts(&clusters[0]);
    let mut claim = Ports::new(outside.ip);
    let (for_routers, for_others) = take_ports(clusters, &mut claim)?;
    folder.check_prefixes(&Vec::from_iter(clusters.iter().map(Args::prefix)))?;
    let disk = disk_for_each_store(clusters, folder)?;
    let (mut nodes, mut for_others) = (Vec::new(), for_others.into_iter());
    let each = for_routers.len() / clusters.len();
    for (number, mut args) in clusters.iter().cloned().enumerate() {
        let ours = &for_routers[number * each..][..each];
        let theirs = for_routers.chunks(3).map(|ports| ports[2]).filter(|it| !ours.contains(it));
        args.place.cell_peers.extend(theirs.map(|port| outside.reach(port)));
        nodes.extend(plan_cluster(&args, asked_stores, disk, folder, ours, &mut for_others)?);
    }
    Ok((nodes, claim))
}

fn plan_cluster(
    args: &Args,
    asked_stores: u16,
    store_disk: u64,
    folder: &Folder,
    for_routers: &[u16],
    for_others: impl Iterator<Item = u16>,
) -> anyhow::Result<Vec<Node>> {
    let outside = Interface::for_other_hosts(args);
    let ours = for_routers.chunks(3).map(|ports| outside.reach(ports[2]));
    let mut routers = args.hosts.join.clone();
    routers.extend(ours.filter(|address| !args.hosts.join.contains(address)));
    let mut ports = for_routers.iter().copied().chain(for_others);
    let mut port = || ports.next().expect("a port was taken for every listener");

    // Whatever cannot tell who is calling stays on loopback.
    let inside = Interface { ip: LOOPBACK, host: LOOPBACK.to_string() };
    let clients = if args.tenants.is_some() { &outside } else { &inside };
    let admins = if args.hosts.admin_token_file.is_some() { &outside } else { &inside };

    let program = std::env::current_exe().context("cannot find this program's own file")?;
    let prefix = args.prefix();
    let mut nodes = Vec::new();

    let counts = [
        (Role::Router, args.routers),
        (Role::Store, args.stores),
        (Role::Worker, args.workers),
        (Role::Bridge, args.bridges()),
    ];
    for (role, count) in counts.into_iter().filter(|&(_, count)| count > 0) {
        let shared = role_flags(role, args, folder, &routers)?;
        let sizes = (role == Role::Store)
            .then(|| store_sizes(args, asked_stores, store_disk))
            .transpose()?;
        for number in 0..count {
            let name = format!("{prefix}{}-{number}", role.as_str());
            let http = (role == Role::Router).then(&mut port);
            let (admin, link) = (port(), port());
            let address = outside.reach(link);
            let data = (role == Role::Store).then(|| folder.stores().join(&name));

            let mut argv = Argv(vec![absolute(&program)?, role.as_str().into()]);
            argv.flag("name", &name);
            argv.optional("http", http.map(|port| clients.bind(port)));
            argv.flag("admin", admins.bind(admin));
            argv.flag("listen", outside.bind(link));
            argv.optional("advertise", args.hosts.advertise.as_ref().map(|_| &address));
            argv.path("data", data.as_deref())?;
            if role == Role::Router {
                argv.path("data", Some(&folder.router(&name)))?;
                let others: Vec<&str> =
                    routers.iter().filter(|other| **other != address).map(|it| &**it).collect();
                argv.optional("join", (!others.is_empty()).then(|| others.join(",")));
            }
            if let Some(sizes) = sizes {
                let (flag, size) = sizes[usize::from(number >= asked_stores)];
                argv.flag(flag, size);
            }
            argv.0.extend_from_slice(&shared.0);
            let typed = argv.0.len();
            let mut argv =
                Cli::self_contained(argv.0).with_context(|| format!("cannot start {name}"))?;
            // These variables were meant for `up`, and give the size of all stores together.
            let is_size =
                |it: &String| it.starts_with("--store-blocks=") || it.starts_with("--store-bytes=");
            let from_variables = argv.split_off(typed);
            argv.extend(from_variables.into_iter().filter(|it| !is_size(it)));
            nodes.push(Node {
                role,
                cell: args.place.cell.clone(),
                cluster: None,
                pid: 0,
                argv,
                url: http.map(|port| clients.url(port)),
                admin: admins.url(admin),
                address,
                data,
                log: folder.log(&name),
                name,
            });
        }
    }
    Ok(nodes)
}

/// Three ports for each router, and two for each other node.
fn take_ports(clusters: &[Args], claim: &mut Ports) -> anyhow::Result<(Vec<u16>, Vec<u16>)> {
    let args = &clusters[0];
    let for_routers = 3 * usize::from(args.routers) * clusters.len();
    let others = clusters.iter().flat_map(|it| [it.workers, it.stores, it.bridges()]);
    let for_others = 2 * others.map(usize::from).sum::<usize>();
    let mut ports = if args.port == 0 { Vec::new() } else { claim.fix(args.port, for_routers)? };
    let range = args.hosts.port_range.clone().unwrap_or_else(ports::default_range);
    ports.extend(claim.pick(range, for_routers + for_others - ports.len())?);
    let others = ports.split_off(for_routers);
    Ok((ports, others))
}

/// The stores of all the clusters share this host's disks.
fn disk_for_each_store(clusters: &[Args], folder: &Folder) -> anyhow::Result<u64> {
    let folders = Vec::from_iter(clusters.iter().flat_map(|args| {
        (0..args.stores).map(|it| folder.stores().join(format!("{}store-{it}", args.prefix())))
    }));
    if folders.is_empty() {
        return Ok(0);
    }
    quillpath_store::disk_for_each(&folder.stores(), &folders)
}

/// The flag for the size of a store that was asked for, and that for one which only has data here.
type StoreSizes = [(&'static str, u64); 2];

/// Only the stores that were `asked` for share a size that was given, or they would evict.
fn store_sizes(args: &Args, asked: u16, disk_for_each: u64) -> anyhow::Result<StoreSizes> {
    let disk = disk_for_each.saturating_mul(args.stores.into());
    let default = ("default-blocks", capacity::blocks_per_store(args, disk)?);
    let asked = u64::from(asked.max(1));
    let given = match (args.store_bytes, args.store_blocks) {
        (Some(bytes), _) => ("store-bytes", bytes / asked),
        (None, Some(blocks)) => ("store-blocks", blocks.div_ceil(asked)),
        (None, None) => default,
    };
    Ok([given, default])
}

/// The flags that are the same for every node of a role.
fn role_flags(
    role: Role,
    args: &Args,
    folder: &Folder,
    routers: &[String],
) -> anyhow::Result<Argv> {
    let secret =
        |given: &Option<PathBuf>, name| given.clone().map_or_else(|| folder.secret(name), Ok);
    // All are made even on a host with no workers or stores, for the operator to copy to the others.
    let cluster_secret = secret(&args.hosts.cluster_secret_file, "cluster.secret")?;
    let block_secret = secret(&args.hosts.block_secret_file, "block.secret")?;
    let store_secret = folder.store_secret(&cluster_secret)?;
    let link_secret = if role == Role::Store { store_secret } else { cluster_secret };

    let mut argv = Argv(Vec::new());
    argv.path("up-dir", Some(folder.path()))?;
    argv.path("cluster-secret-file", Some(&link_secret))?;
    argv.path("admin-token-file", args.hosts.admin_token_file.as_deref())?;
    argv.path("tokenizer", args.model.tokenizer.as_deref())?;
    if role != Role::Router {
        argv.flag("routers", routers.join(","));
    }
    if matches!(role, Role::Worker | Role::Store) {
        argv.flag("model", &args.model.model);
        argv.flag("profile", args.model.profile.as_str());
    }
    let extra = match role {
        Role::Router => {
            argv.path("tenants", args.tenants.as_deref())?;
            args.model_alias.iter().for_each(|alias| argv.flag("model-alias", alias));
            for (model, folder) in &args.model_tokenizer {
                argv.flag(
                    "model-tokenizer",
                    format!("{model}={}", std::path::absolute(folder)?.display()),
                );
            }
            args.window.iter().for_each(|window| argv.flag("window", window));
            argv.flag("max-wait-s", args.clients.max_wait_s);
            args.clients.allow_origin.iter().for_each(|it| argv.flag("allow-origin", it));
            argv.0.extend(args.place.flags());
            &args.router_arg
        }
        Role::Worker => {
            argv.path("block-secret-file", Some(&block_secret))?;
            argv.flag("speed", args.speed);
            argv.flag("blocks-per-worker", args.blocks_per_worker);
            argv.optional("decode-tokens-per-s", args.decode_tokens_per_s);
            argv.0.extend(args.test_hooks.then(|| "--test-hooks".into()));
            &args.worker_arg
        }
        Role::Bridge => {
            let others = if args.has_file {
                argv.path("config", Some(&listing::file(folder)))?;
                listing::write(args, &listing::file(folder))?
            } else {
                args.engines.iter().for_each(|engine| argv.flag("engines", engine));
                args.bridge_arg.clone()
            };
            argv.0.extend(super::owner::flags(args)?);
            argv.optional("weights-version", args.weights_version.as_ref());
            argv.path("engine-key-file", args.engine_key_file.as_deref())?;
            argv.optional("model", Some(&args.model.model).filter(|it| *it != DEFAULT_NAME));
            &{ others }
        }
        Role::Store => {
            argv.flag("store-copies", args.copies.store_copies);
            argv.flag("copy-bytes-per-s", args.copies.copy_bytes_per_s);
            &args.store_arg
        }
    };
    argv.0.extend_from_slice(extra);
    Ok(argv)
}

/// Where to listen, and what others call that place.
struct Interface {
    ip: IpAddr,
    host: String,
}

impl Interface {
    fn for_other_hosts(args: &Args) -> Self {
        let host = args.hosts.advertise.clone().unwrap_or_else(|| LOOPBACK.to_string());
        let advertised = host.parse::<IpAddr>().ok();
        let ip = args.hosts.bind.unwrap_or(match advertised {
            Some(ip) if ip.is_loopback() => ip,
            Some(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
            None if host == "localhost" => LOOPBACK,
            _ => Ipv4Addr::UNSPECIFIED.into(),
        });
        Self { ip, host: if host.contains(':') { format!("[{host}]") } else { host } }
    }

    fn bind(&self, port: u16) -> SocketAddr {
        SocketAddr::new(self.ip, port)
    }

    fn reach(&self, port: u16) -> String {
        format!("{}:{port}", self.host)
    }

    fn url(&self, port: u16) -> String {
        format!("http://{}", self.reach(port))
    }
}

struct Argv(Vec<String>);

impl Argv {
    fn flag(&mut self, name: &str, value: impl Display) {
        self.0.extend([format!("--{name}"), value.to_string()]);
    }

    fn optional(&mut self, name: &str, value: Option<impl Display>) {
        if let Some(value) = value {
            self.flag(name, value);
        }
    }

    fn path(&mut self, name: &str, path: Option<&Path>) -> anyhow::Result<()> {
        self.optional(name, path.map(absolute).transpose()?);
        Ok(())
    }
}
