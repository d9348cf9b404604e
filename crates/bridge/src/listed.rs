//! Follows the engines that the flags list.

use futures_util::{Stream, StreamExt, stream};
use tokio::sync::watch::Receiver;

use crate::Args;
use crate::sources::{Duty, Roll, Source, Target};

/// The engines of all sources together, whenever they may have changed. It never ends.
pub fn follow(mut flags: Receiver<Args>) -> impl Stream<Item = Roll> + use<> {
    // A name keeps its addresses through an edit of the list, while it is resolved again.
    let start = |flags: &mut Receiver<Args>, known: &[(Source, Vec<Target>)]| {
        let args = flags.borrow_and_update();
        let sources = args.engine.iter().cloned().map(Source::One).chain(args.engines.clone());
        let latest = Vec::from_iter(sources.map(|source| {
            known.iter().find(|it| it.0 == source).cloned().unwrap_or((source, Vec::new()))
        }));
        let numbered = |(at, (source, _)): (usize, &(Source, _))| {
            source.clone().follow().map(move |it| (at, it))
        };
        let changes = stream::select_all(latest.iter().enumerate().map(numbered));
        (changes.ready_chunks(latest.len().max(1)), latest)
    };
    let state = start(&mut flags, &[]);
    stream::unfold((flags, state), move |(mut flags, (mut changes, mut latest))| async move {
        tokio::select! {
            Some(found) = changes.next() => {
                found.into_iter().for_each(|(at, targets)| latest[at].1 = targets);
            }
            Ok(()) = flags.changed() => (changes, latest) = start(&mut flags, &latest),
            else => std::future::pending().await,
        }
        let roll = latest.iter().flat_map(|it| &it.1).map(|it| (it.clone(), Duty::Serve)).collect();
        Some((roll, (flags, (changes, latest))))
    })
}
