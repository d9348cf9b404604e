//! The tasks that keep watch on the engine: its events, its replay socket and its health.

use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use bytes::Bytes;
use quillpath_core::mirror::{Batch, Verdict};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use zeromq::{DealerSocket, Socket, SocketRecv, SocketSend, SubSocket, ZmqMessage};

use super::Bridge;
use crate::clock::now;

const INTERVAL: Duration = Duration::from_millis(400);
/// How long a socket may take to connect, or a replay to bring its next batch.
const PATIENCE: Duration = Duration::from_secs(1);
/// A longer reply is applied as far as it has come, and the next probe goes on from there.
const MAX_REPLY_BYTES: usize = 16 << 20;
/// How often credit and the engine's pulse are looked at.
const TICK: Duration = Duration::from_millis(100);
/// How long a health check or an idle request may take before another is sent.
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// Enough to time an engine by, and little of its cache.
const TRIAL_TOKENS: u32 = 512;

/// Lets the live stream and the probe tell each other of trouble.
#[derive(Default)]
pub struct Signals {
    gap: Notify,
    deaf: Notify,
    pub replaced: Notify,
}

pub async fn subscribe(endpoint: &str, bind: bool) -> anyhow::Result<SubSocket> {
    let mut socket = SubSocket::new();
    socket.subscribe("").await?;
    if bind {
        let bound = socket.bind(endpoint).await;
        bound.with_context(|| format!("cannot bind --engine-events {endpoint}"))?;
    }
    Ok(socket)
}

impl Bridge {
    /// Applies live batches. They are only a short cut: probes alone would bring every one.
    pub(super) async fn listen(&self, mut socket: SubSocket, connect_to: Option<&str>) {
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

    pub(super) async fn probe(&self, endpoint: &str) {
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

    pub(super) async fn check_health(&self) {
        let (mut was_healthy, mut has_warned) = (false, false);
        // The engine's own name for the model. SGLang answers to any, so --model may differ.
        let mut listed: Option<String> = None;
        loop {
            // SGLang takes a second over each check, so the pause counts from its start.
            let next = Instant::now() + INTERVAL;
            let check = async {
                // An engine that comes back may have another model.
                if !was_healthy {
                    let card = self.engine.card(Some(&self.model.name)).await?;
                    let first = listed.get_or_insert_with(|| card.id.clone());
                    let is_same = card.id == *first || card.id == self.model.name;
                    ensure!(is_same, "it now serves {}, not {first}", card.id);
                    self.state.lock().max_model_len = card.max_model_len;
                }
                self.engine.check_health().await
            };
            let result = timeout(CALL_TIMEOUT, check).await;
            was_healthy = matches!(result, Ok(Ok(())));
            if let Ok(result) = result {
                if let (Err(error), false) = (&result, has_warned) {
                    tracing::warn!("the engine takes no requests: {error:#}");
                }
                if std::mem::replace(&mut has_warned, result.is_err()) {
                    self.engine_replaced();
                }
                let mut state = self.state.lock();
                state.pulse.checked(now(), result.is_ok());
                if result.is_err() {
                    state.mirror.doubt(now());
                }
                drop(state);
                self.refresh();
            }
            sleep_until(next).await;
        }
    }

    /// Ends credit on time even when every probe hangs.
    pub(super) async fn keep_time(&self) {
        loop {
            sleep(TICK).await;
            self.refresh();
        }
    }

    /// Has an idle scheduler take a step, with a request of one token. That proves it alive, and
    /// makes it publish a reset of its cache. Now and then the request is longer, to time it.
    pub(super) async fn stir(&self) {
        loop {
            sleep(TICK).await;
            if !self.state.lock().pulse.is_idle(now()) {
                continue;
            }
            let is_up = *self.is_up.borrow();
            let is_trial = is_up && self.state.lock().queue.begin_trial(now());
            let prompt = match is_trial {
                true => (0..TRIAL_TOKENS).map(|_| fastrand::u32(..256)).collect(),
                false => vec![1],
            };
            let (sent, step) = (now(), self.engine.prefill(&self.model.name, None, &prompt));
            if !matches!(timeout(CALL_TIMEOUT, step).await, Ok(Ok(_))) {
                sleep(INTERVAL).await;
                continue;
            }
            self.change(|state| {
                state.pulse.stepped(now());
                if is_trial {
                    state.queue.end_trial(now(), TRIAL_TOKENS, now() - sent);
                }
            });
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
