//! Where a response's body ends, and which of the bytes that come are its own.

use std::io;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Framing {
    /// So many bytes are left.
    Length(usize),
    UntilClosed,
    /// The line before a chunk, with the value of any digits so far.
    Size(Option<usize>),
    /// The rest of that line.
    Extension(usize),
    Chunk(usize),
    ChunkEnd,
    Trailer {
        is_line_empty: bool,
    },
    Ended,
    /// More has come after the end.
    Overrun,
}

impl Framing {
    pub fn has_ended(self) -> bool {
        matches!(self, Self::Ended | Self::Overrun)
    }

    /// The bytes that are known to be coming.
    pub fn owed(self) -> usize {
        if let Self::Length(left) | Self::Chunk(left) = self { left } else { 0 }
    }

    /// Takes all but the body's own out of the `bytes` that have just come, `from` a place on.
    pub fn strip(&mut self, bytes: &mut Vec<u8>, from: usize) -> io::Result<()> {
        let (mut read, mut kept) = (from, from);
        while let Some(&byte) = bytes.get(read) {
            let length = match *self {
                Self::UntilClosed => bytes.len() - read,
                other => other.owed().min(bytes.len() - read),
            };
            if length > 0 && kept < read {
                bytes.copy_within(read..read + length, kept);
            }
            (read, kept) = (read + length.max(1), kept + length);
            let Some(next) = self.after(byte, length) else {
                bytes.truncate(kept);
                return Err(io::Error::new(io::ErrorKind::InvalidData, "a chunk is malformed"));
            };
            *self = next;
        }
        bytes.truncate(kept);
        Ok(())
    }

    /// What follows so many bytes of the body, or else one other `byte`.
    fn after(self, byte: u8, length: usize) -> Option<Self> {
        Some(match (self, byte) {
            (Self::UntilClosed, _) => self,
            (Self::Length(left), _) if left == length => Self::Ended,
            (Self::Length(left), _) => Self::Length(left - length),
            (Self::Chunk(left), _) if left == length => Self::ChunkEnd,
            (Self::Chunk(left), _) => Self::Chunk(left - length),
            (Self::Ended | Self::Overrun, _) => Self::Overrun,
            (Self::Size(Some(0)) | Self::Extension(0), b'\n') => {
                Self::Trailer { is_line_empty: true }
            }
            (Self::Size(Some(size)) | Self::Extension(size), b'\n') => Self::Chunk(size),
            (Self::Size(Some(size)), b'\r' | b';' | b' ' | b'\t') | (Self::Extension(size), _) => {
                Self::Extension(size)
            }
            (Self::Size(size), _) => {
                let digit = char::from(byte).to_digit(16)? as usize;
                Self::Size(Some(size.unwrap_or(0).checked_mul(16)? + digit))
            }
            (Self::ChunkEnd | Self::Trailer { .. }, b'\r') => self,
            (Self::ChunkEnd, b'\n') => Self::Size(None),
            (Self::ChunkEnd, _) => return None,
            (Self::Trailer { is_line_empty: true }, b'\n') => Self::Ended,
            (Self::Trailer { .. }, _) => Self::Trailer { is_line_empty: byte == b'\n' },
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chunks_give_their_own_bytes_however_they_are_cut() {
        for mut random in (0..2000).map(fastrand::Rng::with_seed) {
            let (mut sent, mut body) = (Vec::new(), Vec::new());
            for _ in 0..random.u8(..5) {
                let chunk = (0..random.u16(1..300)).map(|_| b"0a\r\n;"[random.usize(..5)]);
                let chunk = Vec::from_iter(chunk);
                let more = ["", "", " ", ";a=1"][random.usize(..4)];
                let size = format!("{:02X}{more}\r\n", chunk.len());
                sent.extend([size.as_bytes(), &chunk, b"\r\n"].concat());
                body.extend(chunk);
            }
            sent.extend(["0\r\n\r\n", "0\r\na: b\r\n\r\n"][random.usize(..2)].bytes());
            let (mut framing, mut read) = (Framing::Size(None), Vec::new());
            for piece in sent.chunks(random.usize(1..400)) {
                assert!(!framing.has_ended());
                let from = read.len();
                read.extend(piece);
                framing.strip(&mut read, from).unwrap();
            }
            assert_eq!((framing, read), (Framing::Ended, body));
        }
    }

    #[test]
    fn a_malformed_chunk_is_an_error() {
        for sent in ["\r\n", "x\r\n", "1\r\nab", "10000000000000000\r\n"] {
            assert!(Framing::Size(None).strip(&mut sent.into(), 0).is_err(), "{sent:?}");
        }
    }
}
