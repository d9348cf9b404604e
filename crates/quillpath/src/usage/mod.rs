//! `quillpath usage`: sums request logs.

pub mod lines;
mod pile;
mod tries;

use std::collections::{HashMap, HashSet};
use std::io::{ErrorKind, Write, stdout};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use jiff::civil::Date;
use quillpath_api::Outcome;
use xxhash_rust::xxh3::xxh3_128;

use self::lines::{LogLine, Sources, Text};
use self::pile::Pile;
use self::tries::{Tries, Try};
use crate::output::remark;
use crate::table::write_rows;

pub const EXAMPLES: &str = "\
Examples:
  quillpath usage requests.log requests.log.1.gz
  quillpath usage --by tenant,person --since 2027-01-01 --until 2027-01-31 --csv requests.log";

const SUMS: [&str; 6] =
    ["requests", "answered", "refused", "cached_tokens", "computed_tokens", "output_tokens"];
type Counts = [u64; SUMS.len()];
/// Ends each name in a row's key. No UTF-8 text has it.
const END: u8 = 0xff;

#[derive(clap::Args)]
pub struct Args {
    /// Routers' --request-log files, plain or compressed by gzip or zstd. - is standard input
    #[arg(required = true, value_name = "FILE")]
    logs: Vec<PathBuf>,
    /// What has a row of its own. Days are in UTC
    #[arg(long, value_enum, value_delimiter = ',', default_value = "tenant,key,model,day")]
    by: Vec<Column>,
    /// The first day that counts, as YYYY-MM-DD
    #[arg(long, value_name = "DATE", value_parser = day)]
    since: Option<String>,
    /// The last day that counts, as YYYY-MM-DD
    #[arg(long, value_name = "DATE", value_parser = day)]
    until: Option<String>,
    /// Print CSV in place of a table
    #[arg(long)]
    csv: bool,
}

/// Days in this form sort as text.
fn day(text: &str) -> Result<String> {
    let day = text.parse::<Date>().ok().map(|it| it.to_string()).filter(|it| it == text);
    day.context("expected a day in UTC, as YYYY-MM-DD")
}

#[derive(Clone, Copy, ValueEnum)]
enum Column {
    Tenant,
    Key,
    /// Who signed in, or else the key's name
    Person,
    /// What the client calls its user
    User,
    Model,
    Day,
}

impl Column {
    fn of<'a>(self, line: &'a LogLine<'_>) -> Option<&'a str> {
        let text = |it: &'a Option<Text<'_>>| it.as_ref().map(|it| &*it.0);
        match self {
            Self::Tenant => Some(&line.tenant.0),
            Self::Key => text(&line.key),
            Self::Person => text(&line.person).or(text(&line.key)),
            Self::User => text(&line.user),
            Self::Model => text(&line.model),
            Self::Day => Some(&line.day.0),
        }
    }

    fn name(&self) -> String {
        self.to_possible_value().expect("none is hidden").get_name().to_owned()
    }
}

fn counts(line: &LogLine<'_>) -> Counts {
    let Sources { fast, peer, store, computed } = line.prompt_tokens;
    [
        1,
        (line.outcome == Outcome::Answered).into(),
        matches!(line.outcome, Outcome::Busy | Outcome::NoWorker).into(),
        [fast, peer, store].map(u64::from).iter().sum(),
        computed.into(),
        line.output_tokens.into(),
    ]
}

fn subtract(sums: &mut Counts, excess: Counts) {
    sums.iter_mut().zip(excess).for_each(|(sum, excess)| *sum -= excess);
}

/// A router that was killed may have written a line again. Its id and its times set it apart from
/// any other request's, unless it has no work: refusals are quick, and clients may reuse an id.
fn digest(line: &LogLine<'_>) -> Option<u128> {
    let [_, answered, _, cached, computed, output] = counts(line);
    let has_work = answered + cached + computed + output > 0;
    (line.id.is_some() && has_work).then(|| xxh3_128(line.text.as_bytes()))
}

/// Gives up a `pile` that cannot be written. Only tries cannot be summed without it.
fn write_to(
    pile: &mut Option<Pile>,
    has_tries: bool,
    write: impl FnOnce(&mut Pile) -> std::io::Result<()>,
) -> Result<()> {
    if let Some(Err(error)) = pile.as_mut().map(write) {
        remark!("Cannot write a temporary file, so a repeated line counts twice: {error}");
        *pile = None;
    }
    ensure!(pile.is_some() || !has_tries, "the logs of cells need room in TMPDIR");
    Ok(())
}

/// Takes repeated lines out of the `sums`, and all but one of each request's tries.
fn count_once(pile: Pile, mut tries: Tries, sums: &mut [Counts]) -> Result<()> {
    let mut repeats = 0_u64;
    pile.drain(|(row, counts, tried), is_repeat| {
        if is_repeat {
            repeats += 1;
            subtract(&mut sums[row], counts);
        } else if let Some((place, was_read)) = tried {
            tries.take(Try { place, row, counts, was_read }, sums);
        }
    })?;
    tries.merge(sums);
    if repeats > 0 {
        remark!("Lines that repeat another, and are left out: {repeats}.");
    }
    Ok(())
}

