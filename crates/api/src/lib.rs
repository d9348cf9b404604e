//! The API that a router serves to clients.
//!
//! [`admission`] shares the router's memory and CPU between tenants, [`prepare`] turns a body of any
//! format into one request, and a [`Backend`] gets its answer from a worker. [`answer`] reads that
//! answer's events, a [`format`] spells them, and [`metering`] accounts for the work.
//! Nothing is kept between requests, so any router can resume any stream.

mod admission;
mod alias;
mod answer;
mod args;
mod backend;
mod body;
mod browsers;
mod cells;
mod counting;
mod endpoint;
mod error;
mod format;
mod generate;
mod handler;
mod head;
mod metering;
mod naming;
mod outcome;
mod port;
mod prepare;
mod service;
mod tasks;
#[cfg(test)]
mod tests;
mod tokenizers;
mod wording;

use std::sync::Arc;

use futures_util::future::{FutureExt, join};

pub use admission::refusal::{Refusal, RefusalKind};
pub use alias::Alias;
pub use answer::stop::StopScanner;
pub use args::{ApiArgs, ClientArgs, model_tokenizer};
pub use backend::{Answer, Backend, Credit, Exchange, Piece, Relayed, Request, Tap};
pub use browsers::Origin;
pub use cells::Visit;
pub use format::Finish;
pub use generate::UNREAD_UPDATES;
pub use metering::entry::CellTry;
pub use metering::log::hand_over_lines;
pub use metering::meter::{JobMeter, Meter};
pub use metering::observer::{Dispatched, NodeTag, Observer, Served, Start, Summary};
pub use outcome::Outcome;
pub use port::Api;
pub use prepare::suit_engines;
pub use quillpath_node::share::{Backlog, Unread};
pub use wording::{Shelved, Wording, Wordings};

use self::body::Reply;
use self::service::Service;
pub use self::tokenizers::Tokenizers;
use quillpath_node::http;

impl Api {
    /// Serves until `stop`, and returns once the requests in flight have ended. Call it once.
    pub async fn serve(
        self: &Arc<Self>,
        backend: Arc<impl Backend>,
        observer: Arc<dyn Observer>,
        stop: impl Future,
    ) {
        let listener = self.listener.lock().take().expect("an API is served once");
        let service = Service { api: self.clone(), backend: backend.clone(), observer };
        self.cells.get().inspect(|cells| service.take_visits(cells));
        let stop = stop.map(drop).shared();
        let clients = http::serve(listener, self.tls.clone(), self.limits, service, stop.clone());
        let visits = async {
            stop.await;
            tokio::time::timeout(self.limits.drain_time, self.cells.get()?.stop()).await.ok()
        };
        let connections = tokio::select! {
            (left, _) = join(clients, visits) => left,
            never = self.tenants.follow() => never,
            never = self.tokenizers.search(&*backend) => never,
            never = self.share_memo() => never,
            never = self.metering.watch_log() => never,
        };
        self.metering.close(|| drop(connections)).await;
    }
}
