//! What other routers need in order to be measured on Quillpath's workloads. None of it is part
//! of the product.

mod batching;
mod engine;
mod events;
mod front;
mod ids;
mod openai;
mod salting;

use std::net::SocketAddr;

use axum::extract::DefaultBodyLimit;
use axum::serve::ListenerExt;
use clap::Parser;
use tokio::runtime::Builder;

#[derive(Parser)]
enum Command {
    /// A stand-in worker with vLLM's HTTP API and cache events
    Engine(Box<engine::Args>),
    /// An engine with continuous batching and limited KV memory, with the same interface
    Batching(Box<batching::Args>),
    /// A proxy that places requests by a simple rule, or as Dynamo's selection service says
    Front(front::Args),
}

fn main() -> anyhow::Result<()> {
    let runtime = |builder: &mut Builder| builder.enable_all().build();
    match Command::parse() {
        Command::Engine(args) => {
            runtime(&mut Builder::new_current_thread())?.block_on(engine::run(*args))
        }
        Command::Batching(args) => {
            runtime(&mut Builder::new_current_thread())?.block_on(batching::run(*args))
        }
        Command::Front(args) => {
            runtime(Builder::new_multi_thread().worker_threads(4))?.block_on(front::run(args))
        }
    }
}

async fn serve(address: SocketAddr, routes: axum::Router) -> anyhow::Result<()> {
    let listener = tokio::net::TcpListener::bind(address).await?;
    let listener = listener.tap_io(|stream| _ = stream.set_nodelay(true));
    Ok(axum::serve(listener, routes.layer(DefaultBodyLimit::max(16 << 20))).await?)
}
