//! The processes of a cluster. Each joins the product's state machines as the server does.

mod client;
mod holder;
mod requests;
mod router;
mod store;
mod uplink;

pub use client::{Client, Exchange};
pub use holder::{Body, Holder};
pub use requests::Requests;
pub use router::{Router, View};
pub use store::{Mood, Store};
pub use uplink::{Audit, Uplink, Weather};

use crate::message::{Message, NodeId};
use crate::network::Post;

pub enum Node {
    Holder(Box<Holder>),
    Router(Box<Router>),
    Client(Box<Client>),
}

impl Node {
    pub fn handle(&mut self, from: NodeId, message: Message, post: &mut Post<'_>) {
        match self {
            Self::Holder(holder) => holder.handle(from, message, post),
            Self::Router(router) => router.handle(from, message, post),
            Self::Client(client) => client.handle(from, message, post),
        }
    }
}
