//! `bench/run store`: one store process under bursts, steady traffic, warm and cold reads, churn
//! and a crash. Every record that comes back is checked.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Parser;
use quillpath_core::BlockKey;
use quillpath_core::wire::{
    ChunkName, ChunkOffer, ChunkRead, ChunkWrite, FetchId, FromStore, Label, ShortKey, ToStore,
};
use quillpath_node::args::Profile;
use quillpath_node::link::{LinkArgs, Network, Receiver, Sender};
use serde_json::{Map, Value};
use tokio::time::{interval, sleep};

const TURNOVERS: u64 = 4;
const STEADY: Duration = Duration::from_secs(10);
const LONG_CHUNKS: u64 = 30;
/// Runs from here on are never written.
const ABSENT: u64 = 1 << 60;

#[derive(Parser)]
struct Args {
    #[arg(long)]
    binary: PathBuf,
    /// The store's size [default: 10,000,000, or 3,000,000 with --quick]
    #[arg(long)]
    blocks: Option<u64>,
    #[arg(long)]
    quick: bool,
}

/// Run `n`, of 28 blocks on average. Every fifth is a whole chunk.
fn run(n: u64) -> Vec<BlockKey> {
    let mut random = fastrand::Rng::with_seed(n);
    let blocks = if n.is_multiple_of(5) { 64 } else { random.usize(1..38) };
    (0..blocks).map(|_| BlockKey(random.u128(..).to_le_bytes())).collect()
}

struct Client {
    sender: Sender<ToStore>,
    receiver: Receiver<FromStore>,
    record_bytes: usize,
}

impl Client {
    fn records(&self, keys: &[BlockKey]) -> Vec<u8> {
        let mut records = Vec::with_capacity(keys.len() * self.record_bytes);
        for key in keys {
            (0..self.record_bytes / 16).for_each(|_| records.extend_from_slice(&key.0));
        }
        records
    }

    fn write(&self, runs: impl Iterator<Item = u64>) -> Result<()> {
        for keys in runs.map(run) {
            let chunk = ChunkWrite::new(Label::default(), &keys, 0, self.records(&keys).into());
            self.sender.send(&ToStore::Write { id: FetchId(0), chunk })?;
        }
        Ok(())
    }

    /// Uses runs as a worker that evicts them does, whether or not they are held.
    async fn offer(&mut self, runs: impl Iterator<Item = u64>) -> Result<()> {
        let last = |keys: Vec<BlockKey>| ChunkName::Last(keys[keys.len() - 1].short_hash());
        let offer = |name| ChunkOffer::new(name, Label::default());
        let chunks = runs.map(run).map(last).map(offer).collect();
        self.sender.send(&ToStore::Offer { id: FetchId(0), chunks })?;
        self.receiver.recv().await.map(drop).context("the store hung up")
    }

    /// Reads runs that must all be held, or all be absent, and returns the time taken.
    async fn read(&mut self, runs: impl Iterator<Item = u64>, held: bool) -> Result<Duration> {
        let parts: Vec<_> = runs.map(run).collect();
        let read = |(keys, chunk): (&Vec<BlockKey>, u32)| {
            let chunk_hash = BlockKey::chunk_hashes(keys).next().filter(|_| held);
            let name =
                chunk_hash.map_or_else(|| ChunkName::Keys(ShortKey::of(keys)), ChunkName::Last);
            ChunkRead { chunk, name, skip: 0 }
        };
        let chunks = parts.iter().zip(0..).map(read).collect();
        let message = ToStore::Read { id: FetchId(0), chunks };
        let (started, mut answers) = (Instant::now(), Vec::new());
        self.sender.send(&message)?;
        while answers.len() < parts.len() {
            answers.push(self.receiver.recv().await.context("the store hung up")?);
        }
        let took = started.elapsed();
        for answer in answers {
            let FromStore::Records { chunk, records, .. } = answer else { bail!("not records") };
            let right = if held { self.records(&parts[chunk as usize]) } else { Vec::new() };
            ensure!(records == right, "wrong records");
        }
        Ok(took)
    }

    /// Reads 30 whole chunks that begin among the first `runs` runs from `first`.
    async fn read_long(&mut self, first: u64, runs: u64) -> Result<Duration> {
        let start = (first + fastrand::u64(..runs)).div_ceil(5);
        self.read((start..start + LONG_CHUNKS).map(|n| n * 5), true).await
    }

