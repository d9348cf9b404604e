//! Flags that several roles share.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use clap::builder::NonEmptyStringValueParser;
use quillpath_core::model::{DEFAULT_NAME, ModelSpec};
use quillpath_core::wire::{Member, Role};

use crate::link::{LinkArgs, Network};
use crate::uplink::Uplink;

#[derive(Clone, Debug, clap::Args)]
pub struct NodeArgs {
    /// This node's name, unique in the cluster
    #[arg(long, value_parser = node_name)]
    pub name: String,

    /// Where to serve /ready, /metrics and the rest of the admin API
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:0")]
    pub admin: SocketAddr,

    /// File with the bearer token that the admin API asks for. Needed beyond loopback
    #[arg(long, value_name = "FILE")]
    pub admin_token_file: Option<PathBuf>,

    #[command(flatten)]
    pub link: LinkArgs,
}

/// The flags of a worker, store or bridge.
#[derive(Clone, Debug, clap::Args)]
pub struct HolderArgs {
    /// The routers' --listen addresses, separated by commas
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', required = true)]
    #[arg(value_parser = host_and_port)]
    pub routers: Vec<String>,

    /// Wait at least so long for a peer or store before computing its blocks. Tests then count hits
    /// exactly on a host that stalls. It is off because a silent holder would cost each request that
    /// long. See journal/steady-tests.md
    #[arg(long, hide = true, default_value_t = 0)]
    pub patience_ms: u16,

    #[command(flatten)]
    pub node: NodeArgs,
}

impl HolderArgs {
    pub fn name(&self) -> Arc<str> {
        self.node.name.as_str().into()
    }

    pub fn patience(&self) -> Duration {
        Duration::from_millis(self.patience_ms.into())
    }

    pub fn uplink(&self, network: &Network, role: Role) -> Uplink {
        if role == Role::Store && network.has_whole_secret() {
            tracing::warn!(
                "whoever controls this store could join as a worker: give it what `quillpath \
                 store-secret` prints as its --cluster-secret-file"
            );
        }
        let member = Member { name: self.name(), address: network.advertised() };
        Uplink::new(network.clone(), self.routers.clone(), member, role)
    }
}

#[derive(Clone, Debug, clap::Args)]
pub struct ModelArgs {
    /// The name by which clients ask for the model
    #[arg(long, default_value = DEFAULT_NAME, value_parser = NonEmptyStringValueParser::new())]
    pub model: String,

    /// What the stand-in model costs
    #[arg(long, value_enum, default_value_t)]
    pub profile: Profile,

    /// Folder with Hugging Face's tokenizer.json and chat template [default: embedded vocabulary]
    #[arg(long, value_name = "DIR")]
    pub tokenizer: Option<PathBuf>,
}

impl ModelArgs {
    pub fn spec(&self) -> ModelSpec {
        self.profile.spec(&self.model)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Profile {
    /// About two seconds of CPU for 30,000 tokens
    #[default]
    Full,
    /// The same paces with little CPU, for many workers on one machine
    Light,
}

impl Profile {
    pub fn spec(self, model: &str) -> ModelSpec {
        match self {
            Self::Full => ModelSpec::full(model),
            Self::Light => ModelSpec::light(model),
        }
    }

    /// The value that selects this profile on a command line.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Full => "full",
            Self::Light => "light",
        }
    }
}

/// Parses a node's name. Names end up in response headers, logs and file names.
pub fn node_name(text: &str) -> Result<String, &'static str> {
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    if (1..=128).contains(&text.len()) && text.bytes().all(is_plain) {
        Ok(text.to_owned())
    } else {
        Err("a name is 1 to 128 letters, digits, hyphens, underscores and dots")
    }
}

/// Parses another node's address. A name is resolved when it is dialled.
pub fn host_and_port(text: &str) -> Result<String, &'static str> {
    match text.rsplit_once(':') {
        Some((host, port))
            if !host.is_empty() && !host.contains('/') && port.parse::<u16>().is_ok() =>
        {
            Ok(text.into())
        }
        _ => Err("expected HOST:PORT, such as router.example:8002"),
    }
}

/// Parses the size of a store, such as 500GB or 1TiB.
pub fn store_size(text: &str) -> Result<u64, &'static str> {
    let bytes = text.parse().ok().map(|size: bytesize::ByteSize| size.as_u64());
    let bytes = bytes.filter(|bytes| (1_000_000..=10u64.pow(15)).contains(bytes));
    bytes.ok_or("expected a size from 1MB to 1PB, such as 500GB")
}

/// Parses a speed or a pace. Beyond this range, the paces that follow from it overflow or stand still.
pub fn positive(text: &str) -> Result<f32, &'static str> {
    let number = text.parse().ok().filter(|number| (1e-4..=1e9).contains(number));
    number.ok_or("expected a number above zero, from 0.0001 to 1000000000")
}
