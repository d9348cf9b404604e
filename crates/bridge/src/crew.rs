//! Keeps one [`Post`] for each engine of a changing set.

use std::collections::{BTreeMap, HashMap};
use std::pin::pin;
use std::sync::Arc;

use futures_util::{Stream, StreamExt};
use parking_lot::Mutex;
use quillpath_node::link::Network;
use tokio::task::JoinSet;
use tracing::Instrument;

use super::Args;
use super::engine::Engine;
use super::post::{Pasts, Post};
use super::sources::{Duty, Roll, Target};
use quillpath_blocks::Socket;

/// The engines that are served or are draining.
#[derive(Default)]
pub struct Crew {
    posts: Mutex<BTreeMap<Target, Arc<Post>>>,
    pub pasts: Pasts,
}

/// What all posts are made from.
pub struct Kit {
    pub flags: tokio::sync::watch::Receiver<Args>,
    pub network: Network,
    pub key: Option<super::engine::Key>,
    /// Only a bridge of one engine has one.
    pub socket: Option<Socket>,
}

impl Crew {
    pub fn posts(&self) -> Vec<Arc<Post>> {
        self.posts.lock().values().cloned().collect()
    }

    /// Serves the latest of `rolls` until `stop`, and then until all have drained. Each engine has a
    /// task of its own, so none waits for another.
    pub async fn serve(
        &self,
        mut kit: Kit,
        rolls: impl Stream<Item = anyhow::Result<Roll>>,
        stop: impl Future<Output = ()>,
    ) -> anyhow::Result<()> {
        let (mut rolls, mut stop, mut is_stopping) = (pin!(rolls), pin!(stop), false);
        let (mut wanted, mut tasks) = (Roll::new(), JoinSet::new());
        while !is_stopping || !tasks.is_empty() {
            tokio::select! {
                Some(roll) = rolls.next(), if !is_stopping => wanted = roll?,
                () = &mut stop, if !is_stopping => (wanted, is_stopping) = (Roll::new(), true),
                Some(ended) = tasks.join_next() => {
                    self.posts.lock().remove(&ended??);
                }
            }
            let posts = &mut *self.posts.lock();
            let mut unwanted = HashMap::new();
            for (target, post) in posts.iter() {
                match wanted.get(target) {
                    Some(&duty) => post.assign(duty),
                    None => {
                        post.dismiss();
                        unwanted.insert(target.place(), post);
                    }
                }
            }
            let mut newcomers = Vec::new();
            // One that comes back while it drains starts again once that has ended.
            for (target, &duty) in wanted.iter().filter(|it| !posts.contains_key(it.0)) {
                match unwanted.get(&target.place()) {
                    Some(predecessor) => predecessor.evict(),
                    None => newcomers.extend((duty == Duty::Serve).then_some(target)),
                }
            }
            for target in newcomers {
                let engine = Engine::new(target.clone(), kit.key.clone());
                let args = kit.flags.borrow().of_engine(target);
                let post = Arc::new(Post::new(args, engine, self.pasts.clone()));
                posts.insert(target.clone(), post.clone());
                let (network, socket) = (kit.network.clone(), kit.socket.take());
                let (span, target) =
                    (tracing::error_span!("engine", url = %target), target.clone());
                let task = async move { post.serve(network, socket).await.map(|()| target) };
                tasks.spawn(task.instrument(span));
            }
        }
        Ok(())
    }
}
