//! The tasks that follow the engine's cache events, live and by replay.

use std::time::Duration;

use anyhow::{Context, anyhow};
use bytes::Bytes;
use quillpath_core::engine::{Batch, Verdict};
use tokio::time::{sleep, timeout};
use zeromq::{DealerSocket, Socket, SocketRecv, SocketSend, SubSocket, ZmqMessage};

use super::Bridge;
use super::health::INTERVAL;
use crate::clock::now;

/// How long a socket may take to connect, or a replay to bring its next batch.
const PATIENCE: Duration = Duration::from_secs(1);
/// A longer reply is applied as far as it has come, and the next probe goes on from there.
const MAX_REPLY_BYTES: usize = 16 << 20;

async fn subscribe(endpoint: &str, bind: bool) -> anyhow::Result<SubSocket> {
    let mut socket = SubSocket::new();
    socket.subscribe("").await?;
    if bind {
        let bound = socket.bind(endpoint).await;
        bound.with_context(|| format!("cannot bind --engine-events {endpoint}"))?;
    }
    Ok(socket)
}

impl Bridge {
    pub(super) async fn follow_events(&self) -> anyhow::Result<()> {
        let (Some(events), Some(replay)) = (&self.args.engine_events, &self.args.engine_replay)
        else {
            tracing::info!("with no --engine-events, credit follows the requests that are served");
            return std::future::pending().await;
        };
        let socket = subscribe(events, self.args.bind_events).await?;
        let connect_to = (!self.args.bind_events).then_some(&**events);
        tokio::join!(self.listen(socket, connect_to), self.probe(replay));
        Ok(())
    }

    /// Applies live batches. They are only a short cut: probes alone would bring every one.
    async fn listen(&self, mut socket: SubSocket, connect_to: Option<&str>) {
        loop {
            if let Some(endpoint) = connect_to {
                while !matches!(timeout(PATIENCE, socket.connect(endpoint)).await, Ok(Ok(()))) {
                    sleep(INTERVAL).await;
                }
            }
            loop {
                let message = tokio::select! {
                    message = socket.recv() => message,
                    () = self.signals.deaf.notified(), if connect_to.is_some() => break,
                };
                let Some(batch) = message.ok().and_then(batch) else {
                    sleep(Duration::from_millis(10)).await;
                    continue;
                };
                self.metrics.live_batches.inc();
                let is_in_turn = self.change(|state| {
                    state.pulse.stepped(now());
                    state.mirror.receive(&batch)
                });
                if !is_in_turn {
                    self.signals.gap.notify_one();
                }
            }
            // The old connection may be half open, or backing off for half a minute.
            socket = subscribe("", false).await.expect("an unbound socket can always subscribe");
        }
    }

    async fn probe(&self, endpoint: &str) {
        let (mut socket, mut was_failing) = (None, false);
        let mut unheard = (0, 0);
        loop {
            let probe = self.state.lock().mirror.probe(now());
            let reply = replay(&mut socket, endpoint, probe.from).await;
            if let (Err(error), false) = (&reply, was_failing) {
                tracing::warn!("no replay from {endpoint}, so no cache credit: {error:#}");
            }
            was_failing = reply.is_err();
            let verdict = self.change(|state| {
                state.has_probed = true;
                let (batches, is_whole) = reply.ok()?;
                let verdict = state.mirror.replayed(probe, &batches, is_whole);
                if matches!(verdict, Verdict::Current { recovered: 1.. }) {
                    state.pulse.stepped(now());
                }
                Some(verdict)
            });
            match verdict {
                None => {}
                Some(Verdict::Current { recovered: 0 }) => {}
                Some(Verdict::Current { recovered }) => {
                    self.metrics.replayed_batches.inc_by(recovered as u64);
                    let live = self.metrics.live_batches.get();
                    unheard = (live, if live == unheard.0 { unheard.1 + 1 } else { 1 });
                    if unheard.1 % 3 == 0 {
                        self.signals.deaf.notify_waiters();
                    }
                    if unheard.1 == 9 {
                        tracing::warn!(
                            "events arrive only by replay; check --engine-events and whether the \
                             engine needs --bind-events"
                        );
                    }
                }
                Some(Verdict::Incomplete) => self.signals.gap.notify_one(),
                Some(Verdict::Restarted) => {
                    tracing::warn!("the engine has restarted");
                    self.metrics.restarts.inc();
                    self.engine_replaced();
                    self.signals.gap.notify_one();
                }
                Some(Verdict::Lost) => {
                    tracing::warn!("replay cannot reach some events, so the cache starts afresh");
                    self.metrics.losses.inc();
                }
                Some(Verdict::Unreadable(error)) => {
                    // If one batch is in an unknown format, so will the rest be.
                    let losses = self.metrics.losses.inc() + 1;
                    if losses.is_power_of_two() {
                        tracing::warn!("{error}");
                    }
                }
            }
            self.refresh();
            // Replays run on the engine's publishing thread, which must not be kept busy.
            sleep(INTERVAL / 16).await;
            let _ = timeout(INTERVAL, self.signals.gap.notified()).await;
        }
    }
}

/// Reads the last two frames, since only newer engines put a topic before them in a replay.
fn batch(message: ZmqMessage) -> Option<Batch> {
    let [sequence, payload] = message.into_vec().last_chunk()?.clone();
    Some(Batch { sequence: u64::from_be_bytes(sequence[..].try_into().ok()?), payload })
}

/// Fetches batches, and says whether they reach the engine's last. The socket is kept only after a
/// whole reply, so that no remnant of one is taken for part of the next.
async fn replay(
    kept: &mut Option<DealerSocket>,
    endpoint: &str,
    from: u64,
) -> anyhow::Result<(Vec<Batch>, bool)> {
    let mut socket = match kept.take() {
        Some(socket) => socket,
        None => {
            let mut socket = DealerSocket::new();
            timeout(PATIENCE, socket.connect(endpoint)).await.context("cannot connect")??;
            socket
        }
    };
    let mut request = ZmqMessage::from(Bytes::new());
    request.push_back(Bytes::copy_from_slice(&from.to_be_bytes()));
    timeout(PATIENCE, socket.send(request)).await??;
    let (mut batches, mut bytes) = (Vec::new(), 0);
    while bytes < MAX_REPLY_BYTES || batches.len() < 2 {
        let message = match timeout(PATIENCE, socket.recv()).await {
            // Older engines drop the end of a long reply.
            Err(_) if batches.len() > 1 => break,
            message => message.context("no reply")??,
        };
        let batch = batch(message).ok_or_else(|| anyhow!("the reply is not an engine's"))?;
        if batch.sequence == u64::MAX {
            *kept = Some(socket);
            return Ok((batches, true));
        }
        bytes += batch.payload.len();
        batches.push(batch);
    }
    Ok((batches, false))
}
