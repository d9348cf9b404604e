//! Reading an engine's reply, and the ways in which one can fail.

use anyhow::{Context, ensure};
use bytes::Bytes;
use hyper::StatusCode;
use quillpath_caller::{MAX_REPLY_BYTES, Reply};

#[derive(Debug, thiserror::Error)]
#[error("the engine's response is over the limit of {} MiB; ask for a stream", MAX_REPLY_BYTES >> 20)]
pub struct TooLong;

/// What answers at the address is nothing that a bridge can serve, and waiting will not change that.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct NoEngine(pub String);

/// The engine has answered a request of the bridge's own with an error.
#[derive(Debug, thiserror::Error)]
#[error("{path} answered {status}")]
pub struct Unsuccessful {
    pub(super) path: &'static str,
    pub(super) status: StatusCode,
}

impl Unsuccessful {
    /// The status with which the engine has refused a request for good, if it has.
    pub fn refusal(error: &anyhow::Error) -> Option<u16> {
        Self::status(error).filter(|it| !matches!(it, 408 | 429 | 500 | 502..))
    }

    pub fn status(error: &anyhow::Error) -> Option<u16> {
        Some(error.downcast_ref::<Self>()?.status.as_u16())
    }
}

pub async fn read_whole(body: Reply) -> anyhow::Result<Bytes> {
    read_up_to(body, MAX_REPLY_BYTES).await
}

pub async fn read_up_to(mut body: Reply, most_bytes: usize) -> anyhow::Result<Bytes> {
    let mut bytes = Vec::new();
    while body.read(&mut bytes).await.context("cannot read the engine's response")? {
        ensure!(bytes.len() <= most_bytes, TooLong);
    }
    Ok(bytes.into())
}
