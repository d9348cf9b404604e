//! The command's runs of a workload or trace, on one cluster.

use std::process::ExitCode;
use std::time::Duration;

use quillpath_load::measure::{Ledger, Offer, Outcome, Record, Search, Summary, recovery_s};
use quillpath_load::workload::{Kind, Workload};
use quillpath_load::{Fleet, Request, Trace, mix, tenant_number, with_notice};
use quillpath_sim::{Cluster, Setup};
use quillpath_stand_in::{Discipline, Tactics};

use crate::Args;

pub fn play(args: &Args) -> ExitCode {
    let mut session = Session::warm(args);
    let duration = Duration::from_secs(args.seconds);
    let victims = (args.kill * f64::from(args.workers)).round() as usize;
    let runs = if args.rate.is_empty() { args.shares.len() } else { args.rate.len() };
    if let Some(trace) = &args.trace {
        session.replay(trace, victims);
    } else if args.search {
        session.search(duration);
    } else {
        for run in 0..runs {
            let next_rate = || session.rate_for(args.shares[run], duration);
            let rate = args.rate.get(run).copied().unwrap_or_else(next_rate);
            session.step(rate, duration, if run + 1 == runs { victims } else { 0 });
        }
    }
    if session.wrong > 0 {
        eprintln!("{} answers were wrong", session.wrong);
        return ExitCode::FAILURE;
    }
    ExitCode::SUCCESS
}

/// One fleet, and the traffic that it has seen.
struct Session<'a> {
    args: &'a Args,
    fleet: Fleet,
    cells: Vec<Cluster>,
    workload: Workload,
    ledger: Ledger,
    wrong: usize,
}

impl<'a> Session<'a> {
    fn warm(args: &'a Args) -> Self {
        let Args { workers, blocks_per_worker, speed, .. } = *args;
        let fleet = Fleet { workers, blocks_per_worker, speed };
        let discipline = if args.first_come { Discipline::FirstCome } else { Discipline::Shortest };
        let count = args.cells.get();
        let setup = Setup {
            fleet: Fleet { workers: workers.div_ceil(count as u32), ..fleet },
            routers: args.routers.get().div_ceil(count),
            shares_index: true,
            stores: args.stores.div_ceil(count),
            store_multiple: args.store_multiple,
            latency: Duration::from_micros(args.latency_us),
            event_delay: Duration::from_millis(args.event_delay_ms),
            decode_tokens_per_s: (args.decode_tokens_per_s.map(|pace| pace as f32))
                .or((args.workload == Kind::LongAnswers).then_some(50.0)),
            tactics: Tactics { discipline, write_early: !args.write_late },
            seed: args.seed,
        };
        let mut cells: Vec<_> = (0..count).map(|_| Cluster::new(setup)).collect();
        let mut workload = Workload::new(args.workload, fleet, args.seed);
        let mut ledger = Ledger::new(&fleet);
        let warm_up = match &args.trace {
            Some(trace) => trace.warm_up.clone(),
            None => {
                for (first, cell) in (0..).zip(&mut cells) {
                    let fillers = (first..if std::env::var("FILL").is_ok() { workload.fillers() } else { 1 }).step_by(count);
                    cell.warm_up(fillers.map(|index| workload.filler(index)));
                }
                workload.warm_up()
            }
        };
        let (dealt, _) = deal(warm_up.into_iter().inspect(|it| _ = ledger.enter(it)), count);
        cells.iter_mut().zip(dealt).for_each(|(cell, requests)| cell.warm_up(requests.into_iter()));
        eprintln!("warmed up");
        Self { args, fleet, cells, workload, ledger, wrong: 0 }
    }

    fn search(&mut self, whole: Duration) {
        let ceiling = self.offer(self.fleet.design_rate(), whole).ceiling;
        let short = whole.mul_f64(self.args.workload.short_step_share());
        let mut search = Some(Search::below(ceiling));
        while let Some(going) = search {
            let trial = going.trial();
            let summary = self.step(trial.rate, if trial.is_whole { whole } else { short }, 0);
            search = going.after(summary.is_promising());
        }
    }

    fn step(&mut self, rate: f64, duration: Duration, victims: usize) -> Summary {
        let mut workload = self.workload.clone();
        let summary = self.measure(workload.step(rate, duration), duration, victims);
        self.workload = workload;
        summary
    }

    fn replay(&mut self, trace: &Trace, victims: usize) {
        let (requests, duration) = trace.at_rate(*self.args.rate.first().unwrap_or(&trace.rate()));
        self.measure(requests, duration, victims);
    }

