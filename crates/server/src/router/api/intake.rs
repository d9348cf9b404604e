//! Reads request bodies, within bounds on their size, their time and their total memory.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::StatusCode;
use hyper::body::{Body, Incoming};
use quillpath_core::Tenant;

use super::RefusalKind;
use super::error::ApiError;
use super::share::{Budget, Room};
use crate::http::MAX_BODY_BYTES;

pub struct Intake {
    budget: Arc<Budget>,
    time: Duration,
}

impl Intake {
    pub fn new(total_bytes: usize, time: Duration) -> Self {
        Self { budget: Budget::new(total_bytes), time }
    }

    /// The room must be kept until the request ends, as its prompt outlives its body.
    pub async fn read(&self, tenant: &Tenant, body: Incoming) -> Result<(Bytes, Room), ApiError> {
        tokio::time::timeout(self.time, collect(body, self.budget.room(tenant)))
            .await
            .unwrap_or_else(|_| {
                let message = format!("the request body did not arrive within {:?}", self.time);
                Err(ApiError::new(StatusCode::REQUEST_TIMEOUT, "request_timeout", message))
            })
    }
}

async fn collect(mut body: Incoming, mut room: Room) -> Result<(Bytes, Room), ApiError> {
    let declared = body.size_hint().lower();
    if declared > MAX_BODY_BYTES as u64 {
        return Err(too_large());
    }
    let mut bytes = Vec::with_capacity(declared as usize);
    while let Some(frame) = body.frame().await {
        let frame = frame
            .map_err(|_| ApiError::bad_request("the request body is cut short or malformed"))?;
        let Some(data) = frame.data_ref() else { continue };
        if bytes.len() + data.len() > MAX_BODY_BYTES {
            return Err(too_large());
        }
        // Charged as it arrives, so that a length that is only declared crowds nobody out.
        if !room.grow(data.len()) {
            return Err(RefusalKind::Memory.into());
        }
        bytes.extend_from_slice(data);
    }
    Ok((bytes.into(), room))
}

fn too_large() -> ApiError {
    let message = format!("the request body is over the limit of 16 MiB ({MAX_BODY_BYTES} bytes)");
    ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, "request_too_large", message)
}
