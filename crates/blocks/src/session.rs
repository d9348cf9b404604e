//! One connection of the plug-in, from its greeting until the shared memory is out of use.

use std::fs::File;
use std::io::IoSliceMut;
use std::mem::MaybeUninit;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use foldhash::HashMap;
use futures_util::StreamExt;
use parking_lot::Mutex;
use quillpath_core::chain::Chain;
use quillpath_core::{BLOCK_TOKENS, BlockKey};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use tokio::io::{AsyncWriteExt, Interest};
use tokio::net::unix::{ReadHalf, WriteHalf};
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tokio_util::codec::{FramedRead, LinesCodec};

use super::export::Save;
use super::load::Load;
use super::plugin::Plugin;
use super::protocol::{self, EngineHash, FromEngine, Hello, ToEngine, VERSION};
use super::staging::Staging;
use super::{Host, Mover, Permit, SAVERS, SLICE_MARK};

const TICK: Duration = Duration::from_millis(100);
const GREETING_TIME: Duration = Duration::from_secs(5);
/// Enough for a prompt of four million tokens.
const MAX_LINE_BYTES: usize = 64 << 20;
/// A plug-in reads the model's files before it connects.
const USUAL_START: Duration = Duration::from_secs(120);

type Lines<'a> = FramedRead<ReadHalf<'a>, LinesCodec>;

/// Why a plug-in's blocks are left alone.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Declined(String);

struct Session<'a, H> {
    host: &'a H,
    mover: &'a Arc<Mover>,
    plugin: &'a Arc<Plugin>,
    requests: HashMap<String, Request>,
}

/// One of the engine's requests. A job has several if it is sliced, or asks for several answers.
struct Request {
    permit: Arc<Permit>,
    chain: Chain,
    /// The key of all its tokens so far.
    tip: BlockKey,
    /// See [`Save::credited`].
    credited: Option<Chain>,
    /// The engine's name for each block of the chain.
    hashes: Vec<EngineHash>,
    is_slice: bool,
    /// See [`Load::from_peer`].
    from_peer: Arc<Mutex<Vec<bool>>>,
}

impl Mover {
    /// One at a time, since a plug-in that connects again brings the same memory. The latest is
    /// served, because an engine that is killed may leave its scheduler running.
    pub(super) async fn serve_plugins(self: &Arc<Self>, host: &impl Host) -> Result<()> {
        let (listener, mut newcomer) = (self.socket.of_rank(self.rank).await?, None);
        loop {
            let (mut stream, memory) = match newcomer.take() {
                Some(newcomer) => newcomer,
                None => match timeout(USUAL_START, next_plugin(&listener)).await {
                    Ok(newcomer) => newcomer,
                    Err(_) => {
                        tracing::warn!(
                            "no plug-in has connected; check --kv-transfer-config's socket"
                        );
                        continue;
                    }
                },
            };
            let error = tokio::select! {
                Err(error) = self.serve_plugin(host, &mut stream, memory) => error,
                next = next_plugin(&listener) => {
                    newcomer = Some(next);
                    anyhow!("another has connected")
                }
            };
            let plugin = self.plugin.lock().take();
            host.plugin_changed();
            plugin.iter().for_each(|plugin| plugin.close());
            while plugin.as_ref().is_some_and(|plugin| plugin.staging.in_use() > 0) {
                sleep(TICK).await;
            }
            if error.is::<Declined>() {
                tracing::warn!("the engine's blocks stay in it; declined: {error}");
                self.metrics.declined.set(1);
                // If this were closed, it would only connect again.
                let kept =
                    async move { tokio::io::copy(&mut stream, &mut tokio::io::sink()).await };
                tokio::select! {
                    _ = tokio::spawn(kept) => {}
                    next = next_plugin(&listener) => newcomer = Some(next),
                }
                self.metrics.declined.set(0);
            } else if plugin.is_some() {
                tracing::warn!("the engine's plug-in has gone: {error:#}");
                host.plugin_lost();
            } else if newcomer.is_none() {
                tracing::warn!("a connection to --engine-socket failed: {error:#}");
                sleep(Duration::from_secs(1)).await;
            }
        }
    }

    async fn serve_plugin(
        self: &Arc<Self>,
        host: &impl Host,
        stream: &mut UnixStream,
        memory: File,
    ) -> Result<std::convert::Infallible> {
        let (reader, writer) = stream.split();
        let mut lines = FramedRead::new(reader, LinesCodec::new_with_max_length(MAX_LINE_BYTES));
        let FromEngine::Hello(hello) = next(&mut lines).await? else { bail!("it did not greet") };
        let (outbox, messages) = mpsc::unbounded_channel();
        let plugin = Self::attach(host, hello, memory, outbox).await;
        let plugin = Arc::new(plugin.map_err(|error| Declined(format!("{error:#}")))?);
        let Hello { block_tokens, block_bytes, slots, .. } = plugin.hello;
        tracing::info!(block_tokens, block_bytes, slots, "moving the engine's blocks");
        *self.plugin.lock() = Some(plugin.clone());
        host.plugin_changed();
        let mut session = Session { host, mover: self, plugin: &plugin, requests: <_>::default() };
        tokio::select! {
            result = session.listen(lines) => result,
            result = speak(writer, messages) => result,
            never = Self::wake_for_exports(host, &plugin) => never,
        }
    }