    /// Plays one run, a third of the way into which so many workers die.
    fn measure(
        &mut self,
        requests: impl Iterator<Item = Request>,
        duration: Duration,
        victims: usize,
    ) -> Summary {
        let kill = (victims > 0).then_some((duration / 3, victims.div_ceil(self.cells.len())));
        let requests: Box<dyn Iterator<Item = Request>> = match self.args.notice {
            None => Box::new(requests),
            Some(lead) => {
                let (ledger, lead) = (self.ledger.clone(), Duration::from_secs_f64(lead));
                Box::new(with_notice(requests.collect(), ledger, lead).into_iter())
            }
        };
        let mut entries = Vec::new();
        let requests = requests.inspect(|request| {
            let demand = (!request.is_notice()).then(|| self.ledger.enter(request));
            entries.push((request.at, request.tenant.clone(), demand));
        });
        let (dealt, order) = deal(requests, self.cells.len());
        let play = |(cell, requests): (&mut Cluster, Vec<_>)| {
            cell.play(requests.into_iter(), kill).into_iter()
        };
        let mut outcomes: Vec<_> = self.cells.iter_mut().zip(dealt).map(play).collect();
        let outcomes = order.into_iter().filter_map(|cell| outcomes[cell].next());
        let record = |((at, tenant, demand), outcome): ((_, _, Option<_>), Outcome)| {
            Some(Record { at, tenant, demand: demand?, outcome })
        };
        let records: Vec<_> = entries.into_iter().zip(outcomes).filter_map(record).collect();
        let summary = Summary::of(&records, duration, &self.fleet);
        let attempt_errors = self.cells.iter_mut().map(Cluster::take_attempt_errors).sum::<u64>();
        let recovery = kill.map(|(at, _)| recovery_s(&records, at, &self.fleet));
        if self.args.json {
            let mut line = serde_json::to_value(&summary).expect("a summary is plain data");
            (line["setbacks"], line["recovery_s"]) = (attempt_errors.into(), recovery.into());
            println!("{line}");
        } else {
            print_line(&summary, attempt_errors);
            recovery.inspect(|seconds| println!("back within the limits after {seconds} s"));
        }
        self.wrong += summary.wrong;
        summary
    }

    /// What the next step would offer at this rate.
    fn offer(&self, rate: f64, duration: Duration) -> Offer {
        let (mut workload, mut ledger) = (self.workload.clone(), self.ledger.clone());
        let demands: Vec<_> =
            workload.step(rate, duration).map(|r| (r.at, ledger.enter(&r))).collect();
        Offer::of(demands.into_iter(), duration, &self.fleet)
    }

    /// The rate at which the next step offers about `share` of what the fleet can do.
    fn rate_for(&self, share: f64, duration: Duration) -> f64 {
        let mut rate = 20.0 * share * f64::from(self.fleet.workers) * self.fleet.speed;
        let mut best = (f64::INFINITY, rate);
        for _ in 0..5 {
            let offer = self.offer(rate, duration);
            let has_burst = self.args.workload.has_burst();
            let got = if has_burst { offer.busiest_share } else { offer.share_of_ceiling() };
            if (got - share).abs() < best.0 {
                best = ((got - share).abs(), rate);
            }
            rate *= share / got;
        }
        best.1
    }
}

/// Divides requests as a gateway would, by a hash of the tenant and of what follows the system
/// prompt. Returns each cell's requests, and each request's cell.
fn deal(requests: impl Iterator<Item = Request>, cells: usize) -> (Vec<Vec<Request>>, Vec<usize>) {
    let (mut dealt, mut order) = (vec![Vec::new(); cells], Vec::new());
    for request in requests {
        let opening = request.segments.iter().take(2).map(|segment| segment.id);
        let cell = (opening.fold(tenant_number(&request.tenant), mix) % cells as u64) as usize;
        dealt[cell].push(request);
        order.push(cell);
    }
    (dealt, order)
}

fn print_line(summary: &Summary, attempt_errors: u64) {
    let Summary { offer, extra_wait, cold_extra_wait, .. } = summary;
    let tokens = summary.tokens.unwrap_or_default();
    println!(
        "{} {:.0}/s, {:.1}% of ceiling, peak {:.0}% | first token p50 {:.3} | late {:.1}% extra p90 {:.2} p99 {:.2} \
         cold {:.2} | left {:.2}% answered {:.0}/s refused {} (others {}) setbacks {attempt_errors} | peer {:.0} store {:.0} computed x{:.3}",
        if summary.sustained { "held  " } else { "missed" },
        offer.rate,
        100.0 * summary.share_of_ceiling,
        100.0 * offer.busiest_share,
        summary.first_token.p50,
        100.0 * summary.late_share,
        extra_wait.p90,
        extra_wait.p99,
        cold_extra_wait.p90,
        100.0 * (1.0 - summary.computed_within_run),
        summary.answered as f64 / offer.seconds,
        summary.refused,
        summary.bystanders.as_ref().map_or(0, |others| others.refused),
        tokens.peer,
        tokens.store,
        tokens.computed_per_never_seen,
    );
}