    /// The same, but the chunks lie far apart, as those of a conversation's many turns do.
    async fn read_scattered(&mut self, first: u64, runs: u64) -> Result<Duration> {
        self.read((0..LONG_CHUNKS).map(|_| (first + fastrand::u64(..runs)) / 5 * 5), true).await
    }
}

struct Store {
    process: Child,
    listen: SocketAddr,
    admin: SocketAddr,
    profile: Profile,
}

impl Drop for Store {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

impl Store {
    async fn start(command: &mut Command, profile: Profile) -> Result<Self> {
        let free = || TcpListener::bind("127.0.0.1:0")?.local_addr();
        let (listen, admin) = (free()?, free()?);
        command
            .env("QUILLPATH_LISTEN", listen.to_string())
            .env("QUILLPATH_ADMIN", admin.to_string());
        let mut store = Self { process: command.spawn()?, listen, admin, profile };
        while store.metric("blocks").is_err() {
            ensure!(store.process.try_wait()?.is_none(), "the store did not start: {command:?}");
            sleep(Duration::from_millis(5)).await;
        }
        Ok(store)
    }

    async fn connect(&self) -> Result<Client> {
        let (sender, receiver) =
            Network::new(&LinkArgs::default())?.dial(&self.listen.to_string()).await?;
        Ok(Client {
            sender,
            receiver,
            record_bytes: self.profile.spec("").block_bytes as usize + 16,
        })
    }

    /// The sum of a metric over its labels.
    fn metric(&self, name: &str) -> Result<f64> {
        let (mut stream, mut page) = (TcpStream::connect(self.admin)?, String::new());
        stream.write_all(b"GET /metrics HTTP/1.0\r\nHost: localhost\r\n\r\n")?;
        stream.read_to_string(&mut page)?;
        let name = format!("quillpath_store_{name}");
        let lines = page.lines().filter(|line| line.split(['{', ' ']).next() == Some(&name));
        let values = lines.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok());
        values.reduce(|a, b| a + b).with_context(|| format!("no metric {name}"))
    }

    fn stat(&self, field: usize) -> Result<f64> {
        let stat = std::fs::read_to_string(format!("/proc/{}/stat", self.process.id()))?;
        Ok(stat.split(' ').nth(field - 1).context("a short stat file")?.parse()?)
    }

    fn cpu_seconds(&self) -> Result<f64> {
        Ok((self.stat(14)? + self.stat(15)?) / 100.0)
    }

    /// What the kernel has counted under `name`, such as the bytes for the device.
    fn io(&self, name: &str) -> Result<f64> {
        let io = std::fs::read_to_string(format!("/proc/{}/io", self.process.id()))?;
        let line = io.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": "));
        Ok(line.context("a short io file")?.parse()?)
    }

    /// Waits until no more than `bytes` are queued for the disk.
    async fn settle(&self, bytes: f64) -> Result<()> {
        while self.metric("queued_bytes")? > bytes {
            sleep(Duration::from_millis(2)).await;
        }
        Ok(())
    }

    fn memory_bytes(&self) -> Result<f64> {
        Ok(self.stat(24)? * 4096.0)
    }
}

#[derive(Default)]
struct Figures(Vec<(String, f64)>);

impl Figures {
    fn add(&mut self, name: &str, value: f64) {
        self.0.push((name.to_owned(), (value * 100.0).round() / 100.0));
    }

    fn add_latency(&mut self, name: &str, mut times: Vec<Duration>) {
        times.sort();
        for percent in [50, 99] {
            let time = times[times.len() * percent / 100];
            self.add(&format!("{name}_p{percent}_us"), time.as_micros() as f64);
        }
    }
}

/// Five one-chunk misses each millisecond, until `done`.
async fn misses(store: &Store, done: impl Fn() -> bool) -> Result<Vec<Duration>> {
    let (mut client, mut times) = (store.connect().await?, Vec::new());
    let mut tick = interval(Duration::from_millis(1));
    while !done() {
        tick.tick().await;
        for _ in 0..5 {
            times.push(client.read([fastrand::u64(ABSENT..)].into_iter(), false).await?);
        }
    }
    Ok(times)
}

