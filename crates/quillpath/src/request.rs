//! `quillpath request`: finds a request in the logs, and says where its time went.

use std::io::BufRead;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use quillpath_load::printable;
use quillpath_trace::{Choice, Reason, Stages, Story};
use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::output::{remark, say};
use crate::usage::lines::{Sources, open};

pub const EXAMPLES: &str = "\
Example:
  quillpath request 6bf126600475ce50 requests.log requests.log.1.gz";

#[derive(clap::Args)]
pub struct Args {
    /// Its x-request-id, or its trace's id
    #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
    id: String,
    /// Routers' --request-log files, plain or compressed by gzip or zstd. - is standard input
    #[arg(required = true, value_name = "FILE")]
    logs: Vec<PathBuf>,
}

#[derive(Deserialize)]
struct Line {
    time: String,
    id: String,
    trace_id: Option<String>,
    tenant: String,
    person: Option<String>,
    endpoint: String,
    model: Option<String>,
    worker: Option<String>,
    outcome: String,
    cause: Option<String>,
    prompt_tokens: Sources,
    output_tokens: u32,
    first_token_ms: Option<f64>,
    total_ms: f64,
    /// It came by way of a cell's forwarding.
    cell_try: Option<IgnoredAny>,
    /// The lines of earlier releases have none.
    #[serde(flatten)]
    story: Option<Story>,
}

pub fn run(Args { id, logs }: Args) -> Result<()> {
    let mut found = 0;
    for log in &logs {
        let path = if log == "-" { Path::new("/dev/stdin") } else { log };
        for line in find(&id, path).with_context(|| format!("cannot read {}", log.display()))? {
            found += 1;
            let text = Vec::from_iter(describe(&line).iter().map(|it| printable(it))).join("\n");
            say!("{}{text}", if found > 1 { "\n" } else { "" });
        }
    }
    ensure!(
        found > 0,
        "no line has the id {id:?}. Each router logs only the requests that it took"
    );
    Ok(())
}

/// A client may give many requests one id, and a request that changes cells has a line for each try.
fn find(id: &str, path: &Path) -> Result<Vec<Line>> {
    let (quoted, mut lines) = (serde_json::to_string(id)?, Vec::new());
    for (number, bytes) in (1..).zip(open(path)?.split(b'\n')) {
        let bytes = bytes?;
        let text = String::from_utf8_lossy(&bytes);
        if !text.contains(&quoted) {
            continue;
        }
        match serde_json::from_str::<Line>(text.trim().trim_start_matches(['\u{feff}', '\0'])) {
            Ok(line) if line.id == id || line.trace_id.as_deref() == Some(id) => lines.push(line),
            Ok(_) => {}
            Err(_) => remark!("line {number} of {} has the id, but is damaged", path.display()),
        }
    }
    Ok(lines)
}

fn describe(line: &Line) -> Vec<String> {
    let Line { id, time, tenant, endpoint, outcome, output_tokens, total_ms, .. } = line;
    let Sources { fast, peer, store, computed } = line.prompt_tokens;
    let part =
        |word, it: &Option<String>| it.as_ref().map_or(String::new(), |it| format!("{word}{it}"));
    // The line's worker gave the first token, and another may have given the rest.
    let had_several = line.story.as_ref().is_some_and(|it| it.choices.len() > 1);
    let by = if had_several || outcome != "answered" { ", begun by " } else { " by " };
    let (model, worker) = (part(", model ", &line.model), part(by, &line.worker));
    let person = part(", person ", &line.person);
    let first = line.first_token_ms.map_or("no".into(), |it| format!("{it:.1} ms to the"));
    let mut text = vec![
        format!("{id} ended at {time}: {outcome}{worker}{}", part(", for ", &line.cause)),
        format!("  Request  {endpoint}, tenant {tenant}{person}{model}"),
        format!("  Time     {total_ms:.1} ms in all, and {first} first token"),
        format!(
            "  Prompt   {fast} tokens cached at the worker, {peer} from a peer, {store} from the store, {computed} computed"
        ),
        format!("  Output   {output_tokens} tokens"),
    ];
    let Some(Story { stages_ms, choices, setbacks }) = &line.story else { return text };
    text.extend(choices.iter().flat_map(explain));
    text.extend(setbacks.iter().map(|it| format!("  Setback  {}", setback(it))));
    let Stages { prepare, wait, choose, first_token, fetch, answer } = *stages_ms;
    // Its total counts from its first router, and its stages only from this one.
    let elsewhere = total_ms - (prepare + wait + choose + first_token + answer);
    let stages = [
        (line.cell_try.map_or(0.0, |_| elsewhere), "passing between cells, and any earlier try"),
        (prepare, "receiving and tokenising"),
        (wait, "waiting in the router, for a worker with room or the tenant's turn"),
        (choose, "choosing a worker"),
        (first_token, "waiting for a worker's first token: its queue, copying and computing"),
        (fetch, "  of that, until the last block came from a peer or the store"),
        (answer, "answering"),
    ];
    let longest = stages.iter().map(|it| it.0).fold(0.0, f64::max);
    for (ms, what) in stages.into_iter().filter(|it| it.0 > 0.0) {
        text.push(format!("  {} {ms:>9.1} ms  {what}", if ms == longest { '>' } else { ' ' }));
    }
    text
}

fn explain(choice: &Choice) -> [String; 2] {
    let Choice { worker, reason, tokens_at_worker, tokens_anywhere, work_ms } = choice;
    let reason = match reason {
        Reason::HoldsMost => "no worker held more of the prompt",
        Reason::InFlight => "it was getting the same opening for another request",
        Reason::HolderPassedOver => "those that held more were busier, or could not be used",
        Reason::NoHolder => "no worker held any of the prompt, so load decided",
        Reason::Prefill => "the request was split, and it was to compute the prompt",
        Reason::Decode => "the request was split, and it was to write the answer",
    };
    [
        format!("  Sent to  {worker}, since {reason}"),
        format!(
            "           It held {tokens_at_worker} of the {tokens_anywhere} tokens that were cached anywhere. With no queue it would need about {work_ms} ms"
        ),
    ]
}

fn setback(cause: &str) -> &str {
    match cause {
        "refused" => "a worker handed it back",
        "failed" => "it failed at a worker",
        "silent" => "a worker went silent",
        "slow" => "a worker was too slow, or was draining",
        "late" => "its deadline passed at a worker",
        "link_lost" => "the link to a worker was lost",
        other => other,
    }
}
