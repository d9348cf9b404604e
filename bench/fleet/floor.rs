//! The least that a large fleet's chats can cost on one machine: their processes, packets and hashing.
//!
//! Nothing is parsed, routed, reported, stored or checked. A chat is a body, an order, one pass of
//! SHA-256 over its blocks, and 45 batches that share their worker's packets.

use std::env::{args, current_exe};
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Command;
use std::sync::OnceLock;
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use aws_lc_rs::digest::{SHA256, digest};
use rustix::buffer::spare_capacity;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use rustix::fd::OwnedFd;
use rustix::process::{self, Resource, Rlimit, Signal};

const ROUTERS: usize = 4;
const THREADS: usize = 4;
const FIRST_PORT: u16 = 7400;
const BODY_BYTES: usize = 130_000;
const BATCH_BYTES: usize = 1100;
const BATCHES: usize = 45;
const TICK: Duration = Duration::from_millis(90);

fn watch(poll: &OwnedFd, socket: &TcpStream, key: usize) -> Result<()> {
    socket.set_nodelay(true)?;
    Ok(epoll::add(poll, socket, EventData::new_u64(key as u64), EventFlags::IN)?)
}

fn ready(poll: &OwnedFd, until: Instant) -> Result<Vec<usize>> {
    let (mut events, wait) = (Vec::with_capacity(64), until - Instant::now());
    epoll::wait(poll, spare_capacity(&mut events), Some(&wait.try_into()?))?;
    Ok(events.iter().map(|it| { it.data }.u64() as usize).collect())
}

fn connect(poll: &OwnedFd, router: usize, key: usize) -> Result<TcpStream> {
    let socket = TcpStream::connect(("127.0.0.1", FIRST_PORT + router as u16))?;
    watch(poll, &socket, key).map(|()| socket)
}

/// An order and an update are both the number of a client's socket.
fn read_numbers(mut link: &TcpStream) -> Result<Vec<u32>> {
    let mut numbers = [0; 256];
    let read = link.read(&mut numbers)?;
    Ok(numbers[..read].as_chunks().0.iter().copied().map(u32::from_le_bytes).collect())
}

fn work() -> Result<()> {
    let (poll, blocks) = (epoll::create(CreateFlags::empty())?, vec![1; 1_600_000]);
    let links = (0..ROUTERS).map(|it| connect(&poll, it, it)).collect::<Result<Vec<_>>>()?;
    let (mut jobs, mut tick) = (vec![Vec::new(); ROUTERS], Instant::now());
    loop {
        for router in ready(&poll, tick)? {
            for client in read_numbers(&links[router])? {
                let start = fastrand::usize(..blocks.len() - BODY_BYTES);
                std::hint::black_box(digest(&SHA256, &blocks[start..][..BODY_BYTES]));
                (&links[router]).write_all(&client.to_le_bytes())?;
                jobs[router].push((client, BATCHES - 1));
            }
        }
        if Instant::now() >= tick {
            tick += TICK;
            for (mut link, jobs) in links.iter().zip(&mut jobs) {
                link.write_all(&Vec::from_iter(jobs.iter().flat_map(|it| it.0.to_le_bytes())))?;
                jobs.iter_mut().for_each(|it| it.1 -= 1);
                jobs.retain(|it| it.1 > 0);
            }
        }
    }
}

/// The first to connect are the workers.
fn route(number: usize, workers: usize) -> Result<()> {
    let listener = TcpListener::bind(("127.0.0.1", FIRST_PORT + number as u16))?;
    rustix::net::listen(&listener, 4096)?;
    let sockets = &*Vec::from_iter((0..1 << 16).map(|_| OnceLock::<TcpStream>::new())).leak();
    let polls = (0..THREADS).map(|_| epoll::create(CreateFlags::empty()));
    let polls = &*polls.collect::<Result<Vec<_>, _>>()?.leak();
    for poll in polls {
        spawn(move || -> Result<()> {
            let (mut buffer, mut read) = (vec![0; BODY_BYTES], vec![0; sockets.len()]);
            loop {
                for key in ready(poll, Instant::now() + TICK)? {
                    if key < workers {
                        for client in read_numbers(sockets[key].wait())? {
                            sockets[client as usize].wait().write_all(&buffer[..BATCH_BYTES])?;
                        }
                        continue;
                    }
                    read[key] += sockets[key].wait().read(&mut buffer)?;
                    if read[key] % BODY_BYTES == 0 {
                        let order = (key as u32).to_le_bytes();
                        sockets[fastrand::usize(..workers)].wait().write_all(&order)?;
                    }
                }
            }
        });
    }
    for (key, socket) in listener.incoming().flatten().enumerate() {
        watch(&polls[fastrand::usize(..THREADS)], sockets[key].get_or_init(|| socket), key)?;
    }
    Ok(())
}

fn ask(router: usize, rate: usize) -> Result<()> {
    let (poll, mut buffer) = (epoll::create(CreateFlags::empty())?, vec![1; BODY_BYTES]);
    let (mut open, mut free, mut due) = (Vec::new(), Vec::new(), Instant::now());
    loop {
        while due <= Instant::now() {
            due += Duration::from_secs_f64(-(1.0 - fastrand::f64()).ln() / rate as f64);
            let key = free.pop().unwrap_or(open.len());
            if key == open.len() {
                open.push((connect(&poll, router, key)?, 0));
            }
            open[key].0.write_all(&buffer)?;
        }
        sleep(Duration::from_micros(500));
        for key in ready(&poll, due)? {
            open[key].1 += open[key].0.read(&mut buffer)?;
            free.extend((open[key].1 % (BATCHES * BATCH_BYTES) == 0).then_some(key));
        }
    }
}

fn cpu_nanos(pids: &[u32]) -> Result<f64> {
    let mut sum = 0.0;
    for pid in pids {
        for task in std::fs::read_dir(format!("/proc/{pid}/task"))? {
            let line = std::fs::read_to_string(task?.path().join("schedstat"))?;
            sum += line.split(' ').next().context("it is empty")?.parse::<f64>()?;
        }
    }
    Ok(sum)
}

fn measure(workers: usize, rate: usize) -> Result<()> {
    let clients = ROUTERS * THREADS;
    let roles =
        [("route", ROUTERS, workers), ("work", workers, 0), ("ask", clients, rate / clients)];
    let mut groups = Vec::new();
    for (role, count, figure) in roles {
        let start = |number: usize| {
            let numbers = [number % ROUTERS, figure].map(|it| it.to_string());
            Ok(Command::new(current_exe()?).arg(role).args(numbers).spawn()?.id())
        };
        groups.push((0..count).map(start).collect::<Result<Vec<_>>>()?);
        sleep(Duration::from_secs(if role == "ask" { 5 } else { 1 }));
    }
    for ((role, ..), pids) in roles.iter().zip(groups) {
        let (began, before) = (Instant::now(), cpu_nanos(&pids)?);
        sleep(Duration::from_secs(2));
        let chats = began.elapsed().as_secs_f64() * rate as f64;
        println!("{role}: {:.0} CPU-µs a chat", (cpu_nanos(&pids)? - before) / chats / 1e3);
    }
    Ok(())
}

fn main() -> Result<()> {
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    let Rlimit { maximum, .. } = process::getrlimit(Resource::Nofile);
    process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let word = |at| args().nth(at).context("usage: fleet-floor measure WORKERS RATE");
    let (first, second) = (word(2)?.parse()?, word(3)?.parse()?);
    match &*word(1)? {
        "route" => route(first, second),
        "work" => work(),
        "ask" => ask(first, second),
        _ => measure(first, second),
    }
}