/// Writes as fast as the disk takes it, through several turnovers.
async fn burst(store: &Store, runs: u64, figures: &mut Figures) -> Result<()> {
    let mut client = store.connect().await?;
    let started = Instant::now();
    for first in (0..runs).step_by(1_000) {
        for message in (first..first + 1_000).step_by(20) {
            client.write(message..message + 20)?;
        }
        client.read([first + 999].into_iter(), true).await?;
        store.settle(if first + 1_000 < runs { 64e6 } else { 0.0 }).await?;
    }
    let written = store.metric("written_blocks_total")?;
    figures.add("burst_million_blocks_per_s", written / started.elapsed().as_secs_f64() / 1e6);
    figures.add("burst_cpu_us_per_block", store.cpu_seconds()? * 1e6 / written);
    figures.add("memory_after_burst_mb", store.memory_bytes()? / 1e6);
    Ok(())
}

/// Each second: 5,000 misses, 5,000 runs written one at a time, and 100 long reads.
async fn steady(store: &Store, next: u64, recent: u64, figures: &mut Figures) -> Result<()> {
    let (started, cpu) = (Instant::now(), store.cpu_seconds()?);
    let done = || started.elapsed() > STEADY;
    let writes = async {
        let (client, mut tick) = (store.connect().await?, interval(Duration::from_millis(1)));
        for first in (next..).step_by(5).take_while(|_| !done()) {
            tick.tick().await;
            (first..first + 5).try_for_each(|n| client.write([n].into_iter()))?;
        }
        Ok(())
    };
    let reads = async {
        let (mut client, mut tick) = (store.connect().await?, interval(Duration::from_millis(10)));
        let mut times = Vec::new();
        while !done() {
            tick.tick().await;
            times.push(client.read_long(next - recent, recent - 200).await?);
        }
        Ok(times)
    };
    let (misses, (), reads) = tokio::try_join!(misses(store, done), writes, reads)?;
    figures.add("steady_cores", (store.cpu_seconds()? - cpu) / STEADY.as_secs_f64());
    figures.add("steady_misses_per_s", misses.len() as f64 / STEADY.as_secs_f64());
    figures.add_latency("steady_miss", misses);
    figures.add_latency("steady_30_chunk_read", reads);
    Ok(())
}

async fn long_reads(store: &Store, next: u64, recent: u64, figures: &mut Figures) -> Result<()> {
    let (mut client, cpu, reads) = (store.connect().await?, store.cpu_seconds()?, 5_000);
    for _ in 0..reads {
        client.read_long(next - recent, recent - 200).await?;
    }
    let blocks = (reads * LONG_CHUNKS * 64) as f64;
    figures.add("read_cpu_us_per_block", (store.cpu_seconds()? - cpu) * 1e6 / blocks);
    Ok(())
}

/// Long reads from four clients, with the store's files dropped from the page cache so often that
/// under a hundredth of them is ever there.
async fn cold_reads(
    store: &Store,
    data: &Path,
    (next, recent): (u64, u64),
    figures: &mut Figures,
) -> Result<()> {
    let mut clients = futures_util::future::try_join_all([(); 4].map(|()| store.connect())).await?;
    let (cpu, device) = (store.cpu_seconds()?, store.io("read_bytes")?);
    let (mut times, mut busy) = (Vec::new(), Duration::ZERO);
    for _ in 0..250 {
        for entry in std::fs::read_dir(data)? {
            let file = std::fs::File::open(entry?.path())?;
            file.sync_data()?;
            rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
        }
        let started = Instant::now();
        let reads = clients.iter_mut().map(|client| client.read_scattered(next - recent, recent));
        times.extend(futures_util::future::try_join_all(reads).await?);
        busy += started.elapsed();
    }
    let blocks = (times.len() as u64 * LONG_CHUNKS * 64) as f64;
    figures.add("cold_million_blocks_per_s", blocks / busy.as_secs_f64() / 1e6);
    figures.add("cold_cpu_us_per_block", (store.cpu_seconds()? - cpu) * 1e6 / blocks);
    figures.add("cold_device_bytes_per_block", (store.io("read_bytes")? - device) / blocks);
    figures.add_latency("cold_30_chunk_read", times);
    Ok(())
}

