//! Reads request bodies, within bounds on their size, their time and their total memory.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::StatusCode;
use hyper::body::{Body, Incoming};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::error::ApiError;

const MAX_BODY_BYTES: usize = 16 << 20;

pub struct Intake {
    /// One permit a byte.
    room: Arc<Semaphore>,
    time: Duration,
}

/// A body and the room that it takes, which is freed with the last reference to its bytes.
struct Buffer {
    bytes: Vec<u8>,
    room: Option<OwnedSemaphorePermit>,
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Intake {
    pub fn new(total_bytes: usize, time: Duration) -> Self {
        Self { room: Arc::new(Semaphore::new(total_bytes)), time }
    }

    pub async fn read(&self, body: Incoming) -> Result<Bytes, ApiError> {
        tokio::time::timeout(self.time, self.collect(body)).await.unwrap_or_else(|_| {
            let message = format!("the request body did not arrive within {:?}", self.time);
            Err(ApiError::new(StatusCode::REQUEST_TIMEOUT, "request_timeout", message))
        })
    }

    async fn collect(&self, mut body: Incoming) -> Result<Bytes, ApiError> {
        let declared = body.size_hint().lower();
        if declared > MAX_BODY_BYTES as u64 {
            return Err(too_large());
        }
        let mut buffer = Buffer { bytes: Vec::with_capacity(declared as usize), room: None };
        while let Some(frame) = body.frame().await {
            let frame = frame
                .map_err(|_| ApiError::bad_request("the request body is cut short or malformed"))?;
            let Some(data) = frame.data_ref() else { continue };
            if buffer.bytes.len() + data.len() > MAX_BODY_BYTES {
                return Err(too_large());
            }
            // Charged as it arrives, so that a length that is only declared crowds nobody out.
            let room = self.room.clone().try_acquire_many_owned(data.len() as u32);
            let room = room.map_err(|_| ApiError::busy("the router's request memory is full"))?;
            match &mut buffer.room {
                Some(held) => held.merge(room),
                None => buffer.room = Some(room),
            }
            buffer.bytes.extend_from_slice(data);
        }
        Ok(Bytes::from_owner(buffer))
    }
}

fn too_large() -> ApiError {
    let message = format!("the request body is over the limit of 16 MiB ({MAX_BODY_BYTES} bytes)");
    ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, "request_too_large", message)
}
