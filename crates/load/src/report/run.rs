//! All that one generator recorded, and the merging of several generators' records.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use crate::Fleet;
use crate::args::{Affinity, Format, Profile, Shard};
use crate::engines::Fit;
use crate::measure::{Ages, Origins, Record, Summary};

const FILE_HEADER: &[u8] = b"quillpath load records 6\n";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Setup {
    /// The workload's name, or the trace's.
    pub traffic: String,
    pub seed: Option<u64>,
    pub profile: Profile,
    pub fleet: Fleet,
    pub format: Format,
    pub stream: bool,
    /// The most streams on a connection. Absent for HTTP/1.1.
    pub http2: Option<u16>,
    pub affinity: Option<Affinity>,
    /// An answer's tokens a second, at the workers' speed. Absent if decoding is free.
    pub decode_pace: Option<f64>,
    pub retries: bool,
    /// Present if the workers are real engines, whose text is not checked.
    pub real_engines: Option<Fit>,
}

/// The state of the workers' fast memory when the timed steps began.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum FastTiers {
    Full,
    NotFull,
    /// The warm-up was sent, but the workers could not be asked.
    Unverified,
    /// The trace has no warm-up.
    ColdStart,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Step {
    /// The rate that was asked for. Chance and bursts make the offered rate differ.
    pub base_rate: f64,
    /// The agents' sessions for each worker, if those set the rate.
    pub sessions: Option<u32>,
    pub duration: Duration,
    /// The `--start-at` of every generator. Absent if they did not share one.
    pub start_at: Option<u32>,
    pub records: Vec<Record>,
    /// Seconds by which the generator missed each scheduled send.
    pub lateness: Vec<f32>,
    pub resends: u64,
    /// The requests that went elsewhere because of a router's weight.
    pub passed_on: u64,
    pub ages: Ages,
    #[serde(skip)]
    pub origins: Origins,
    /// The seconds that each refusal took to come, even if a retry was then answered.
    pub refusals: Vec<f32>,
    /// The turns of conversations that had been given up. They have no records.
    pub not_sent: u64,
}

impl Step {
    pub fn summary(&self, fleet: &Fleet) -> Summary {
        Summary::with_ages(&self.records, &self.ages, self.duration, fleet)
    }
}

#[derive(Serialize, Deserialize)]
pub struct Run {
    pub setup: Setup,
    pub shard: Shard,
    /// How many generators' records these are.
    pub generators: u32,
    pub fast_tiers: FastTiers,
    pub steps: Vec<Step>,
    /// These three include the requests that were not timed.
    pub checked: u64,
    pub wrong: u64,
    pub failures: BTreeMap<String, u64>,
    #[serde(skip)]
    pub was_interrupted: bool,
}

impl Run {
    pub fn new(setup: Setup, shard: Shard) -> Self {
        let fast_tiers = FastTiers::Unverified;
        Self {
            setup,
            shard,
            generators: 1,
            fast_tiers,
            steps: vec![],
            checked: 0,
            wrong: 0,
            failures: [].into(),
            was_interrupted: false,
        }
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_extend(self, FILE_HEADER.to_vec()).expect("records have a known size")
    }

    /// Needs every shard of one run, each once.
    pub fn merge(paths: &[PathBuf]) -> anyhow::Result<Self> {
        let open = |path: &PathBuf| {
            Self::open(path).with_context(|| format!("cannot use the records {}", path.display()))
        };
        let mut runs = paths.iter().map(open).collect::<anyhow::Result<Vec<_>>>()?;
        runs.sort_by_key(|run| run.shard.index);
        let count = runs.len() as u32;
        let shards: Vec<_> = runs.iter().map(|run| (run.shard.index, run.shard.count)).collect();
        ensure!(
            shards.iter().copied().eq((0..count).map(|index| (index, count))),
            "--merge needs every shard once, but got (I, N) = {shards:?}"
        );
        let mut whole = Self { shard: Shard::WHOLE, generators: count, ..runs.remove(0) };
        for run in runs {
            let plan = |run: &Self| -> Vec<_> {
                run.steps.iter().map(|step| (step.base_rate, step.duration)).collect()
            };
            ensure!(
                run.setup == whole.setup && plan(&run) == plan(&whole),
                "shard {} was run with other flags than shard 0",
                run.shard.index
            );
            for (sum, step) in whole.steps.iter_mut().zip(run.steps) {
                sum.start_at = sum.start_at.filter(|&time| step.start_at == Some(time));
                sum.records.extend(step.records);
                sum.lateness.extend(step.lateness);
                sum.resends += step.resends;
                sum.passed_on += step.passed_on;
                sum.ages.merge(&step.ages);
                sum.refusals.extend(step.refusals);
                sum.not_sent += step.not_sent;
            }
            whole.checked += run.checked;
            whole.wrong += run.wrong;
            for (cause, count) in run.failures {
                *whole.failures.entry(cause).or_default() += count;
            }
        }
        Ok(whole)
    }

    fn open(path: &Path) -> anyhow::Result<Self> {
        let bytes = std::fs::read(path)?;
        let rest =
            bytes.strip_prefix(FILE_HEADER).context("this version's --records did not write it")?;
        postcard::from_bytes(rest).ok().context("it is cut short or damaged")
    }
}
