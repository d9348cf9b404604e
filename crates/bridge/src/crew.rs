//! Keeps one [`Post`] for each engine of a changing set.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;

use futures_util::{Stream, StreamExt};
use parking_lot::Mutex;
use quillpath_node::link::Network;
use tokio::task::JoinSet;
use tracing::Instrument;

use super::Args;
use super::blocks::Socket;
use super::engine::Engine;
use super::post::Post;
use super::sources::Target;

/// The engines that are served or are draining.
#[derive(Default)]
pub struct Crew(Mutex<BTreeMap<Target, Arc<Post>>>);

/// What all posts are made from.
pub struct Kit {
    pub args: Args,
    pub network: Network,
    pub key: Option<hyper::header::HeaderValue>,
    /// Only a bridge of one engine has one.
    pub socket: Option<Socket>,
}

impl Crew {
    pub fn posts(&self) -> Vec<Arc<Post>> {
        self.0.lock().values().cloned().collect()
    }

    /// Serves the latest of `sets` until `stop`, and then until all have drained. Each engine has a
    /// task of its own, so none waits for another.
    pub async fn serve(
        &self,
        mut kit: Kit,
        sets: impl Stream<Item = BTreeSet<Target>>,
        stop: impl Future<Output = ()>,
    ) -> anyhow::Result<()> {
        let (mut sets, mut stop, mut is_stopping) = (pin!(sets), pin!(stop), false);
        let (mut wanted, mut tasks) = (BTreeSet::new(), JoinSet::new());
        while !is_stopping || !tasks.is_empty() {
            tokio::select! {
                Some(set) = sets.next(), if !is_stopping => wanted = set,
                () = &mut stop, if !is_stopping => (wanted, is_stopping) = (BTreeSet::new(), true),
                Some(ended) = tasks.join_next() => {
                    self.0.lock().remove(&ended??);
                }
            }
            let posts = &mut *self.0.lock();
            posts.iter().filter(|it| !wanted.contains(it.0)).for_each(|it| it.1.dismiss());
            // One that comes back while it drains starts again once that has ended.
            for target in &wanted {
                if !posts.contains_key(target) {
                    let engine = Engine::new(target.clone(), kit.key.clone());
                    let post = Arc::new(Post::new(kit.args.of_engine(target), engine));
                    posts.insert(target.clone(), post.clone());
                    let (network, socket) = (kit.network.clone(), kit.socket.take());
                    let (span, target) =
                        (tracing::error_span!("engine", url = %target), target.clone());
                    let task = async move { post.serve(network, socket).await.map(|()| target) };
                    tasks.spawn(task.instrument(span));
                }
            }
        }
        Ok(())
    }
}
