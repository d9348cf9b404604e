//! A client of `bench/run kv` that moves blocks as a bridge does. `client.py` gives its protocol.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::Parser;
use quillpath_blocks::transfer::{Holder, Transfer};
use quillpath_core::chain::{Chain, Layout};
use quillpath_core::wire::{Label, Member};
use quillpath_core::{BlockKey, Tenant};
use quillpath_node::link::{LinkArgs, Network};

const STAMP_BYTES: usize = 8;

#[derive(Parser)]
struct Args {
    blocks: usize,
    block_bytes: usize,
    /// Each as NAME=HOST:PORT
    stores: Vec<String>,
    /// The deadline of each call
    #[arg(long, default_value_t = 60_000)]
    limit_ms: u64,
    #[command(flatten)]
    link: LinkArgs,
}

fn stamp(prompt: u64, block: usize) -> [u8; STAMP_BYTES] {
    (prompt << 16 | block as u64).to_le_bytes()
}

fn main() -> Result<()> {
    let Args { blocks, block_bytes, stores, limit_ms, link } = Args::parse();
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let member = |store: &String| {
        let (name, address) = store.split_once('=').context("expected NAME=HOST:PORT")?;
        Ok(Member { name: name.into(), address: address.into() })
    };
    let stores = tokio::sync::watch::channel(stores.iter().map(member).collect::<Result<_>>()?).1;
    let transfer: Arc<Transfer> = runtime
        .block_on(async { anyhow::Ok(Transfer::new(&Network::new(&link)?, stores, b"bench")) })?;
    let layout = Layout::new(b"bench", 128, block_bytes)?;
    let label = Label { owner: Some(Tenant::new("bench").owner()), reused: false };
    let (mut source, mut target) = (vec![0; blocks * block_bytes], vec![1; blocks * block_bytes]);
    fastrand::Rng::with_seed(0).fill(&mut source);
    let (tail, middle) = (block_bytes - STAMP_BYTES, STAMP_BYTES..block_bytes - STAMP_BYTES);

    for line in std::io::stdin().lines() {
        let (line, mut right, mut wrong) = (line?, 0, 0);
        let mut words = line.split_whitespace();
        let order = words.next().context("an empty order")?;
        for prompt in words {
            let prompt: u64 = prompt.parse()?;
            let mut random = fastrand::Rng::with_seed(prompt);
            let keys = (0..blocks).map(|_| BlockKey(random.u128(..).to_le_bytes())).collect();
            let chain = Chain { keys, ..Chain::of_prompt(layout, label, &[]) };
            let deadline = Instant::now() + Duration::from_millis(limit_ms);
            if order == "write" {
                for (at, block) in source.chunks_mut(block_bytes).enumerate() {
                    block[..STAMP_BYTES].copy_from_slice(&stamp(prompt, at));
                    block[tail..].copy_from_slice(&stamp(prompt, at));
                }
                right += transfer.write(
                    &chain,
                    0,
                    &Vec::from_iter(source.chunks(block_bytes)),
                    deadline,
                );
                continue;
            }
            if order == "check" {
                target.fill(0);
            }
            let mut slots: Vec<_> = target.chunks_mut(block_bytes).collect();
            let good = transfer.read(Holder::Stores, &chain, 0, &mut slots, deadline).blocks();
            for (at, (got, sent)) in
                slots[..good].iter().zip(source.chunks(block_bytes)).enumerate()
            {
                let is_right = [&got[..STAMP_BYTES], &got[tail..]] == [stamp(prompt, at); 2]
                    && (order != "check" || got[middle.clone()] == sent[middle.clone()]);
                *(if is_right { &mut right } else { &mut wrong }) += 1;
            }
        }
        println!("{right} {wrong}");
    }
    Ok(())
}
