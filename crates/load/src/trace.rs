//! Reads traces: JSON Lines in Mooncake's format or in ours.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use encoding_rs_io::DecodeReaderBytesBuilder;
use quillpath_core::{MAX_OUTPUT_TOKENS, MAX_PROMPT_TOKENS, Tenant};
use serde::Deserialize;
use serde_json::{Number, Value};

use crate::{Request, Segment, mix};

/// Tokens that one of Mooncake's hash ids stands for.
const HASH_TOKENS: u32 = 512;
/// The length of a trace whose requests all have the same time.
const SHORTEST: Duration = Duration::from_millis(1);

#[derive(Clone, Debug, PartialEq)]
pub struct Trace {
    pub warm_up: Vec<Request>,
    /// In order of time, the first at zero. Never empty.
    pub timed: Vec<Request>,
}

#[derive(Deserialize)]
#[serde(expecting = "one request as a JSON object")]
struct Line {
    timestamp: Option<Milliseconds>,
    tenant: Option<String>,
    segments: Option<Vec<(Id, Count)>>,
    input_length: Option<Count>,
    hash_ids: Option<Vec<Id>>,
    output_length: Count,
    warmup: Option<bool>,
    zone: Option<Zone>,
}

/// Any 64-bit integer, signed or not.
#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "Value")]
struct Id(u64);

#[derive(Deserialize)]
#[serde(try_from = "Value")]
struct Count(u32);

#[derive(Deserialize)]
#[serde(try_from = "Value")]
struct Milliseconds(Duration);

#[derive(Deserialize)]
#[serde(try_from = "Value")]
struct Zone(u16);

impl TryFrom<Value> for Zone {
    type Error = String;

    fn try_from(value: Value) -> Result<Self, String> {
        let zone = whole(&value).and_then(|zone| zone.try_into().ok());
        zone.map(Self).ok_or_else(|| format!("`zone` must be a cluster's number, not {value}"))
    }
}

impl TryFrom<Value> for Id {
    type Error = String;

    fn try_from(value: Value) -> Result<Self, String> {
        let id = whole(&value).map(|id| Self(id as u64));
        id.ok_or_else(|| format!("the id {value} is not an integer"))
    }
}

impl TryFrom<Value> for Count {
    type Error = String;

    fn try_from(value: Value) -> Result<Self, String> {
        let count = whole(&value).and_then(|count| count.try_into().ok());
        count.map(Self).ok_or_else(|| format!("{value} is not a count of tokens"))
    }
}

impl TryFrom<Value> for Milliseconds {
    type Error = String;

    fn try_from(value: Value) -> Result<Self, String> {
        let time = number(&value).and_then(|ms| ms.as_f64()).filter(|ms| (0.0..1e19).contains(ms));
        time.map(|ms| Self(Duration::from_secs_f64(ms / 1e3)))
            .ok_or_else(|| format!("`timestamp` must be milliseconds from 0 to 1e19, not {value}"))
    }
}

/// Databases and JavaScript write 64-bit integers as strings.
fn number(value: &Value) -> Option<Number> {
    value.as_str().map_or_else(|| value.as_number().cloned(), |text| text.parse().ok())
}

/// Data frames write 6000 as 6000.0. Past 2^53, such a number has lost digits.
fn whole(value: &Value) -> Option<i128> {
    let number = number(value)?;
    let exact = number.as_f64().filter(|x| x.fract() == 0.0 && x.abs() < 2f64.powi(53));
    number.as_i128().or(exact.map(|x| x as i128))
}

