//! Reads request logs as they are found on disk: rotated, compressed, edited or cut short.

use std::borrow::Cow;
use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::Path;

use anyhow::{Result, bail, ensure};
use flate2::bufread::MultiGzDecoder;
use serde::Deserialize;

const BUFFER_BYTES: usize = 1 << 18;
/// No router writes a longer one.
const LONGEST_LINE: u64 = 1 << 20;

/// Borrowed from its line, unless it has an escape.
#[derive(Deserialize)]
pub struct Text<'a>(#[serde(borrow)] pub Cow<'a, str>);

#[derive(Deserialize)]
pub struct Line<'a> {
    #[serde(borrow)]
    time: Text<'a>,
    pub tenant: Text<'a>,
    pub key: Option<Text<'a>>,
    pub user: Option<Text<'a>>,
    pub model: Option<Text<'a>>,
    pub outcome: Text<'a>,
    pub prompt_tokens: Sources,
    pub output_tokens: u32,
}

#[derive(Deserialize)]
pub struct Sources {
    pub fast: u32,
    pub peer: u32,
    pub store: u32,
    pub computed: u32,
}

impl Line<'_> {
    /// In UTC, as routers write their times.
    pub fn day(&self) -> Option<&str> {
        self.time.0.split_once('T').map(|it| it.0).filter(|day| day.len() == "2000-01-01".len())
    }
}

#[derive(Default)]
pub struct Damage {
    pub lines: u64,
    pub first: Option<u64>,
}

fn open(path: &Path) -> Result<Box<dyn BufRead>> {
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
    Ok(Box::new(text))
}

pub fn read(path: &Path, mut take: impl FnMut(&Line<'_>)) -> Result<Damage> {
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
        let text = str::from_utf8(&bytes).map(|it| it.trim_start_matches('\u{feff}').trim());
        let rest = text.map(|it| it.trim_start_matches('\0'));
        let line = rest.ok().and_then(|it| serde_json::from_str::<Line>(it).ok());
        let line = line.filter(|it| it.day().is_some());
        if text != rest || line.is_none() && text != Ok("") {
            damage.lines += 1;
            damage.first.get_or_insert(number);
        }
        has_requests |= line.inspect(&mut take).is_some();
    }
    ensure!(has_requests || damage.lines <= 1, "none of its lines is from a request log");
    Ok(damage)
}
