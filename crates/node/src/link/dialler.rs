//! A bounded set of links that a node opens when it first has something to send.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use quillpath_core::Time;
use quillpath_core::wire::{Feature, Member};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Network, Sender};
use crate::clock;

/// Messages past this many, while a link is being opened, are dropped. Whoever waits for their
/// replies times out, as with any silent node.
const MAX_WAITING: usize = 256;
/// A link that could not be opened is not tried again for this long.
const REDIAL_PAUSE: Duration = Duration::from_millis(100);

enum Line<Out> {
    Opening(Vec<Out>),
    Open { sender: Sender<Out>, used: Time },
}

/// Gets each reply, and `None` when a link ends or cannot be opened.
type OnReply<In> = Box<dyn Fn(&Member, Option<In>) + Send + Sync>;

pub struct Dialler<Out, In> {
    network: Network,
    max_links: usize,
    lines: Mutex<HashMap<Member, Line<Out>>>,
    on_reply: OnReply<In>,
    greeting: OnceLock<Out>,
}

impl<Out, In> Dialler<Out, In>
where
    Out: Serialize + Send + Sync + 'static,
    In: DeserializeOwned + Send + 'static,
{
    pub fn new(network: Network, max_links: usize, on_reply: OnReply<In>) -> Arc<Self> {
        Arc::new(Self {
            network,
            max_links,
            lines: Mutex::default(),
            on_reply,
            greeting: OnceLock::new(),
        })
    }

    /// Begins each later link with this message.
    pub fn greet_with(&self, greeting: Out) {
        self.greeting.get_or_init(|| greeting);
    }

    /// Whether a link to the node is open, and it understands `feature`.
    pub fn knows(&self, node: &Member, feature: Feature) -> bool {
        matches!(self.lines.lock().get(node), Some(Line::Open { sender, .. }) if sender.knows(feature))
    }

    pub fn send(self: &Arc<Self>, now: Time, to: Member, message: Out) {
        let mut lines = self.lines.lock();
        match lines.get_mut(&to) {
            Some(Line::Open { sender, used }) => {
                *used = now;
                // The reader of a closed link reports it.
                _ = sender.send(&message);
            }
            Some(Line::Opening(waiting)) if waiting.len() < MAX_WAITING => waiting.push(message),
            Some(Line::Opening(_)) => {}
            None => {
                if lines.len() >= self.max_links {
                    close_idlest(&lines);
                }
                lines.insert(to.clone(), Line::Opening(vec![message]));
                tokio::spawn(self.clone().keep(to));
            }
        }
    }

    async fn keep(self: Arc<Self>, to: Member) {
        match self.network.dial::<Out, In>(&to.address).await {
            Ok((sender, mut receiver)) => {
                self.greeting.get().inspect(|greeting| _ = sender.send(greeting));
                let open = Line::Open { sender: sender.clone(), used: clock::now() };
                if let Some(Line::Opening(waiting)) = self.lines.lock().insert(to.clone(), open) {
                    waiting.iter().for_each(|message| _ = sender.send(message));
                }
                while let Some(reply) = receiver.recv().await {
                    (self.on_reply)(&to, Some(reply));
                }
            }
            Err(error) => {
                tracing::debug!(node = %to.name, "cannot link: {error:#}");
                (self.on_reply)(&to, None);
                tokio::time::sleep(REDIAL_PAUSE).await;
            }
        }
        self.lines.lock().remove(&to);
        (self.on_reply)(&to, None);
    }
}

fn close_idlest<Out: Serialize>(lines: &HashMap<Member, Line<Out>>) {
    let open = lines.values().filter_map(|line| match line {
        Line::Open { sender, used } if !sender.is_closed() => Some((used, sender)),
        _ => None,
    });
    if let Some((_, sender)) = open.min_by_key(|&(used, _)| used) {
        sender.close();
    }
}
