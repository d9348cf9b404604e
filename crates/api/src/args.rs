//! The flags of a router's port for clients, and the sizes that they come to.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use quillpath_node::http;

use crate::{Alias, Origin};

#[derive(Clone, Debug, clap::Args)]
pub struct ApiArgs {
    /// Where to serve clients. Beyond loopback this needs --tenants
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:8000")]
    pub http: SocketAddr,

    /// TOML file of tenants and their keys, reloaded when it changes [default: every key is a tenant]
    #[arg(long, value_name = "FILE")]
    pub tenants: Option<PathBuf>,

    /// Folder with Hugging Face's tokenizer.json and chat template. It serves stand-ins, a
    /// cluster's only model of engines, and any whose engines tokenise as it does [default: the folder
    /// that an engine names, if it is on this host, or else an embedded vocabulary]
    #[arg(long, value_name = "DIR")]
    pub tokenizer: Option<PathBuf>,

    /// One model's tokenizer folder, in place of --tokenizer. May be repeated
    #[arg(long, value_name = "MODEL=DIR", value_parser = model_tokenizer)]
    pub model_tokenizer: Vec<(String, PathBuf)>,

    /// Another name for a model, in which * stands for any text, as in 'claude-*=coder'. May be
    /// repeated or separated by commas, and the first that matches counts
    #[arg(long, value_name = "NAME=MODEL", value_delimiter = ',')]
    pub model_alias: Vec<Alias>,

    #[command(flatten)]
    pub clients: ClientArgs,

    /// PEM certificate chain, to serve clients over HTTPS
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    pub tls_cert: Option<PathBuf>,

    /// PEM private key of --tls-cert
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    pub tls_key: Option<PathBuf>,

    /// File to which a line of JSON is added for each request, with its tenant, tokens and waits
    #[arg(long, value_name = "FILE")]
    pub request_log: Option<PathBuf>,

    /// Memory for remembering what prompts' openings tokenised to [default: an eighth of the
    /// host's or cgroup's memory up to 1600. Past 32 GB it is a twentieth, up to 4096]
    #[arg(long, value_name = "MIB")]
    pub memo_mib: Option<u32>,

    /// Memory for the requests in flight and their answers. More get a 429 [default: a third of
    /// the host's or cgroup's memory, up to 24576]
    #[arg(long, value_name = "MIB", value_parser = clap::value_parser!(u32).range(32..))]
    pub request_mib: Option<u32>,

    /// Write to each stream at most this often, which saves CPU. A first token is never delayed.
    /// 0 writes every token at once
    #[arg(long, value_name = "MS", default_value_t = 100, value_parser = clap::value_parser!(u32).range(..=1000))]
    pub token_batch_ms: u32,

    /// Client connections open at once. Idle ones are closed to make room, and requests past it
    /// get a 429 [default: 100000, or what memory allows; never over 3/4 of `ulimit -n`]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pub max_connections: Option<u32>,

    /// How long open answers may take to finish once the router is asked to stop
    #[arg(long, value_name = "SECONDS", default_value_t = 300)]
    pub drain_s: u32,
}

/// The flags for clients that `up` has too.
#[derive(Clone, Debug, clap::Args)]
pub struct ClientArgs {
    /// How long a request may wait for a token, unless its tenant has a max_wait_s
    #[arg(long, value_name = "S", default_value_t = 10.0, value_parser = wait_seconds)]
    pub max_wait_s: f32,

    /// A web page that may call the API, such as https://chat.example, or * for any. May be repeated
    #[arg(long, value_name = "ORIGIN", value_delimiter = ',')]
    pub allow_origin: Vec<Origin>,
}

fn wait_seconds(text: &str) -> Result<f32, &'static str> {
    let wait = text.parse().ok().and_then(|it| Duration::try_from_secs_f32(it).ok());
    let wait = wait.filter(|it| quillpath_tenants::MAX_WAITS.contains(it));
    wait.map(|it| it.as_secs_f32()).ok_or("expected a number from 10 to 600")
}

pub fn model_tokenizer(text: &str) -> Result<(String, PathBuf), &'static str> {
    let (model, folder) = text.split_once('=').ok_or("expected MODEL=DIR")?;
    Ok((model.to_owned(), folder.into()))
}

/// What the flags come to on one machine. The defaults leave two fifths of its memory to the index
/// and the allocator.
#[derive(Debug, PartialEq, Eq)]
pub struct Sizes {
    pub memo_bytes: usize,
    pub request_bytes: usize,
    pub connections: usize,
}

impl Sizes {
    pub fn new(args: &ApiArgs, memory: usize, open_files: usize) -> Self {
        let bytes = |mib: Option<u32>, default| mib.map_or(default, |mib| (mib as usize) << 20);
        let affordable = (memory / 8 / http::BUFFER_BYTES).min(100_000);
        let connections = args.max_connections.map_or(affordable, |count| count as usize);
        Self {
            memo_bytes: bytes(
                args.memo_mib,
                (memory / 8).min((memory / 20).clamp(1600 << 20, 4 << 30)),
            ),
            // The most holds 50,000 streams with prompts of 140 KB.
            request_bytes: bytes(args.request_mib, (memory / 3).min(24 << 30)),
            // Fewer could not be divided between tenants.
            connections: connections.min(open_files).max(16),
        }
    }
}
