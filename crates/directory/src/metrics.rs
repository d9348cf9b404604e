//! The health of a router's streams and index.

use std::fmt;

use quillpath_index::stream::Progress;

use super::{Directory, Queue};
use quillpath_node::admin::Scrape;

pub fn write(directory: &Directory, scrape: &mut Scrape) -> fmt::Result {
    let queues = directory.queues.each_ref().map(Queue::summary);
    let totals = queues.iter().fold(Progress::default(), |sum, queue| sum + queue.totals);
    let ledger_messages = directory.members.lock().ledger_messages;
    for (name, help, value) in [
        ("ledger_messages", "News of the ledger, to and from nodes", ledger_messages),
        ("stream_batches_published", "Batches that nodes have published", totals.published),
        ("stream_batches_applied", "Batches that the index has taken in", totals.applied),
        ("stream_gaps", "Times that a stream fell out of step", totals.gaps),
        ("stream_replays", "Replays asked for", totals.replays),
        ("stream_snapshots", "Snapshots taken in, one per join included", totals.snapshots),
        ("stream_abandoned", "Streams set aside for overload or a bad event", totals.abandoned),
        ("lookups_asked", "Lookups that went to another router", directory.peers.asked.get()),
        ("lookups_repeated", "Those asked again in more detail", directory.peers.repeated.get()),
        ("lookups_unanswered", "Those that none answered", directory.peers.unanswered.get()),
    ] {
        scrape.counter(name, help, value)?;
    }

    let (nodes, index) = (directory.nodes(), directory.index());
    let credited = nodes.iter().filter(|node| node.credited).count();
    let lag = queues.iter().map(|queue| queue.lag).max().unwrap_or_default();
    let partitions = directory.followed.coverage().partitions.count();
    let queued: usize = directory.queues.iter().map(Queue::bytes).sum();
    let relayed = directory.trunks.paths.lock().relayed();
    let relaying = directory.trunks.relayed_for_others();
    for (name, help, value) in [
        ("streams", "Linked workers and stores", nodes.len() as f64),
        ("streams_credited", "Linked nodes whose blocks are credited", credited as f64),
        ("streams_relayed", "Workers that are heard through a relay", relayed as f64),
        ("streams_relaying", "Workers whose relay this router is", relaying as f64),
        ("stream_lag_seconds", "Longest recent wait to be applied", lag.as_secs_f64()),
        ("stream_queued_bytes", "Reports waiting to be applied", queued as f64),
        ("index_memory_bytes", "Memory that the index uses", index.memory_bytes() as f64),
        ("index_partitions", "Partitions that it answers for, of 256", partitions.into()),
        ("index_fast_blocks", "Blocks indexed in fast memory", index.worker_blocks() as f64),
        ("index_store_blocks", "Blocks indexed in stores", index.store_blocks() as f64),
    ] {
        scrape.gauge(name, help, value)?;
    }
    Ok(())
}
