//! Reads request logs as they are found on disk: rotated, compressed, edited or cut short.

use std::borrow::Cow;
use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::Path;

use anyhow::{Result, bail, ensure};
use flate2::bufread::MultiGzDecoder;
use jiff::Timestamp;
use jiff::tz::Offset;
use quillpath_api::{CellTry, Outcome};
use serde::Deserialize;
use serde::de::IgnoredAny;

const BUFFER_BYTES: usize = 1 << 18;
/// No router writes a longer one.
const LONGEST_LINE: u64 = 1 << 20;
const DATE_BYTES: usize = "2000-01-01".len();

/// Borrowed from its line, unless it has an escape.
#[derive(Deserialize)]
pub struct Text<'a>(#[serde(borrow)] pub Cow<'a, str>);

#[derive(Deserialize)]
pub struct LogLine<'a> {
    #[serde(borrow, rename = "time")]
    pub day: Day<'a>,
    pub id: Option<IgnoredAny>,
    pub tenant: Text<'a>,
    pub key: Option<Text<'a>>,
    pub person: Option<Text<'a>>,
    pub user: Option<Text<'a>>,
    pub model: Option<Text<'a>>,
    pub outcome: Outcome,
    pub prompt_tokens: Sources,
    pub output_tokens: u32,
    pub cell_try: Option<CellTry>,
    /// All of it, as it was written.
    #[serde(skip)]
    pub text: &'a str,
}

#[derive(Deserialize)]
pub struct Sources {
    pub fast: u32,
    pub peer: u32,
    pub store: u32,
    pub computed: u32,
}

/// A time's date in UTC. Routers write UTC, but a tool that gathers logs may not.
#[derive(Deserialize)]
#[serde(try_from = "Text<'a>", bound = "'de: 'a")]
pub struct Day<'a>(pub Cow<'a, str>);

impl<'a> TryFrom<Text<'a>> for Day<'a> {
    type Error = jiff::Error;

    fn try_from(Text(text): Text<'a>) -> Result<Self, Self::Error> {
        let time = text.parse::<Timestamp>()?;
        Ok(Self(match text {
            Cow::Borrowed(it) if it.ends_with('Z') && it.find('T') == Some(DATE_BYTES) => {
                it[..DATE_BYTES].into()
            }
            _ => Offset::UTC.to_datetime(time).date().to_string().into(),
        }))
    }
}

/// Ends every line with LF. That of a CRLF becomes a space before the next line.
struct LineFeeds<R> {
    text: R,
    is_after_cr: bool,
}

impl<R: Read> Read for LineFeeds<R> {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        let length = self.text.read(buffer)?;
        if self.is_after_cr || buffer[..length].contains(&b'\r') {
            for byte in &mut buffer[..length] {
                match (std::mem::replace(&mut self.is_after_cr, *byte == b'\r'), *byte) {
                    (_, b'\r') => *byte = b'\n',
                    (true, b'\n') => *byte = b' ',
                    _ => {}
                }
            }
        }
        Ok(length)
    }
}

#[derive(Default)]
pub struct Damage {
    pub lines: u64,
    pub first: Option<u64>,
}

pub fn open(path: &Path) -> Result<impl BufRead> {
    let buffered = |reader: Box<dyn Read>| BufReader::with_capacity(BUFFER_BYTES, reader);
    let mut file = buffered(Box::new(File::open(path)?));
    let mut text = match file.fill_buf()? {
        [0x1f, 0x8b, ..] => buffered(Box::new(MultiGzDecoder::new(file))),
        [0x28, 0xb5, 0x2f, 0xfd, ..] => buffered(Box::new(zstd::Decoder::with_buffer(file)?)),
        _ => file,
    };
    if let [0xff, 0xfe, ..] | [0xfe, 0xff, ..] = text.fill_buf()? {
        bail!("it has been saved as UTF-16, and must be UTF-8");
    }
    Ok(buffered(Box::new(LineFeeds { text, is_after_cr: false })))
}

pub fn read(path: &Path, mut take: impl FnMut(&LogLine<'_>) -> Result<()>) -> Result<Damage> {
    let (mut reader, mut bytes) = (open(path)?, Vec::new());
    let (mut damage, mut has_requests) = (Damage::default(), false);
    for number in 1.. {
        bytes.clear();
        match reader.by_ref().take(LONGEST_LINE).read_until(b'\n', &mut bytes)? {
            0 => break,
            _ if bytes.ends_with(b"\n") => {}
            _ => _ = reader.skip_until(b'\n')?,
        }
        // Files that were joined have their marks anywhere, and a power cut leaves zeros.
        let text = str::from_utf8(&bytes).map(|it| it.trim().trim_start_matches('\u{feff}'));
        let rest = text.map(|it| it.trim_start_matches('\0'));
        let line =
            rest.ok().and_then(|text| Some(LogLine { text, ..serde_json::from_str(text).ok()? }));
        if text != rest || line.is_none() && text != Ok("") {
            damage.lines += 1;
            damage.first.get_or_insert(number);
        }
        has_requests |= line.as_ref().map(&mut take).transpose()?.is_some();
    }
    ensure!(has_requests || damage.lines <= 1, "none of its lines is from a request log");
    Ok(damage)
}
