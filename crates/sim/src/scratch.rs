//! A copy of the congested fault check, on the virtual clock.
#![allow(clippy::all, missing_docs)]
use std::time::Duration;
use std::fmt::Write;
use fastrand::Rng;
use quillpath_core::Tenant;
use quillpath_load::measure::{Ledger, Outcome, Record, Quantiles, recovery_s};
use quillpath_load::{Fleet, Request, Segment};
use quillpath_stand_in::Tactics;
use rayon::prelude::*;
use crate::hosts::{Hosts, Resource};
use crate::{Cluster, Setup};

fn traffic(seed: u64, rate: f64, flood: bool) -> impl Iterator<Item = Request> {
    let base = if flood { 1u64 << 30 } else { 0 };
    let (mut rng, mut at_s, mut newest) = (Rng::with_seed(seed + base), 0.0, [base + (1 << 20), base + (2 << 20)]);
    (base + (3 << 20)..).map(move |question| {
        at_s -= (1.0 - rng.f64()).ln() / rate;
        let mut segments = vec![Segment { id: 0, tokens: 6_000 }];
        if let draw @ ..64 = rng.u32(..100) {
            let kind = usize::from(draw < 4);
            let (tokens, novelty, window) = [(2_048, 0.02, 81.0_f64), (30_000, 0.012, 9.0)][kind];
            newest[kind] += u64::from(rng.f64() < novelty);
            segments.push(Segment { id: newest[kind] - window.powf(rng.f64()) as u64, tokens });
        }
        segments.push(Segment { id: question, tokens: rng.u32(1..=840) });
        let t = if flood { 3 } else { rng.usize(1..16).ilog2() as usize };
        let tenant = Tenant::new(["a", "b", "c", "d"][t]);
        Request { at: Duration::from_secs_f64(at_s), tenant, segments, output_tokens: rng.u32(1..=8), zone: None }
    })
}

