//! What a store counts.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Metric, Registry};
use quillpath_catalog::Rejected;

pub struct Metrics {
    pub blocks: Gauge,
    pub capacity: Gauge,
    pub capacity_bytes: Gauge,
    pub engine_blocks: Gauge,
    pub engine_bytes: Gauge,
    pub engine_read_bytes: Counter,
    pub provisional_blocks: Gauge,
    pub runs: Gauge,
    pub disk_bytes: Gauge,
    pub queued_bytes: Gauge,
    pub hits: Counter,
    pub misses: Counter,
    pub read_blocks: Counter,
    pub dropped_reads: Counter,
    pub written_blocks: Counter,
    pub replaced_blocks: Counter,
    pub removed_runs: Counter,
    pub damaged_runs: Counter,
    pub disk_failures: Counter,
    pub reused_blocks: Gauge,
    pub purging: Gauge,
    pub evicted_blocks: Counter,
    pub missed_evicted_blocks: Counter,
    pub found_elsewhere: Counter,
    pub handed_over_blocks: Counter,
    pub copied_bytes: Counter,
    pub uncopied_runs: Gauge,
    pub new_bytes: Counter,
    pub moved_bytes: Counter,
    pub dropped_retired: Counter,
    pub dropped_busy: Counter,
    pub dropped_no_disk: Counter,
    pub dropped_detached: Counter,
    pub dropped_malformed: Counter,
    pub read_seconds: Histogram,
    pub commit_seconds: Histogram,
}

impl Metrics {
    /// A full store is no fault of the write, and is not counted.
    pub fn rejections(&self, why: Rejected) -> Option<&Counter> {
        match why {
            Rejected::Detached { .. } => Some(&self.dropped_detached),
            Rejected::Malformed => Some(&self.dropped_malformed),
            Rejected::Full => None,
        }
    }

    pub fn new(registry: &mut Registry) -> Self {
        let registry = registry.sub_registry_with_prefix("store");
        let by_reason: Family<[(&str, &str); 1], Counter> =
            plain(registry, "dropped_writes", "Chunks given but not stored");
        let dropped = |reason| by_reason.get_or_create(&[("reason", reason)]).clone();
        let [dropped_busy, dropped_no_disk, dropped_detached, dropped_malformed, dropped_retired] =
            ["busy", "no_disk", "detached", "malformed", "retired"].map(dropped);
        let seconds = || Histogram::new(exponential_buckets(25e-6, 4.0, 10));
        Self {
            blocks: plain(registry, "blocks", "Blocks held"),
            capacity: plain(
                registry,
                "capacity_blocks",
                "The most blocks of its own that may be held",
            ),
            capacity_bytes: plain(registry, "capacity_bytes", "The same, as disk"),
            engine_blocks: plain(registry, "engine_blocks", "Blocks of real engines held"),
            engine_bytes: plain(registry, "engine_bytes", "Size of the engines' blocks held"),
            engine_read_bytes: plain(registry, "engine_read_bytes", "Bytes sent to bridges"),
            provisional_blocks: plain(
                registry,
                "provisional_blocks",
                "Blocks held for a store that may return",
            ),
            runs: plain(registry, "runs", "Runs of blocks held"),
            disk_bytes: plain(registry, "disk_bytes", "Size of the store's files"),
            queued_bytes: plain(registry, "queued_bytes", "Writes that wait for the disk"),
            hits: plain(registry, "hits", "Chunks asked for of which some blocks were held"),
            misses: plain(registry, "misses", "Chunks asked for of which no block was held"),
            read_blocks: plain(registry, "read_blocks", "Blocks sent to workers"),
            dropped_reads: plain(
                registry,
                "dropped_reads",
                "Held chunks not sent, as the disk was behind or failed",
            ),
            written_blocks: plain(registry, "written_blocks", "New blocks taken"),
            replaced_blocks: plain(
                registry,
                "replaced_blocks",
                "Held blocks that were written again",
            ),
            removed_runs: plain(registry, "removed_runs", "Runs evicted or lost"),
            damaged_runs: plain(registry, "damaged_runs", "Runs that could not be read back"),
            disk_failures: plain(
                registry,
                "disk_failures",
                "Times that the disk failed or was full",
            ),
            reused_blocks: plain(
                registry,
                "reused_blocks",
                "Blocks held that more than one request has used",
            ),
            purging: plain(
                registry,
                "purging",
                "1 while blocks of removed or purged tenants may be on disk",
            ),
            evicted_blocks: plain(registry, "evicted_blocks", "Blocks evicted to make room"),
            missed_evicted_blocks: plain(
                registry,
                "missed_evicted_blocks",
                "Blocks asked for after their eviction, estimated",
            ),
            found_elsewhere: plain(
                registry,
                "found_elsewhere",
                "Chunks read from another store for a worker",
            ),
            handed_over_blocks: plain(
                registry,
                "handed_over_blocks",
                "Blocks sent to the store that they belong on",
            ),
            copied_bytes: plain(registry, "copied_bytes", "Bytes sent to stores that keep copies"),
            uncopied_runs: plain(
                registry,
                "uncopied_runs",
                "Runs that wait to be offered to a store that keeps copies",
            ),
            new_bytes: plain(registry, "disk_new_bytes", "Bytes written to disk for new blocks"),
            moved_bytes: plain(
                registry,
                "disk_moved_bytes",
                "Bytes written to disk again to free a segment",
            ),
            dropped_retired,
            dropped_busy,
            dropped_no_disk,
            dropped_detached,
            dropped_malformed,
            read_seconds: add(registry, "disk_read_seconds", "Wait for a disk read", seconds()),
            commit_seconds: add(registry, "commit_seconds", "Time to write a batch", seconds()),
        }
    }
}

fn plain<M: Metric + Clone + Default>(registry: &mut Registry, name: &str, help: &str) -> M {
    add(registry, name, help, M::default())
}

fn add<M: Metric + Clone>(registry: &mut Registry, name: &str, help: &str, metric: M) -> M {
    registry.register(name, help, metric.clone());
    metric
}