    async fn attach(
        host: &impl Host,
        hello: Hello,
        memory: File,
        outbox: mpsc::UnboundedSender<ToEngine>,
    ) -> Result<Plugin> {
        ensure!(
            hello.suits_this_bridge(),
            "a plug-in of another release, {}, which cannot work with this bridge's, {}",
            hello.release.as_deref().unwrap_or("0.1.0"),
            quillpath_node::release::current()
        );
        _ = outbox.send(ToEngine::Welcome { protocol: VERSION });
        let Hello { slots, block_bytes, .. } = hello;
        let staging = spawn_blocking(move || Staging::map(&memory, slots, block_bytes)).await??;
        Ok(Plugin::new(hello, host.weights_version(), staging, outbox)?)
    }

    /// The plug-in runs only in the engine's steps, and an idle engine takes none.
    async fn wake_for_exports(
        host: &impl Host,
        plugin: &Plugin,
    ) -> Result<std::convert::Infallible> {
        loop {
            plugin.needs_step.notified().await;
            if plugin.requests.load(Relaxed) == 0 && plugin.owes_export() {
                host.take_step().await;
            }
        }
    }
}

/// Prompts that part just after a block each get their own version of it.
fn followed_by(key: BlockKey, ahead: &[u32]) -> BlockKey {
    let mut tokens = ahead.to_vec();
    // No vocabulary has this token.
    tokens.resize((ahead.len() + 1).next_multiple_of(BLOCK_TOKENS), u32::MAX);
    key.chain(&tokens).last().expect("there are 16 tokens or more")
}

/// The next connection that brings its memory.
async fn next_plugin(listener: &UnixListener) -> (UnixStream, File) {
    loop {
        let accept = async {
            let (stream, _) = listener.accept().await?;
            let is_ours = stream.peer_cred()?.uid() == rustix::process::geteuid().as_raw();
            ensure!(is_ours, "the engine must run as the same user as its bridge");
            let memory = timeout(GREETING_TIME, receive_file(&stream)).await??;
            Ok((stream, memory))
        };
        match accept.await {
            Ok(plugin) => return plugin,
            Err(error) => tracing::warn!("a connection to --engine-socket failed: {error:#}"),
        }
        sleep(Duration::from_secs(1)).await;
    }
}

/// The file that comes with the connection's first byte.
async fn receive_file(stream: &UnixStream) -> Result<File> {
    let receive = || {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        recvmsg(stream, &mut [IoSliceMut::new(&mut [0])], &mut control, RecvFlags::CMSG_CLOEXEC)?;
        Ok(control.drain().find_map(|message| match message {
            RecvAncillaryMessage::ScmRights(mut files) => files.next(),
            _ => None,
        }))
    };
    Ok(stream.async_io(Interest::READABLE, receive).await?.context("it sent no memory")?.into())
}

async fn next(lines: &mut Lines<'_>) -> Result<FromEngine> {
    loop {
        let line = lines.next().await.context("it closed the socket")??;
        match protocol::parse(&line) {
            Ok(Some(FromEngine::Declined { reason })) => bail!(Declined(reason)),
            Ok(Some(message)) => return Ok(message),
            Ok(None) => {}
            Err(error) => bail!(Declined(format!("a plug-in of another release ({error})"))),
        }
    }
}

async fn speak(
    mut writer: WriteHalf<'_>,
    mut messages: mpsc::UnboundedReceiver<ToEngine>,
) -> Result<std::convert::Infallible> {
    loop {
        let message = messages.recv().await.context("the plug-in was dropped")?;
        writer.write_all((serde_json::to_string(&message)? + "\n").as_bytes()).await?;
    }
}

