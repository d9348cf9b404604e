//! A frame is a message's length, as four little-endian bytes, and then the message in postcard.
//!
//! A long frame may travel in *pieces*, between which other frames pass. A piece has a header too,
//! with the top bit set. An empty piece withdraws the frame that was begun.

use serde::Serialize;
use serde::de::DeserializeOwned;

/// The longest message: room for a client's largest body, with its headers.
pub const MAX_FRAME_BYTES: usize = 32 << 20;
const HEADER_BYTES: usize = size_of::<u32>();
const PIECE: u32 = 1 << 31;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("a message of {0} bytes is over the limit of {MAX_FRAME_BYTES}")]
    TooLong(usize),
    #[error("a message is malformed: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("a message ends before its frame does")]
    TrailingBytes,
}

/// Appends one frame to `bytes`. After an error, `bytes` is not fit to send.
pub fn encode(message: &impl Serialize, bytes: &mut Vec<u8>) -> Result<(), Error> {
    let start = bytes.len();
    bytes.reserve(128);
    bytes.extend([0; HEADER_BYTES]);
    postcard::to_io(message, &mut *bytes)?;
    let length = bytes.len() - start - HEADER_BYTES;
    if length > MAX_FRAME_BYTES {
        return Err(Error::TooLong(length));
    }
    bytes[start..][..HEADER_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
    Ok(())
}

/// The first message in `bytes` and the length of its frame, or `None` if more bytes must come.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<Option<(T, usize)>, Error> {
    let Some((header, rest)) = bytes.split_first_chunk() else { return Ok(None) };
    let length = u32::from_le_bytes(*header) as usize;
    if length > MAX_FRAME_BYTES {
        return Err(Error::TooLong(length));
    }
    let Some(body) = rest.get(..length) else { return Ok(None) };
    match postcard::take_from_bytes(body)? {
        (message, []) => Ok(Some((message, HEADER_BYTES + length))),
        _ => Err(Error::TrailingBytes),
    }
}

/// Appends one piece of a frame to `bytes`.
pub fn encode_piece(piece: &[u8], bytes: &mut Vec<u8>) {
    bytes.extend((piece.len() as u32 | PIECE).to_le_bytes());
    bytes.extend_from_slice(piece);
}

/// Reads frames, whether they come whole or in pieces.
#[derive(Default)]
pub struct Reader {
    begun: Vec<u8>,
}

impl Reader {
    /// The length of the first frame or piece in `bytes`, and the message that it completes, if
    /// any. `None` if more bytes must come.
    pub fn read<T: DeserializeOwned>(
        &mut self,
        bytes: &[u8],
    ) -> Result<Option<(Option<T>, usize)>, Error> {
        let Some((header, rest)) = bytes.split_first_chunk() else { return Ok(None) };
        let Some(length) = u32::from_le_bytes(*header).checked_sub(PIECE) else {
            return Ok(decode(bytes)?.map(|(message, length)| (Some(message), length)));
        };
        let total = self.begun.len() + length as usize;
        if total > HEADER_BYTES + MAX_FRAME_BYTES {
            return Err(Error::TooLong(total));
        }
        let Some(piece) = rest.get(..length as usize) else { return Ok(None) };
        self.begun.extend_from_slice(piece);
        let message = match decode(&self.begun)? {
            Some((_, length)) if length < total => return Err(Error::TrailingBytes),
            whole => whole.map(|(message, _)| message),
        };
        if message.is_some() || piece.is_empty() {
            self.begun = Vec::new();
        }
        Ok(Some((message, HEADER_BYTES + piece.len())))
    }
}