impl Trace {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let read = || {
            let text = DecodeReaderBytesBuilder::new().strip_bom(true).build(File::open(path)?);
            Self::read(BufReader::new(text))
        };
        read().with_context(|| format!("cannot use the trace {}", path.display()))
    }

    fn read(text: impl BufRead) -> anyhow::Result<Self> {
        let (mut warm_up, mut timed) = (Vec::new(), Vec::new());
        for (line, number) in text.lines().zip(1..) {
            let take = || {
                let line = line?;
                if line.trim().is_empty() {
                    return Ok(());
                }
                let line: Line = serde_json::from_str(&line).map_err(|error| {
                    let text = error.to_string();
                    let cause = text.split(" at line ").next().unwrap_or_default();
                    anyhow!("{cause} at column {}; each line is one JSON object", error.column())
                })?;
                let is_warm_up = line.warmup == Some(true);
                ensure!(!is_warm_up || timed.is_empty(), "warm-up lines must come first");
                let request = line.into_request(number, is_warm_up)?;
                if is_warm_up { &mut warm_up } else { &mut timed }.push(request);
                Ok(())
            };
            take().with_context(|| format!("line {number}"))?;
        }
        timed.sort_by_key(|request| request.at);
        let first = timed.first().context("it has no timed requests")?.at;
        timed.iter_mut().for_each(|request| request.at -= first);
        // Without gaps to stretch, --rate would send all at once and report the rate that it was given.
        if timed.iter().all(|request| request.at.is_zero()) {
            let gap = SHORTEST.div_f64(timed.len() as f64);
            timed.iter_mut().zip(0..).for_each(|(request, index)| request.at = index * gap);
        }
        Ok(Self { warm_up, timed })
    }

    /// Requests a second, as recorded.
    pub fn rate(&self) -> f64 {
        self.timed.len() as f64 / self.duration().as_secs_f64()
    }

    /// The timed requests and their duration, stretched to a mean of `rate` a second.
    pub fn at_rate(&self, rate: f64) -> (impl Iterator<Item = Request>, Duration) {
        let stretch = self.rate() / rate;
        let stretched =
            move |request: &Request| Request { at: request.at.mul_f64(stretch), ..request.clone() };
        (self.timed.iter().map(stretched), self.duration().mul_f64(stretch))
    }

    /// From the first request to one mean gap after the last.
    fn duration(&self) -> Duration {
        let count = self.timed.len() as f64;
        let last = self.timed[self.timed.len() - 1].at.as_secs_f64();
        let seconds = (last * count / (count - 1.0).max(1.0)).max(SHORTEST.as_secs_f64());
        // A minute's recording ends just short of 60 s, and is still a minute's.
        let whole = seconds.ceil();
        Duration::from_secs_f64(if whole <= seconds * 1.01 { whole } else { seconds })
    }
}

impl Line {
    fn into_request(self, number: u64, is_warm_up: bool) -> anyhow::Result<Request> {
        let at = match self.timestamp {
            _ if is_warm_up => Duration::ZERO,
            Some(Milliseconds(at)) => at,
            None => bail!("missing field `timestamp`"),
        };
        let mut segments = match (self.segments, self.hash_ids, self.input_length) {
            (Some(pairs), None, _) => {
                pairs.into_iter().map(|(Id(id), Count(tokens))| Segment { id, tokens }).collect()
            }
            (None, Some(ids), Some(Count(length))) => mooncake_segments(&ids, length, number)?,
            _ => bail!("expected either `segments`, or `input_length` with `hash_ids`"),
        };
        segments.retain(|segment| segment.tokens > 0);
        let tokens: u64 = segments.iter().map(|segment| u64::from(segment.tokens)).sum();
        ensure!(
            (1..=MAX_PROMPT_TOKENS as u64).contains(&tokens),
            "the prompt has {tokens} tokens, but must have 1 to {MAX_PROMPT_TOKENS}"
        );
        ensure!(
            (1..=MAX_OUTPUT_TOKENS).contains(&self.output_length.0),
            "`output_length` must be 1 to {MAX_OUTPUT_TOKENS}"
        );
        let tenant = Tenant::new(self.tenant.as_deref().unwrap_or("default"));
        Ok(Request {
            at,
            tenant,
            segments,
            output_tokens: self.output_length.0,
            zone: self.zone.map(|it| it.0),
        })
    }
}

