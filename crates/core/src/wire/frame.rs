//! A frame is a message's length, as four little-endian bytes, and then the message.
//!
//! A long frame may travel in *pieces*, between which other frames pass. A piece has a header too,
//! with the top bit set. An empty piece withdraws the frame that was begun. Three headers that no
//! piece could have stand alone. They ask for a receipt, give one, and end a link.

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::codec;

/// The longest message: room for a client's largest body, with its headers.
pub const MAX_FRAME_BYTES: usize = 272 << 20;
const HEADER_BYTES: usize = size_of::<u32>();
const PIECE: u32 = 1 << 31;
/// The other end answers this with [`RECEIPT`] once it has taken every message before it.
pub const RECEIPT_WANTED: [u8; HEADER_BYTES] = u32::MAX.to_le_bytes();
pub const RECEIPT: [u8; HEADER_BYTES] = (u32::MAX - 1).to_le_bytes();
/// What follows this on the connection belongs to another link.
pub const PARTING: [u8; HEADER_BYTES] = (u32::MAX - 2).to_le_bytes();

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("a message of {0} bytes is over the limit of {MAX_FRAME_BYTES}")]
    TooLong(usize),
    #[error("a message is malformed: {0}")]
    Malformed(#[from] codec::Error),
    #[error("a message ends before its frame does")]
    TrailingBytes,
}

/// Appends one frame to `bytes`. After an error, `bytes` is not fit to send.
pub fn encode(message: &impl Serialize, bytes: &mut Vec<u8>) -> Result<(), Error> {
    let start = bytes.len();
    bytes.reserve(128);
    bytes.extend([0; HEADER_BYTES]);
    codec::append(message, bytes)?;
    let length = bytes.len() - start - HEADER_BYTES;
    if length > MAX_FRAME_BYTES {
        return Err(Error::TooLong(length));
    }
    bytes[start..][..HEADER_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
    Ok(())
}

/// The body of the first frame in `bytes`, or `None` if more bytes must come.
fn body(bytes: &[u8]) -> Result<Option<&[u8]>, Error> {
    let Some((header, rest)) = bytes.split_first_chunk() else { return Ok(None) };
    let length = u32::from_le_bytes(*header) as usize;
    if length > MAX_FRAME_BYTES {
        return Err(Error::TooLong(length));
    }
    Ok(rest.get(..length))
}

/// How much more must come of the frame or piece that `bytes` begin with.
pub fn lacking(bytes: &[u8]) -> usize {
    let Some((header, rest)) = bytes.split_first_chunk() else { return 0 };
    let length = (u32::from_le_bytes(*header) & !PIECE) as usize;
    if length > MAX_FRAME_BYTES { 0 } else { length.saturating_sub(rest.len()) }
}

/// The message in a frame that has lost its header.
pub fn decode_body<T: DeserializeOwned>(body: &[u8]) -> Result<T, Error> {
    match codec::take(body)? {
        (message, []) => Ok(message),
        _ => Err(Error::TrailingBytes),
    }
}

/// The first message in `bytes` and the length of its frame, or `None` if more bytes must come.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<Option<(T, usize)>, Error> {
    let Some(body) = body(bytes)? else { return Ok(None) };
    Ok(Some((decode_body(body)?, HEADER_BYTES + body.len())))
}

/// Appends one piece of a frame to `bytes`.
pub fn encode_piece(piece: &[u8], bytes: &mut Vec<u8>) {
    bytes.extend((piece.len() as u32 | PIECE).to_le_bytes());
    bytes.extend_from_slice(piece);
}

pub enum Item<T> {
    Message(T),
    /// A message of a later release, which is passed over.
    Unknown,
    /// A piece that completes no message.
    Piece,
    ReceiptWanted,
    Receipt,
    Parting,
}

impl<T: DeserializeOwned> Item<T> {
    fn of(body: &[u8]) -> Result<Self, Error> {
        match decode_body(body) {
            Err(Error::Malformed(codec::Error::UnknownVariant)) => Ok(Self::Unknown),
            outcome => outcome.map(Self::Message),
        }
    }
}

/// Reads frames, whether they come whole or in pieces.
#[derive(Default)]
pub struct Reader {
    begun: Vec<u8>,
}

impl Reader {
    /// The first item in `bytes` and its length, or `None` if more bytes must come.
    pub fn read<T: DeserializeOwned>(
        &mut self,
        bytes: &[u8],
    ) -> Result<Option<(Item<T>, usize)>, Error> {
        let Some((header, rest)) = bytes.split_first_chunk() else { return Ok(None) };
        match *header {
            RECEIPT_WANTED => return Ok(Some((Item::ReceiptWanted, HEADER_BYTES))),
            RECEIPT => return Ok(Some((Item::Receipt, HEADER_BYTES))),
            PARTING => return Ok(Some((Item::Parting, HEADER_BYTES))),
            _ => {}
        }
        let Some(length) = u32::from_le_bytes(*header).checked_sub(PIECE) else {
            let Some(body) = body(bytes)? else { return Ok(None) };
            return Ok(Some((Item::of(body)?, HEADER_BYTES + body.len())));
        };
        let total = self.begun.len() + length as usize;
        if total > HEADER_BYTES + MAX_FRAME_BYTES {
            return Err(Error::TooLong(total));
        }
        let Some(piece) = rest.get(..length as usize) else { return Ok(None) };
        self.begun.extend_from_slice(piece);
        let message = match body(&self.begun)? {
            Some(body) if HEADER_BYTES + body.len() < total => return Err(Error::TrailingBytes),
            whole => whole.map(Item::of).transpose()?,
        };
        if message.is_some() || piece.is_empty() {
            self.begun = Vec::new();
        }
        Ok(Some((message.unwrap_or(Item::Piece), HEADER_BYTES + piece.len())))
    }
}