/// Turnovers in which each new run brings one use of an older one, so that runs die out of order.
/// Only the last two are measured, by when the disk's allowance is used up.
async fn churn(store: &Store, next: u64, held: u64, figures: &mut Figures) -> Result<()> {
    let (mut client, mut random) = (store.connect().await?, fastrand::Rng::with_seed(1));
    let totals = || {
        anyhow::Ok([
            store.metric("written_blocks_total")?,
            store.io("write_bytes")?,
            store.cpu_seconds()?,
        ])
    };
    let mut before = [0.0; 3];
    for turnover in 0..TURNOVERS {
        if turnover == TURNOVERS - 2 {
            before = totals()?;
        }
        for first in (next + turnover * held..next + (turnover + 1) * held).step_by(1_000) {
            client.write(first..first + 1_000)?;
            client.offer((0..1_000).map(|_| first - random.u64(..2 * held))).await?;
            store.settle(4e6).await?;
        }
    }
    let after = totals()?;
    let [blocks, bytes, cpu] = std::array::from_fn(|at| after[at] - before[at]);
    figures.add("churn_written_bytes_per_block", bytes / blocks);
    figures.add("churn_cpu_us_per_block", cpu * 1e6 / blocks);
    Ok(())
}

async fn measure(binary: &Path, blocks: u64, profile: Profile) -> Result<Figures> {
    // Stands where a router would, and never answers.
    let router = TcpListener::bind("127.0.0.1:0")?;
    let data = tempfile::tempdir_in(binary.parent().context("the binary has no folder")?)?;
    let mut command = Command::new(binary);
    command.args(["store", "--name", "bench", "--profile", profile.as_str(), "--data"]);
    command.arg(data.path()).args(["--store-blocks", &blocks.to_string()]);
    command.args(["--cluster-id", &"0".repeat(32)]);
    command.args(["--routers", &router.local_addr()?.to_string()]).stderr(Stdio::null());

    let mut figures = Figures::default();
    let store = Store::start(&mut command, profile).await?;
    let empty_memory = store.memory_bytes()?;
    let (runs, recent) = ((TURNOVERS * blocks / 28).next_multiple_of(1_000), blocks / 28 / 4);
    burst(&store, runs, &mut figures).await?;
    steady(&store, runs, recent, &mut figures).await?;
    long_reads(&store, runs, recent, &mut figures).await?;
    cold_reads(&store, data.path(), (runs, recent), &mut figures).await?;
    let turnover = runs / TURNOVERS / 1_000 * 1_000;
    churn(&store, runs, turnover, &mut figures).await?;
    let runs = runs + TURNOVERS * turnover;
    figures.add(
        "dropped",
        store.metric("dropped_writes_total")? + store.metric("dropped_reads_total")?,
    );

    let held = store.metric("blocks")?;
    figures.add("disk_bytes_per_block", store.metric("disk_bytes")? / held);
    figures.add("held_percent", 100.0 * held / blocks as f64);
    // The kill lands while these are being committed.
    let (mut client, last) = (store.connect().await?, ABSENT - 3_000..ABSENT);
    client.write(last.clone())?;
    client.read(last.take(1), true).await?;
    drop(store);
    let killed = Instant::now();
    let store = Store::start(&mut command, profile).await?;
    figures.add("restart_after_sigkill_ms", killed.elapsed().as_millis() as f64);
    figures.add("kept_percent", 100.0 * store.metric("blocks")? / held);
    figures.add("memory_bytes_per_block", (store.memory_bytes()? - empty_memory) / held);
    store.connect().await?.read_long(runs - recent, recent - 200).await?;
    Ok(figures)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let args = Args::parse();
    let blocks = args.blocks.unwrap_or(if args.quick { 3_000_000 } else { 10_000_000 });
    ensure!(blocks >= 3_000_000, "--blocks must be 3,000,000 or more, to outlast steady traffic");
    let light = measure(&args.binary, blocks, Profile::Light).await?;
    let full = measure(&args.binary, blocks, Profile::Full).await?;
    println!("{:<32}{:>10}{:>10}", format!("{blocks} blocks"), "light", "full");
    let mut json = Map::from_iter([("blocks".to_owned(), blocks.into())]);
    for ((name, light), (_, full)) in light.0.into_iter().zip(full.0) {
        println!("{name:<32}{light:>10}{full:>10}");
        json.extend([
            (format!("light_{name}"), light.into()),
            (format!("full_{name}"), full.into()),
        ]);
    }
    println!("{}", Value::from(json));
    Ok(())
}
