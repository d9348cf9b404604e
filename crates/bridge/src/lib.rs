//! `quillpath bridge`: joins unmodified engines, such as vLLM or SGLang, to the cluster as workers.
//!
//! [`sources`] or [`pods`] say which engines there are, and the [`crew`] keeps a [`post`] for each
//! that its [`group`] leaves to it. Each data-parallel rank of an engine is one worker to the routers,
//! and has these parts. None imports one that is listed before it.
//!
//! | Part | Its job |
//! |---|---|
//! | [`watch`] | Checks the engine's health, follows its events, and tries each of its runs |
//! | [`jobs`] | Takes routers' orders |
//! | [`relay`] | Passes one request to the engine, and its answer back |
//! | [`handle`] | All that a relay may know of the rest, or tell it |
//! | [`state`] | The queue, the cache's mirror and the pulse, under one lock |
//! | [`facts`] | What the engine's current run has shown, or its operator has declared |
//! | [`engine`] | Its HTTP API |

mod admin;
mod args;
mod crew;
mod engine;
mod facts;
mod gauges;
mod group;
mod handle;
mod jobs;
mod listed;
mod metrics;
mod pods;
mod post;
mod relay;
mod scrape;
mod sources;
mod state;
#[cfg(test)]
mod tests;
mod timing;
mod watch;
mod work;

use std::sync::Arc;

use futures_util::StreamExt;
use quillpath_blocks::Socket;
use quillpath_node::link::Network;
use quillpath_node::shutdown;
use tokio::sync::watch::Receiver;

pub use self::args::Args;
use self::crew::{Crew, Kit};
use self::group::Notice;
pub use self::post::{Stage, Standing};
pub use self::sources::{Source, Target};

/// Only the engines of `flags` may change.
pub async fn run(flags: Receiver<Args>) -> anyhow::Result<()> {
    serve(flags, shutdown::requested()).await
}

async fn serve(flags: Receiver<Args>, stop: impl Future<Output = ()>) -> anyhow::Result<()> {
    let args = flags.borrow().clone();
    args.check()?;
    let key = args.engine_key_file.as_deref().map(engine::Key::read).transpose()?;
    let network = Network::new(&args.holder.node.link)?;
    let socket = match args.engine_socket.as_ref().zip(args.block_secret_file.as_ref()) {
        Some((path, secret_file)) => Some(Socket::bind(path, secret_file).await?),
        None => None,
    };
    let crew = Arc::new(Crew::default());
    let mut rolls = match &args.pods.engine_selector {
        Some(selector) => args.pods.follow(selector).await?,
        None => listed::follow(flags.clone()).map(Ok).boxed(),
    };
    let notice = args.group.as_ref().map(|_| Notice::default());
    if let Some((group, notice)) = args.group.as_ref().zip(notice.clone()) {
        rolls = group::divide(&args, group, (network.clone(), crew.clone()), rolls, notice);
    }
    let stop = async {
        stop.await;
        if let Some(notice) = notice.filter(|_| !crew.posts().is_empty()) {
            notice.give().await;
        }
    };
    admin::serve(&args, &crew).await?;
    crew.serve(Kit { flags, network, key, socket }, rolls, stop).await
}
