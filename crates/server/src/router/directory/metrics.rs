//! The health of a router's streams and index, read at each scrape.

use std::fmt;
use std::sync::Arc;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;

use super::Directory;

pub struct Metrics(pub Arc<Directory>);

impl fmt::Debug for Metrics {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Metrics")
    }
}

impl Collector for Metrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let directory = &self.0;
        let (totals, lag) = {
            let summary = directory.summary.lock();
            (summary.totals, summary.lag)
        };
        let counters = [
            ("stream_batches_published", "Batches that nodes have published.", totals.published),
            ("stream_batches_applied", "Batches that the index has taken in.", totals.applied),
            ("stream_gaps", "Times that a stream fell out of step.", totals.gaps),
            ("stream_replays", "Replays asked for.", totals.replays),
            ("stream_snapshots", "Snapshots taken in, one per join included.", totals.snapshots),
            (
                "stream_abandoned",
                "Streams set aside for overload or a bad event.",
                totals.abandoned,
            ),
        ];
        for (name, help, value) in counters {
            encode(&mut encoder, name, help, &ConstCounter::new(value))?;
        }

        let (nodes, index) = (directory.nodes(), directory.index());
        let credited = nodes.iter().filter(|node| node.credited).count();
        let gauges = [
            ("streams", "Linked workers and stores.", nodes.len() as f64),
            ("streams_credited", "Linked nodes whose blocks are credited.", credited as f64),
            ("stream_lag_seconds", "Longest recent wait to be applied.", lag.as_secs_f64()),
            (
                "stream_queued_bytes",
                "Reports waiting to be applied.",
                directory.queue.bytes() as f64,
            ),
            ("index_memory_bytes", "Memory that the index uses.", index.memory_bytes() as f64),
            ("index_fast_blocks", "Blocks indexed in fast memory.", index.worker_blocks() as f64),
            ("index_store_blocks", "Blocks indexed in stores.", index.store_blocks() as f64),
        ];
        for (name, help, value) in gauges {
            encode(&mut encoder, name, help, &ConstGauge::new(value))?;
        }
        Ok(())
    }
}

fn encode(
    encoder: &mut DescriptorEncoder,
    name: &str,
    help: &str,
    metric: &impl EncodeMetric,
) -> fmt::Result {
    metric.encode(encoder.encode_descriptor(name, help, None, metric.metric_type())?)
}