fn sum(Args { logs, by, since, until, .. }: &Args) -> Result<Vec<Vec<String>>> {
    let days = since.as_deref().unwrap_or("")..=until.as_deref().unwrap_or("9999-12-31");
    ensure!(!days.is_empty(), "--since is after --until");
    let (mut rows, mut sums, mut tries) = (HashMap::new(), Vec::new(), Tries::default());
    let (mut seen, mut key) = (HashSet::new(), Vec::new());
    let mut pile = Some(Pile::new());
    let mut has_tries = false;
    let mut add = |line: &LogLine<'_>| {
        line.cell_try.into_iter().for_each(|it| tries.note(it));
        key.clear();
        // Other days share a row with no key, since a request's tries may be on both sides of midnight.
        for column in by.iter().filter(|_| days.contains(&&*line.day.0)) {
            key.extend_from_slice(column.of(line).unwrap_or_default().as_bytes());
            key.push(END);
        }
        let row = rows.get(&key).copied().unwrap_or(sums.len());
        if row == sums.len() {
            rows.insert(key.clone(), row);
            sums.push(Counts::default());
        }
        sums[row].iter_mut().zip(counts(line)).for_each(|(sum, more)| *sum += more);
        let tried = line.cell_try.map(|it| (it, line.model.is_some() && !it.is_cut));
        let digest = digest(line).filter(|_| !key.is_empty() || tried.is_some());
        has_tries |= tried.is_some();
        if digest.is_none() && tried.is_none() {
            return Ok(());
        }
        write_to(&mut pile, has_tries, |it| it.add(digest, (row, counts(line), tried)))
    };
    for log in logs {
        let (path, shown) = (if log == "-" { Path::new("/dev/stdin") } else { log }, log.display());
        let unreadable = || format!("cannot read {shown}");
        let file = path.metadata().with_context(unreadable)?;
        ensure!(seen.insert((file.dev(), file.ino())), "{shown} is given twice");
        let damage = lines::read(path, &mut add).with_context(unreadable)?;
        if let Some(first) = damage.first {
            remark!("Damaged lines in {shown}: {}. The first is line {first}.", damage.lines);
        }
    }
    write_to(&mut pile, has_tries, Pile::flush)?;
    if let Some(pile) = pile {
        count_once(pile, tries, &mut sums).context("cannot read a temporary file")?;
    }
    rows.retain(|key, row| !key.is_empty() && sums[*row] != Counts::default());
    let row = |(key, row): (Vec<u8>, usize)| {
        let names = key.split(|&it| it == END).take(by.len());
        let names = names.map(|it| String::from_utf8_lossy(it).into_owned());
        Vec::from_iter(names.chain(sums[row].map(|it| it.to_string())))
    };
    let mut rows = Vec::from_iter(rows.into_iter().map(row));
    rows.sort_unstable();
    Ok(rows)
}

/// Clients choose some names, and a spreadsheet runs a cell that begins like a formula. One that
/// parts cells at semicolons or tabs sees no quotes past the first column, so there a cell may also
/// begin inside a name.
fn inert(cell: &str) -> String {
    let is_sign = |it: char| "=+-@＝＋－＠".contains(it);
    let is_live =
        cell.trim_start().starts_with(is_sign) || cell.starts_with(['\t', '\r', '\n', '\'']);
    let (mut guarded, mut may_begin) = (String::from(if is_live { "'" } else { "" }), false);
    for it in cell.chars() {
        guarded.extend((may_begin && is_sign(it)).then_some('\''));
        guarded.push(it);
        may_begin = it.is_control()
            || ";\u{2028}\u{2029}".contains(it)
            || may_begin && (it.is_whitespace() || it == '"');
    }
    guarded
}

pub fn run(args: &Args) -> Result<()> {
    let mut rows = sum(args)?;
    rows.insert(0, args.by.iter().map(Column::name).chain(SUMS.map(String::from)).collect());
    let bytes = if args.csv {
        // Quoted, since some spreadsheets also part cells at semicolons or tabs.
        let mut builder = csv::WriterBuilder::new();
        let mut out = builder.quote_style(csv::QuoteStyle::NonNumeric).from_writer(Vec::new());
        rows.iter().try_for_each(|row| out.write_record(row.iter().map(|it| inert(it))))?;
        out.into_inner()?
    } else {
        let mut text = String::new();
        write_rows(&mut text, args.by.len(), &rows)?;
        text.into_bytes()
    };
    match stdout().write_all(&bytes) {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        outcome => outcome.context("cannot write to standard output"),
    }
}
