//! `GET /status`: one router's view of the cluster.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

#[derive(Debug, Serialize, Deserialize)]
pub struct Status {
    pub nodes: Vec<NodeStatus>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub name: Arc<str>,
    /// Routing uses what the index says of this node.
    pub credited: bool,
}