fn one(case: &str, seed: u64) -> (u64, f64, f64, String) {
    let fleet = Fleet { workers: 20, blocks_per_worker: 20_000, speed: 1.0 };
    let mut c = Cluster::new(Setup { fleet, routers: 3, shares_index: false, stores: 4, store_multiple: 2,
        latency: Duration::from_micros(250), event_delay: Duration::ZERO, decode_tokens_per_s: Some(12.0), tactics: Tactics::QUILLPATH, seed });
    let homes = (0..20).map(|w| w / 5).chain(4..8).chain(8..11).chain(8..11);
    let secs = match case { "burst" => 3.0, "starve" => 15.0, "dip2" => 2.0, "dip8" => 8.0, "calm" => 0.0, _ => 20.0 };
    let (from, rate) = (30.0, 364.0);
    let to = from + secs;
    let mut reqs = Vec::from_iter(traffic(seed, rate, false).take_while(|it| it.at.as_secs_f64() < to + 12.0));
    let warm = reqs.partition_point(|it| it.at.as_secs() < 15);
    let mut ledger = Ledger::new(&fleet);
    c.warm_up(reqs.drain(..warm).inspect(|it| _ = ledger.enter(it)));
    *c.world.hosts() = Hosts::new(homes.collect());
    if case == "burst" {
        reqs.extend(traffic(seed, 4.0 * rate, true).take_while(|it| it.at.as_secs_f64() < secs).map(|it| Request { at: it.at + Duration::from_secs_f64(from), ..it }));
        reqs.sort_by_key(|it| it.at);
    }
    let start = c.world.now() - Duration::from_secs(0);
    let off = Duration::from_secs(15);
    let mut records = Vec::new();
    let mut first = None;
    let mut segs = vec![];
    for r in reqs {
        records.push(Record { at: r.at, tenant: r.tenant.clone(), demand: ledger.enter(&r), outcome: Outcome::Failed });
        segs.push(r.segments[1].id & 0xffff);
        let n = c.send(start + (r.at - off), r, None);
        first.get_or_insert(n);
    }
    let roles = [0..4usize, 4..8, 8..11];
    let mut steady = [0.0; 3];
    let mut notes = vec![String::new(); 100];
    let mut last = (0, 0, 0);
    for tenth in 151..((to + 24.0) * 10.0) as u64 {
        c.world.run_until(start + (Duration::from_millis(100 * tenth) - off));
        let t = tenth as f64 / 10.0;
        if tenth == 270 {
            for (n, role) in roles.iter().enumerate() {
                for h in role.clone() { for r in [Resource::Outbound, Resource::Inbound] {
                    steady[n] = f64::max(steady[n], c.world.hosts().queue(h, r).served.0 as f64 / 12.0);
                } }
            }
        }
        if tenth >= 270 {
            let short = (from..to).contains(&t);
            let hit = match case { "dip" | "dip2" | "dip8" => 0, "stores" => 1, "routers" => 2, _ => 9 };
            for (n, role) in roles.iter().enumerate() {
                for h in role.clone() { for r in [Resource::Outbound, Resource::Inbound] {
                    c.world.hosts().queue(h, r).rate = steady[n] * if short && hit == n { 0.5 } else { 1.5 };
                } }
            }
            if case == "starve" && (t == from || t == to) {
                (0..20).for_each(|id| c.change_worker(id, |it| it.set_speed(if short { 0.53 } else { 1.0 })));
            }
        }
        if tenth % 10 == 0 {
            let now = c.world.now();
            let (mut q, mut link, mut comp, mut wr, mut cp) = (vec![], 0.0, 0, 0, 0);
            (0..20).for_each(|id| c.change_worker(id, |it| { let l = it.load(now); q.push(l.compute.seconds()); link += l.inbound.seconds() / 20.0;
                let n = it.counts(); comp += n.tokens_computed; wr += n.blocks_written * 16; cp += n.tokens_peer + n.tokens_store; }));
            q.sort_by(f32::total_cmp);
            let mut doors = String::new();
            c.change_requests(|r| doors += &r.pools[0].door.debug(now));
            notes[tenth as usize / 10 - 1] = format!("q mean {:.2} med {:.2} max {:.1} link {link:.2} comp {:.2} wr {:.2} cp {:.2} {doors}", q.iter().sum::<f32>() / 20.0, q[10], q[19],
                (comp - last.0) as f64 / 3e5, (wr - last.1) as f64 / 3e5, (cp - last.2) as f64 / 3e5);
            last = (comp, wr, cp);
        }
    }
    let mut refusal = vec![];
    let mut carried = 0;
    for e in c.take_ended() {
        let r = &mut records[e.number - first.unwrap()];
        r.outcome = e.outcome.unwrap();
        let at = r.at.as_secs_f64();
        if std::env::var("SLOW").is_ok() && at > to + 2.0 && r.demand.prompt_tokens > 30000 && r.first_token() > 1.9 {
            println!("{:.2} {:?} repo {} new {} wait {:.2} tries {} router {} {:?}", at - to, &format!("{:?}", r.tenant)[..14], segs[e.number - first.unwrap()], r.demand.never_seen, r.extra_wait(&fleet), e.attempts, e.router, r.outcome);
        }
        if (from + 5.0..to).contains(&at) {
            if matches!(r.outcome, Outcome::Refused) { refusal.push(e.longest_wait.as_secs_f64()) } else { carried += 1 }
        }
    }
    let mut text = String::new();
    for s in records.chunk_by(|a, b| a.at.as_secs() == b.at.as_secs()).filter(|it| it[0].at.as_secs() >= 28) {
        let w = Vec::from_iter(s.iter().map(|it| it.extra_wait(&fleet)).filter(|it| it.is_finite()));
        let (q, n) = (Quantiles::of(w.iter().copied()), s[0].at.as_secs());
        _ = writeln!(text, "{:3} ref {:4} p50 {:.2} p90 {:.2} p99 {:.1} | {}", n as f64 - to, s.len() - w.len(), q.p50, q.p90, q.p99, notes[n as usize]);
    }
    let p90 = if refusal.is_empty() { 0.0 } else { Quantiles::of(refusal.into_iter()).p90 };
    (recovery_s(&records, Duration::from_secs_f64(to), &fleet), p90, carried as f64 / (secs - 5.0).max(0.1) / rate / if case == "starve" { 0.658 } else { 0.5 }, text)
}

pub fn run(cases: &str, seeds: &str) {
    let (a, b) = seeds.split_once('-').unwrap_or((seeds, seeds));
    let seeds = a.parse::<u64>().unwrap()..=b.parse().unwrap();
    for case in cases.split(',') {
        let all: Vec<_> = seeds.clone().into_par_iter().map(|seed| one(case, seed)).collect();
        if all.len() == 1 { print!("{}", all[0].3); }
        print!("{case:8} rec");
        all.iter().for_each(|it| print!(" {:2}", it.0));
        if all[0].2 > 0.0 {
            print!(" | refusal");
            all.iter().for_each(|it| print!(" {:.1}", it.1));
            print!(" | carried");
            all.iter().for_each(|it| print!(" {:.2}", it.2));
        }
        println!();
    }
}