fn mooncake_segments(ids: &[Id], length: u32, line: u64) -> anyhow::Result<Vec<Segment>> {
    let needed = length.div_ceil(HASH_TOKENS) as usize;
    ensure!(
        ((length / HASH_TOKENS) as usize..=needed).contains(&ids.len()),
        "`input_length` {length} needs {needed} `hash_ids` of {HASH_TOKENS} tokens, not {}",
        ids.len()
    );
    // A short last block may have no id, and is then shared with nothing.
    let ids = ids.iter().map(|id| id.0).chain([mix(line, u64::MAX)]);
    let sizes = (0..length).step_by(HASH_TOKENS as usize).map(|at| HASH_TOKENS.min(length - at));
    Ok(ids.zip(sizes).map(|(id, tokens)| Segment { id, tokens }).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    const OURS: &str = r#"{"timestamp": 12.5, "tenant": "acme", "segments": [[1, 60], [7, 9]], "output_length": 2}"#;
    const MOONCAKE: &str =
        r#"{"timestamp": 10, "input_length": 600, "output_length": 5, "hash_ids": [0, 4]}"#;

    fn open(bytes: impl AsRef<[u8]>) -> anyhow::Result<Trace> {
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(&file, bytes)?;
        Trace::open(file.path())
    }

    #[test]
    fn both_formats_are_read_and_put_in_order() {
        let warm = r#"{"warmup": true, "segments": [[1, 60]], "output_length": 1}"#;
        let trace = open(format!("{warm}\n{OURS}\n{MOONCAKE}\n")).unwrap();
        let segments = |request: &Request| -> Vec<_> {
            request.segments.iter().map(|segment| (segment.id, segment.tokens)).collect()
        };
        assert_eq!(trace.warm_up.len(), 1);
        assert_eq!(segments(&trace.timed[0]), [(0, 512), (4, 88)]);
        assert_eq!(segments(&trace.timed[1]), [(1, 60), (7, 9)]);
        assert_eq!(trace.timed[1].at, Duration::from_micros(2_500));
    }

    #[test]
    fn a_trace_saved_on_windows_or_by_a_data_frame_reads_the_same() {
        let plain = open(format!("{OURS}\n{MOONCAKE}")).unwrap();
        let saved = format!("\u{feff}{OURS}\r\n\r\n{MOONCAKE}\r\n \r\n").replace("600", "600.0");
        let utf16: Vec<u8> = saved.encode_utf16().flat_map(u16::to_le_bytes).collect();
        assert_eq!(open(saved).unwrap(), plain);
        assert_eq!(open(utf16).unwrap(), plain);
    }

    #[test]
    fn numbers_may_be_quoted() {
        let line =
            r#"{"timestamp": 1.5, "segments": [[18446744073709551615, 9]], "output_length": 2}"#;
        let quoted = r#"{"timestamp": "1.5", "segments": [["18446744073709551615", "9"]], "output_length": "2"}"#;
        assert_eq!(open(quoted).unwrap(), open(line).unwrap());
    }

    #[test]
    fn requests_that_all_have_one_time_are_spread_so_that_a_rate_can_stretch_them() {
        let trace = open(format!("{OURS}\n").repeat(4)).unwrap();
        let shares =
            trace.timed.iter().map(|request| request.at.div_duration_f64(trace.duration()));
        assert_eq!(shares.collect::<Vec<_>>(), [0.0, 0.25, 0.5, 0.75]);
    }

    #[test]
    fn a_mistake_is_named_with_its_line() {
        for (from, to, cause) in [
            ("600", "6000", "needs 12 `hash_ids`"),
            ("600", "600.5", "not a count"),
            ("10", "-1", "`timestamp`"),
            ("10", "1.7e22", "`timestamp`"),
            ("10", r#""n/a""#, "`timestamp`"),
            ("5", "0", "`output_length`"),
            ("hash_ids", "hashes", "expected either"),
            ("}", "", "column"),
            ("{", r#"{"zone": "eu", "#, "`zone`"),
            ("{", r#"{"warmup": true, "#, "must come first"),
        ] {
            let error = open(format!("{OURS}\n\n{}", MOONCAKE.replace(from, to))).unwrap_err();
            let message = format!("{error:#}");
            assert!(message.contains("line 3") && message.contains(cause), "{message}");
        }
    }
}