impl<H: Host> Session<'_, H> {
    async fn listen(&mut self, mut lines: Lines<'_>) -> Result<std::convert::Infallible> {
        loop {
            match next(&mut lines).await? {
                FromEngine::Open { request, permit } => {
                    self.open(request, &permit);
                }
                FromEngine::Blocks { request, tokens, hashes, ahead } => {
                    self.extend(&request, (&tokens, &ahead), hashes)?;
                }
                FromEngine::Ask { request, first, end, hit } => {
                    self.load(request, hit.unwrap_or(first), first..end)
                }
                FromEngine::Began { request, held, loaded, hit } => {
                    self.count(&request, (held, loaded), hit.unwrap_or(held + loaded))
                }
                FromEngine::Computed { request, ends } => self.save(request, ends),
                FromEngine::Close { request } => self.close(&request),
                FromEngine::Done { lease, blocks, seconds } => {
                    let took = seconds.and_then(|it| Duration::try_from_secs_f64(it).ok());
                    self.plugin.end_lease(lease, blocks, took);
                    // During a long load, nothing else may show that the engine is well.
                    took.inspect(|_| self.host.stepped());
                }
                FromEngine::Hello(_) | FromEngine::Declined { .. } => bail!("it greeted twice"),
            }
            self.plugin.requests.store(self.requests.len(), Relaxed);
        }
    }

    /// A request whose job has ended, or that no job sent, gets no blocks and gives none.
    fn open(&mut self, name: String, permit: &str) -> Option<()> {
        let (id, is_slice) = (permit.trim_end_matches(SLICE_MARK), permit.ends_with(SLICE_MARK));
        let permit = self.mover.permits.lock().get(&id.parse().ok()?)?.upgrade()?;
        let chain = Chain::empty(self.plugin.layout, &permit.tenant);
        let (hashes, from_peer) = Default::default();
        let request = Request {
            tip: permit.root,
            credited: None,
            permit,
            chain,
            hashes,
            is_slice,
            from_peer,
        };
        self.requests.insert(name, request).map(drop)
    }

    fn extend(
        &mut self,
        name: &str,
        (tokens, ahead): (&[u32], &[Vec<u32>]),
        more: Vec<EngineHash>,
    ) -> Result<()> {
        let Some(Request { tip, credited, chain, hashes, .. }) = self.requests.get_mut(name) else {
            return Ok(());
        };
        let size = chain.layout.block_tokens();
        ensure!(tokens.len() == more.len() * size, "its tokens and hashes do not match");
        ensure!(ahead.is_empty() || ahead.len() == more.len(), "only some blocks look ahead");
        for (at, tokens) in tokens.chunks(size).enumerate() {
            *tip = tip.chain(tokens).last().expect("a block has 16 tokens or more");
            let key = ahead.get(at).map_or(*tip, |ahead| followed_by(*tip, ahead));
            if key != *tip {
                let (next, plain) =
                    (chain.keys.len() + 1, credited.get_or_insert_with(|| chain.clone()));
                plain.keys.push(if chain.layout.chunk_start(next) == next { *tip } else { key });
            }
            chain.keys.push(key);
        }
        hashes.extend(more);
        Ok(())
    }

    fn close(&mut self, name: &str) {
        if let Some(Request { chain, hashes, .. }) = self.requests.remove(name) {
            self.plugin.remember(&chain, &hashes);
        }
    }

    fn load(&self, name: String, hit: usize, Range { start, end }: Range<usize>) {
        let Some(Request { permit, chain, from_peer, .. }) = self.requests.get(&name) else {
            return self.plugin.end_load(name, start);
        };
        let (chain, end) = (chain.clone(), end.min(chain.keys.len()));
        self.host.stepped();
        from_peer.lock().resize(chain.keys.len(), false);
        let load = Load {
            mover: self.mover.clone(),
            plugin: self.plugin.clone(),
            permit: permit.clone(),
            request: name.clone(),
            block_time: self.host.time_to_compute(chain.layout.block_tokens() as u32),
            from_peer: from_peer.clone(),
        };
        // Each of the engine's requests has one load at a time, which bounds these threads.
        let run = move || load.run(&chain, hit, start.min(end)..end);
        if let Err(error) = std::thread::Builder::new().spawn(run) {
            tracing::debug!("a load has no thread, so the engine computes its blocks: {error}");
            self.plugin.end_load(name, start.min(end));
        }
    }

    fn count(&self, name: &str, (held, loaded): (usize, usize), hit: usize) {
        let Some(request) = self.requests.get(name) else { return };
        self.plugin.remember(&request.chain, &request.hashes);
        let tokens = |blocks: usize| (blocks * request.chain.layout.block_tokens()) as u32;
        let copied =
            request.from_peer.lock().iter().skip(held).take(loaded).filter(|it| **it).count();
        let cached = tokens(hit);
        self.host.began(request.permit.ticket, cached);
        let mut found = request.permit.found.lock();
        found.loaded.peer += tokens(copied);
        found.loaded.store += tokens(loaded - copied);
        found.loaded_at = (loaded > 0).then(quillpath_node::clock::now).or(found.loaded_at);
        found.cached = Some(cached);
        self.mover.metrics.loaded(copied, loaded - copied);
    }

    fn save(&self, name: String, mut ends: Vec<usize>) {
        let Some(Request { permit, chain, credited, hashes, is_slice: false, .. }) =
            self.requests.get(&name)
        else {
            return self.plugin.saved(name);
        };
        ends.retain(|&end| end <= chain.keys.len());
        if ends.is_empty() {
            ends.push(chain.keys.len());
        }
        // One job's saves go in order, so that none exports what an earlier one is writing.
        let saver = &self.mover.savers[permit.id as usize % SAVERS];
        let (plugin, request) = (Arc::downgrade(self.plugin), name.clone());
        let (chain, credited, hashes) = (chain.clone(), credited.clone(), hashes.clone());
        let save = Save { plugin, request, chain, credited, hashes, ends };
        self.mover.metrics.open_saves.inc();
        if saver.try_send(save).is_err() {
            self.mover.metrics.open_saves.dec();
            self.mover.metrics.unsaved.inc();
            self.plugin.saved(name);
        }
    }
}
