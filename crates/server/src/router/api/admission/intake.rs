//! Reads request bodies, plain or compressed, within bounds on their size, time and memory.

use std::io;
use std::pin::Pin;
use std::time::Duration;

use async_compression::tokio::bufread::{GzipDecoder, ZlibDecoder, ZstdDecoder};
use async_compression::zstd::DParameter;
use bytes::{BufMut, Bytes};
use futures_util::StreamExt;
use http_body_util::BodyExt;
use hyper::StatusCode;
use hyper::body::{Body, Incoming};
use hyper::header::CONTENT_ENCODING;
use hyper::http::request::Parts;
use tokio::io::{AsyncBufRead, AsyncRead, AsyncReadExt};
use tokio_util::io::StreamReader;

use super::account::Reservation;
use crate::http::{Lingering, MAX_BODY_BYTES};
use crate::router::api::error::ApiError;

/// Other tenants get a turn after this much, which takes up to 0.3 ms to decompress.
const STEP_BYTES: usize = 256 * 1024;
/// The first room for a body whose length is not known.
const FIRST_BYTES: usize = 16 * 1024;
/// The longest window that HTTP allows zstd (RFC 9659), 8 MiB.
const ZSTD_WINDOW_LOG: u32 = 23;
/// A decoder's own tables and buffers, besides its window.
const DECODER_BYTES: usize = 256 * 1024;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Encoding {
    Plain,
    Gzip,
    Deflate,
    Zstd,
}

/// A request's body, yet to be read.
pub struct Upload {
    body: Lingering,
    /// `None` if it is not supported.
    encoding: Option<Encoding>,
    is_read: bool,
}

impl Upload {
    pub fn new(request: &Parts, body: Incoming) -> Self {
        let is_read = body.is_end_stream();
        let (headers, body) = (&request.headers, Lingering::new(body, request.version));
        let name = headers.get(CONTENT_ENCODING).map(|name| name.as_bytes().to_ascii_lowercase());
        let encoding = match name.as_deref() {
            None | Some(b"" | b"identity") => Some(Encoding::Plain),
            Some(b"gzip" | b"x-gzip") => Some(Encoding::Gzip),
            Some(b"deflate") => Some(Encoding::Deflate),
            Some(b"zstd") => Some(Encoding::Zstd),
            Some(_) => None,
        };
        Self { body, encoding, is_read }
    }

    pub fn is_read(&self) -> bool {
        self.is_read
    }

    pub async fn read(
        &mut self,
        room: &mut Reservation,
        limit: Duration,
    ) -> Result<Bytes, ApiError> {
        tokio::time::timeout(limit, self.collect(room)).await.unwrap_or_else(|_| {
            let message = format!("the request body did not arrive within {limit:?}");
            Err(ApiError::new(StatusCode::REQUEST_TIMEOUT, "request_timeout", message))
        })
    }

    async fn collect(&mut self, room: &mut Reservation) -> Result<Bytes, ApiError> {
        let encoding = self.encoding.ok_or_else(unsupported)?;
        let declared = self.body.size_hint().exact().map(|bytes| bytes as usize);
        if declared.is_some_and(|bytes| bytes > MAX_BODY_BYTES) {
            return Err(too_large());
        }
        let mut sent = 0;
        let pieces = (&mut self.body).into_data_stream().map(move |piece| {
            let piece = piece.map_err(|_| io::ErrorKind::ConnectionAborted)?;
            sent += piece.len();
            if sent > MAX_BODY_BYTES { Err(io::ErrorKind::FileTooLarge) } else { Ok(piece) }
        });
        // One byte more than the body, to find its end without growing.
        let mut capacity = match (encoding, declared) {
            (Encoding::Plain, Some(bytes)) => bytes + 1,
            // Source code compresses to about a quarter.
            (_, bytes) => (6 * bytes.unwrap_or(0)).clamp(FIRST_BYTES, MAX_BODY_BYTES + 1),
        };
        let mut reader = encoding.decoder(StreamReader::new(pieces));
        let (mut bytes, mut paused_at) = (Vec::new(), 0);
        loop {
            room.hold(capacity + encoding.decoder_bytes(capacity))?;
            bytes.reserve_exact(capacity - bytes.len());
            while bytes.len() < capacity {
                let most = STEP_BYTES.min(capacity - bytes.len());
                let read = reader.read_buf(&mut (&mut bytes).limit(most)).await;
                if read.map_err(|error| encoding.fault(&error))? == 0 {
                    self.is_read = true;
                    bytes.shrink_to(bytes.len() + 1);
                    return Ok(bytes.into());
                }
                if bytes.len() >= paused_at + STEP_BYTES {
                    paused_at = bytes.len();
                    room.account.turns.reading.give_way().await;
                }
            }
            if capacity > MAX_BODY_BYTES {
                return Err(too_large());
            }
            capacity = (2 * capacity).min(MAX_BODY_BYTES + 1);
        }
    }
}

impl Encoding {
    fn decoder<'a>(
        self,
        body: impl AsyncBufRead + Send + 'a,
    ) -> Pin<Box<dyn AsyncRead + Send + 'a>> {
        match self {
            Self::Plain => Box::pin(body),
            Self::Gzip => {
                let mut decoder = GzipDecoder::new(body);
                decoder.multiple_members(true);
                Box::pin(decoder)
            }
            Self::Deflate => Box::pin(ZlibDecoder::new(body)),
            Self::Zstd => {
                let window = DParameter::window_log_max(ZSTD_WINDOW_LOG);
                let mut decoder = ZstdDecoder::with_params(body, &[window]);
                decoder.multiple_members(true);
                Box::pin(decoder)
            }
        }
    }

    /// A window takes memory only as it is filled.
    fn decoder_bytes(self, decoded: usize) -> usize {
        match self {
            Self::Plain => 0,
            Self::Gzip | Self::Deflate => DECODER_BYTES,
            Self::Zstd => DECODER_BYTES + decoded.min(1 << ZSTD_WINDOW_LOG),
        }
    }

    fn fault(self, error: &io::Error) -> ApiError {
        match error.kind() {
            io::ErrorKind::FileTooLarge => too_large(),
            kind if kind == io::ErrorKind::ConnectionAborted || self == Self::Plain => {
                ApiError::bad_request("the request body is cut short or malformed")
            }
            _ => ApiError::bad_request(format!(
                "the body cannot be decompressed as its Content-Encoding says: {error}"
            )),
        }
    }
}

fn unsupported() -> ApiError {
    let message = "this Content-Encoding is not supported; use gzip, deflate or zstd";
    ApiError::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, "unsupported_encoding", message)
}

fn too_large() -> ApiError {
    ApiError::too_large(format!(
        "the request body is over the limit of 16 MiB ({MAX_BODY_BYTES} bytes)"
    ))
}
