//! Decompresses a body in steps, each of which is short whatever the body holds.

use std::io;

use flate2::{Decompress, FlushDecompress, Status};
use zstd::zstd_safe::{self, DCtx, DParameter, InBuffer, OutBuffer};

/// A step reads no more than this. A bound on output alone would be none: empty blocks and members
/// give no output, and each has its tables built.
const STEP_INPUT_BYTES: usize = 1024;
const STEP_OUTPUT_BYTES: usize = 32 * 1024;
const ZLIB_WINDOW_LOG: u8 = 15;
/// zlib's window and tables.
const ZLIB_BYTES: usize = 64 * 1024;
/// The longest window that HTTP allows zstd (RFC 9659), 8 MiB.
const ZSTD_WINDOW_LOG: u32 = 23;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Encoding {
    Gzip,
    Deflate,
    Zstd,
}

enum Codec {
    Zlib(Decompress),
    Zstd(DCtx<'static>),
}

pub struct Decoder<'a> {
    encoding: Encoding,
    codec: Codec,
    input: &'a [u8],
    output: Vec<u8>,
    is_done: bool,
}

impl Codec {
    fn new(encoding: Encoding) -> Self {
        match encoding {
            Encoding::Gzip => Self::Zlib(Decompress::new_gzip(ZLIB_WINDOW_LOG)),
            Encoding::Deflate => Self::Zlib(Decompress::new(true)),
            Encoding::Zstd => {
                let mut context = DCtx::create();
                let window = DParameter::WindowLogMax(ZSTD_WINDOW_LOG);
                context.set_parameter(window).expect("zstd allows such a window");
                Self::Zstd(context)
            }
        }
    }

    /// Gives the bytes read, those written, and whether a member has ended.
    fn run(&mut self, input: &[u8], output: &mut [u8]) -> io::Result<(usize, usize, bool)> {
        match self {
            Self::Zlib(zlib) => {
                let before = (zlib.total_in(), zlib.total_out());
                let status = zlib.decompress(input, output, FlushDecompress::None)?;
                let (read, written) = (zlib.total_in() - before.0, zlib.total_out() - before.1);
                Ok((read as usize, written as usize, status == Status::StreamEnd))
            }
            Self::Zstd(context) => {
                let (mut input, mut output) = (InBuffer::around(input), OutBuffer::around(output));
                let wanted = (context.decompress_stream(&mut output, &mut input))
                    .map_err(|code| io::Error::other(zstd_safe::get_error_name(code)))?;
                Ok((input.pos(), output.pos(), wanted == 0))
            }
        }
    }
}

impl<'a> Decoder<'a> {
    pub fn new(encoding: Encoding, input: &'a [u8]) -> Self {
        let (codec, output) = (Codec::new(encoding), vec![0; STEP_OUTPUT_BYTES]);
        Self { encoding, codec, input, output, is_done: false }
    }

    /// The next of the plain bytes, which may be none, or `None` at the end.
    pub fn step(&mut self) -> io::Result<Option<&[u8]>> {
        if self.is_done {
            return Ok(None);
        }
        let input = &self.input[..self.input.len().min(STEP_INPUT_BYTES)];
        let (read, written, has_ended) = self.codec.run(input, &mut self.output)?;
        self.input = &self.input[read..];
        match self.encoding {
            _ if !has_ended && read + written == 0 => {
                return Err(io::Error::other("it is cut short"));
            }
            Encoding::Gzip if has_ended && !self.input.is_empty() => {
                self.codec = Codec::new(Encoding::Gzip);
            }
            Encoding::Zstd if !self.input.is_empty() => {}
            _ => self.is_done = has_ended,
        }
        Ok(Some(&self.output[..written]))
    }

    /// With zstd this grows when a frame's header names its window.
    pub fn held_bytes(&self) -> usize {
        STEP_OUTPUT_BYTES
            + match &self.codec {
                Codec::Zlib(_) => ZLIB_BYTES,
                Codec::Zstd(context) => context.sizeof(),
            }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::compressed;

    #[test]
    fn input_that_gives_no_output_takes_many_steps() {
        let empty_blocks = b"\x02\x08\x20\x80\x00".repeat(20_000);
        let members =
            |name| [compressed(name, b"").repeat(10_000), compressed(name, b"a")].concat();
        for (encoding, body) in [
            (
                Encoding::Deflate,
                [b"\x78\x9c", &*empty_blocks, &compressed("deflate", b"a")[2..]].concat(),
            ),
            (Encoding::Gzip, members("gzip")),
            (Encoding::Zstd, members("zstd")),
        ] {
            let (mut decoder, mut plain, mut steps) =
                (Decoder::new(encoding, &body), Vec::new(), 0);
            while let Some(piece) = decoder.step().unwrap() {
                plain.extend_from_slice(piece);
                steps += 1;
            }
            assert_eq!(plain, b"a");
            assert!(steps * STEP_INPUT_BYTES >= body.len());
        }
    }

    #[test]
    fn a_zstd_window_counts_in_full_once_it_is_named() {
        let mut decoder = Decoder::new(Encoding::Zstd, b"\x28\xb5\x2f\xfd\x00\x68\x08\x00\x00a");
        assert_eq!(decoder.step().unwrap(), Some(&b"a"[..]));
        assert!(decoder.held_bytes() > 1 << ZSTD_WINDOW_LOG);
    }
}
