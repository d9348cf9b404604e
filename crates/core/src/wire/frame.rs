//! A frame is a message's length, as four little-endian bytes, and then the message in postcard.
//!
//! A long frame may travel in *pieces*, between which other frames pass. A piece has a header too,
//! with the top bit set. An empty piece withdraws the frame that was begun. Two headers that no
//! piece could have stand alone, and ask for a receipt and give one.

use serde::Serialize;
use serde::de::DeserializeOwned;

/// The longest message: room for a client's largest body, with its headers.
pub const MAX_FRAME_BYTES: usize = 32 << 20;
const HEADER_BYTES: usize = size_of::<u32>();
const PIECE: u32 = 1 << 31;
/// The other end answers this with [`RECEIPT`] once it has taken every message before it.
pub const RECEIPT_WANTED: [u8; HEADER_BYTES] = u32::MAX.to_le_bytes();
pub const RECEIPT: [u8; HEADER_BYTES] = (u32::MAX - 1).to_le_bytes();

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

pub enum Item<T> {
    Message(T),
    /// A piece that completes no message.
    Piece,
    ReceiptWanted,
    Receipt,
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
            _ => {}
        }
        let Some(length) = u32::from_le_bytes(*header).checked_sub(PIECE) else {
            return Ok(decode(bytes)?.map(|(message, length)| (Item::Message(message), length)));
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
        Ok(Some((message.map_or(Item::Piece, Item::Message), HEADER_BYTES + piece.len())))
    }
}
