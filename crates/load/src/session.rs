//! One run of the client, in order: a first request, the warm-up, the timed steps, the check.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, bail, ensure};
use quillpath_core::Tenant;
use quillpath_prompt::Tokenizer;
use tokio::runtime::Handle;

use crate::admin::Workers;
use crate::args::{Args, Format, Profile, Shard};
use crate::client::{Accounts, Client};
use crate::crew::Crew;
use crate::measure::{Outcome, Quantiles, Search, Summary};
use crate::report::{FastTiers, Run, Setup, step_line};
use crate::sender::{Interrupted, Sender};
use crate::spelling::Spelling;
use crate::start_times::{self, Start};
use crate::target::Target;
use crate::traffic::{Traffic, Turn};
use crate::{Request, Segment, engines};

/// Lets the workers' last events reach the routers before a timed step.
const SETTLE: Duration = Duration::from_secs(1);
const LATEST_START: Duration = Duration::from_secs(10);
/// Workers evict runs of blocks, so a full tier is a little under its capacity.
const FULL_SHARE: f64 = 0.97;
const MOST_TOP_UPS_IN_VAIN: u32 = 10;
/// A step's requests and answers are held in memory.
const MOST_REQUESTS: f64 = 50e6;

struct Session<'a> {
    args: &'a Args,
    target: Target,
    traffic: Traffic,
    sender: Sender<'a>,
    workers: Workers,
    /// How real engines' caches were left when they were measured.
    engine_tiers: Option<FastTiers>,
    run: Run,
    /// The index of the next filler that no generator has sent.
    next_filler: u64,
    /// Those of the last step.
    unanswered: Vec<Request>,
}

/// Sends the traffic that `args` describe and checks its answers. Blocks, and so must be called
/// outside `runtime`'s own threads.
pub fn drive(args: &Args, runtime: Handle, interrupted: &AtomicBool) -> anyhow::Result<Run> {
    let mut session = Session::new(args, runtime, interrupted)?;
    let rates = session.rates()?;
    if !session.target.has_engines {
        session.greet()?;
    }
    let sent = if args.search {
        session.search(rates[0])
    } else if let Some(times) = &args.start_times {
        session.run_steps_at(times, &rates)
    } else {
        session.run_steps(&rates)
    };
    match sent {
        Err(error) if error.is::<Interrupted>() && !session.run.steps.is_empty() => {
            // Another signal ends the check.
            interrupted.store(false, Relaxed);
            session.run.was_interrupted = true;
        }
        sent => sent?,
    }
    session.finish()
}

fn sender<'a>(
    args: &Args,
    target: &Target,
    runtime: Handle,
    interrupted: &'a AtomicBool,
) -> anyhow::Result<Sender<'a>> {
    let spelling = match args.format {
        Format::Ids => Spelling::token_ids(),
        Format::Chat => Spelling::chat(&Tokenizer::load(target.tokenizer.as_deref())?)
            .context("cannot write chat text for this tokeniser; use --format ids")?,
    };
    let accounts = Accounts::new(target.tenants.as_deref(), args.target.one_tenant)?;
    let client = Arc::new(Client::new(target, args, spelling, accounts)?);
    Ok(Sender {
        runtime,
        crew: Crew::new(args.http2.map(usize::from)),
        client,
        interrupted,
        claims: Vec::new(),
        failures: [].into(),
    })
}

impl<'a> Session<'a> {
    fn new(args: &'a Args, runtime: Handle, interrupted: &'a AtomicBool) -> anyhow::Result<Self> {
        let mut target = Target::new(args.target.clone())?;
        let (stream, mut engine_tiers) = (!args.no_stream, None);
        if target.has_engines {
            let accounts = Accounts::new(target.tenants.as_deref(), args.target.one_tenant)?;
            runtime.block_on(engines::read_model(&mut target, args, &accounts))?;
            let mut sender = sender(args, &target, runtime.clone(), interrupted)?;
            engine_tiers = Some(engines::measure(&mut target, args, &mut sender)?);
        }
        let sender = sender(args, &target, runtime, interrupted)?;
        let seed = args.seed.unwrap_or_else(|| fastrand::u64(..1_000_000_000));
        let traffic = Traffic::new(args, seed, target.fleet, target.window, sender.client.clone())?;
        let trace_name = args.trace.as_ref().and_then(|path| path.file_name());
        let setup = Setup {
            traffic: match trace_name {
                Some(name) => name.display().to_string(),
                None if args.sessions.is_empty() => args.workload.to_string(),
                None => "agent sessions".into(),
            } + &args
                .notice
                .map_or(String::new(), |lead| format!(" with {lead} s of notice")),
            seed: if args.trace.is_some() { args.seed } else { Some(seed) },
            profile: target.profile,
            fleet: target.fleet,
            format: args.format,
            stream,
            http2: args.http2,
            affinity: args.affinity,
            decode_pace: target.decode_pace,
            retries: args.retry,
            real_engines: target.has_engines.then_some(traffic.fit),
        };
        Ok(Self {
            args,
            workers: Workers::new(&target)?,
            target,
            next_filler: traffic.fillers(),
            traffic,
            sender,
            engine_tiers,
            unanswered: Vec::new(),
            run: Run::new(setup, args.shard.unwrap_or(Shard::WHOLE)),
        })
    }

    fn rates(&self) -> anyhow::Result<Vec<f64>> {
        let args = self.args;
        let rates = if !args.sessions.is_empty() {
            args.sessions.iter().map(|&each| each.into()).collect()
        } else if args.rate.is_empty() {
            vec![self.traffic.default_rate()]
        } else {
            args.rate.clone()
        };
        ensure!(!args.search || rates.len() == 1, "--search starts from one --rate or --sessions");
        ensure!(
            args.start_at.is_none() || rates.len() == 1 || args.only_step.is_some(),
            "--start-at times one step; give one --rate, or choose one with --only-step"
        );
        let steps = rates.len();
        ensure!(args.only_step <= Some(steps), "--only-step must be 0 to {steps}, one a --rate");
        ensure!(
            args.duration.len() <= 1 || args.duration.len() == steps && !self.traffic.is_trace(),
            "give one --duration, or with a workload one for each --rate"
        );
        for (rate, duration) in self.plan(&rates) {
            let requests = rate * duration.as_secs_f64();
            ensure!(requests <= MOST_REQUESTS, "--rate times --duration is over {MOST_REQUESTS}");
        }
        Ok(rates)
    }

    /// Each step's rate and length.
    fn plan(&self, rates: &[f64]) -> Vec<(f64, Duration)> {
        let step = |(index, &rate)| match self.args.duration.get(index).filter(|_| index > 0) {
            Some(&seconds) => (rate, Duration::from_secs_f64(seconds)),
            None => (rate, self.traffic.duration(rate)),
        };
        rates.iter().enumerate().map(step).collect()
    }

    /// Finds a wrong address, key or profile at once, with a prompt too short to be cached.
    fn greet(&mut self) -> anyhow::Result<()> {
        let mut request = Request {
            at: Duration::ZERO,
            tenant: Tenant::new("greeter"),
            segments: vec![Segment { id: 0, tokens: 4 }],
            output_tokens: 2,
            zone: None,
        };
        self.sender.client.spelling.frame(&mut request);
        self.sender.closed_loop("a first request", vec![request], 1)?;
        ensure!(
            self.sender.check(&self.target.model)?.1.is_empty(),
            "the answer to a first request is wrong; do --profile, --tenants, --one-tenant and \
             --tokenizer match the cluster? Real engines need --real-engines"
        );
        Ok(())
    }

    fn run_steps(&mut self, rates: &[f64]) -> anyhow::Result<()> {
        let only = self.args.only_step;
        for (step, (rate, duration)) in (1..).zip(self.plan(rates)) {
            if step == 1 || self.traffic.is_trace() {
                let is_due = only.is_none_or(|only| only == if step == 1 { 0 } else { step });
                self.warm_up(rate, is_due)?;
            }
            match only {
                Some(only) if step > only => break,
                Some(only) if step < only => drop(self.traffic.step(rate, duration)),
                _ => drop(self.step(rate, duration, step < rates.len())?),
            }
        }
        Ok(())
    }

    /// A large fleet's steps take minutes to make, so another thread makes them all from the start.
    fn run_steps_at(&mut self, times: &Path, rates: &[f64]) -> anyhow::Result<()> {
        let (mut traffic, plan) = (self.traffic.clone(), self.plan(rates));
        let (times, (made, steps)) = (start_times::read(times), mpsc::channel());
        thread::spawn(move || {
            traffic.warm_up(plan[0].0);
            plan.into_iter().zip(1..).try_for_each(|((rate, duration), number)| {
                let requests = traffic.step(rate, duration);
                eprintln!("step {number} is ready");
                made.send((rate, duration, requests))
            })
        });
        let mut number = 1;
        while number <= rates.len() {
            eprintln!("waiting for the time of step {number}");
            match self.sender.next(&times)?? {
                Start::At(time) => {
                    // Other generators may have gone on warming up after this one had looked.
                    if self.run.steps.is_empty() {
                        self.run.fast_tiers = self.fast_tiers();
                    }
                    let (rate, duration, requests) = self.sender.next(&steps)?;
                    self.send_step((rate, duration), requests, Some(time))?;
                    number += 1;
                }
                Start::Sent => {
                    self.sender.next(&steps)?;
                    number += 1;
                }
                Start::Warm if number == 1 => self.warm_up(rates[0], true)?,
                Start::Warm => self.catch_up()?,
                Start::Never => break,
            }
        }
        Ok(())
    }

    fn search(&mut self, first: f64) -> anyhow::Result<()> {
        self.warm_up(first, true)?;
        let is_given = !self.args.rate.is_empty() || !self.args.sessions.is_empty();
        let mut search = Some(match self.args.ramp_from {
            _ if is_given => Search::near(first),
            Some(rate) => Search::climbing(rate, self.traffic.expected_ceiling()),
            None => {
                let ceiling = self.traffic.expected_ceiling();
                ensure!(
                    ceiling.is_finite(),
                    "a step has no never-seen tokens, so there is no ceiling to search below; \
                     give --ramp-from or a longer --duration"
                );
                Search::below(ceiling)
            }
        });
        while let Some(going) = search {
            let trial = going.trial();
            let share = if trial.is_whole { 1.0 } else { self.args.workload.short_step_share() };
            let duration = self.traffic.duration(trial.rate).mul_f64(share);
            let summary = self.step(trial.rate, duration, true)?;
            search = going.after(summary.is_promising());
            if let Some(next) = search.as_ref().filter(|_| self.traffic.is_trace()) {
                self.warm_up(next.trial().rate, true)?;
            }
        }
        Ok(())
    }

    /// Unless it `is_due`, an earlier run has sent it.
    fn warm_up(&mut self, rate: f64, is_due: bool) -> anyhow::Result<()> {
        let requests = self.traffic.warm_up(rate);
        if self.traffic.is_trace() && requests.is_empty() {
            self.run.fast_tiers = FastTiers::ColdStart;
            return Ok(());
        }
        if is_due {
            let began = Instant::now();
            self.in_haste(|session, is_hastened| match is_hastened && session.fills() {
                true => session.evenly(|session| session.send_warm_up(requests)),
                false => session.send_warm_up(requests),
            })?;
            eprintln!("warmed up in {:.1?}", began.elapsed());
        }
        self.run.fast_tiers = self.fast_tiers();
        Ok(())
    }

    /// Does untimed work with the workers sped up, where they allow it, and tells it whether they did.
    fn in_haste(
        &mut self,
        work: impl FnOnce(&mut Self, bool) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let (speed, haste) = (self.target.fleet.speed, self.args.warm_up_speed);
        // The full profile's compute is bound by the CPU, whatever its pace.
        let can_hasten = self.leads() && self.target.profile == Profile::Light;
        let hastened = match can_hasten {
            true => self.sender.runtime.block_on(self.workers.set_speed(speed * haste)),
            false => Vec::new(),
        };
        let done = work(self, !hastened.is_empty());
        self.sender.runtime.block_on(self.workers.restore(&hastened, speed))?;
        done
    }

    /// Has the workers that are full wait for the others meanwhile.
    fn evenly(&mut self, work: impl FnOnce(&mut Self) -> anyhow::Result<()>) -> anyhow::Result<()> {
        let (workers, runtime) = (self.workers.clone(), self.sender.runtime.clone());
        let (full, speed) = (self.full_blocks(), self.target.fleet.speed);
        let (speeds, is_over) = ([speed, speed * self.args.warm_up_speed], AtomicBool::new(false));
        thread::scope(|scope| {
            scope.spawn(|| runtime.block_on(workers.fill_evenly(full, speeds, &is_over)));
            let done = work(self);
            is_over.store(true, Relaxed);
            done
        })
    }

    fn fills(&self) -> bool {
        !self.args.no_fill
            && self.traffic.fillers() > 0
            && self.engine_tiers != Some(FastTiers::Full)
    }

    fn send_warm_up(&mut self, requests: Vec<Request>) -> anyhow::Result<()> {
        if self.fills() {
            let fillers = self.traffic.fill(self.run.shard.select(0..self.traffic.fillers()));
            self.sender.closed_loop("filling", fillers, self.at_once())?;
            // Every generator waits here, since later fillers would evict its sessions.
            self.top_up()?;
        }
        self.sender.closed_loop("warming up", requests, self.at_once())?;
        self.top_up()
    }

    /// Routers spread fillers unevenly, so some workers may need more. It ends when none does, or
    /// when those that do have long got none.
    fn top_up(&mut self) -> anyhow::Result<()> {
        if self.args.no_fill || self.traffic.is_trace() {
            return Ok(());
        }
        let (mut unfilled, full) = (self.workers.clone(), self.full_blocks());
        let (mut least, mut in_vain) = (f64::INFINITY, 0);
        while let Some(lacking) = self.sender.runtime.block_on(unfilled.forget_full(full)) {
            in_vain = if lacking < least { 0 } else { in_vain + 1 };
            least = least.min(lacking);
            if in_vain == MOST_TOP_UPS_IN_VAIN {
                break;
            }
            // Routers pass over a worker that seems slow until the others are busy.
            let (first, at_once) = (self.next_filler, self.at_once() * (1 + in_vain as usize));
            self.next_filler += at_once as u64 * 2 * u64::from(self.run.shard.count);
            let fillers = self.traffic.fill(self.run.shard.select(first..self.next_filler));
            self.sender.closed_loop("topping up", fillers, at_once)?;
        }
        Ok(())
    }

    fn step(&mut self, rate: f64, duration: Duration, has_next: bool) -> anyhow::Result<Summary> {
        let requests = self.traffic.step(rate, duration);
        let summary = self.send_step((rate, duration), requests, self.args.start_at)?;
        if has_next {
            self.catch_up()?;
        }
        Ok(summary)
    }

    fn send_step(
        &mut self,
        (rate, duration): (f64, Duration),
        requests: Vec<Turn>,
        start_at: Option<u32>,
    ) -> anyhow::Result<Summary> {
        let start = match start_at {
            Some(time) => {
                let time = SystemTime::UNIX_EPOCH + Duration::from_secs(time.into());
                match time.duration_since(SystemTime::now()) {
                    Ok(wait) => Instant::now() + wait,
                    // A stall of one host must not end a fleet's run. It counts as waiting.
                    Err(late) if late.duration() < LATEST_START => Instant::now() - late.duration(),
                    Err(late) => {
                        bail!("the start time passed {:.0?} before all was ready", late.duration())
                    }
                }
            }
            None => Instant::now() + SETTLE,
        };
        let number = self.run.steps.len() as u32;
        let (mut step, unanswered) = self.sender.open_loop(number, requests, start, duration)?;
        (step.base_rate, step.start_at) = (rate, start_at);
        step.sessions = (!self.args.sessions.is_empty()).then_some(rate.round() as u32);
        let summary = step.summary(&self.target.fleet);
        if self.args.shard.is_none() {
            let sessions =
                step.sessions.map_or(String::new(), |each| format!("{each:>4} sessions a worker,"));
            eprintln!("{sessions}{}", step_line(&summary));
        } else {
            let Summary { answered, refused, failed, extra_wait, late_share, .. } = summary;
            let lateness = Quantiles::of(step.lateness.iter().map(|&seconds| seconds.into()));
            let figures = serde_json::json!({
                "answered": answered, "refused": refused, "failed": failed,
                "passed_on": step.passed_on, "extra_wait": extra_wait, "late_share": late_share,
                "lateness": lateness, "origins": step.origins, "ages": step.ages,
            });
            eprintln!("step {}: {figures}", number + 1);
        }
        self.run.steps.push(step);
        self.sender.carry_on()?;
        self.unanswered = unanswered;
        Ok(summary)
    }

    /// Unanswered requests' tokens count as seen, so the next step must not be left to compute them.
    fn catch_up(&mut self) -> anyhow::Result<()> {
        if self.traffic.is_trace() || self.unanswered.is_empty() {
            return Ok(());
        }
        let again = self.unanswered.drain(..).map(|it| Request { output_tokens: 1, ..it });
        let (again, at_once) = (again.collect(), self.at_once());
        self.in_haste(|session, _| session.sender.closed_loop("catching up", again, at_once))
    }

    fn finish(mut self) -> anyhow::Result<Run> {
        if self.target.has_engines {
            self.sender.claims.clear();
        }
        let (checked, wrong) = self.sender.check(&self.target.model)?;
        for (step, index) in wrong.iter().filter_map(|claim| claim.record) {
            self.run.steps[step as usize].records[index as usize].outcome = Outcome::Wrong;
        }
        self.run.checked = checked as u64;
        self.run.wrong = wrong.len() as u64;
        self.run.failures = self.sender.failures;
        Ok(self.run)
    }

    /// Whether this is the generator that acts for all of them.
    fn leads(&self) -> bool {
        self.run.shard.index == 0
    }

    fn at_once(&self) -> usize {
        (2 * self.target.fleet.workers).div_ceil(self.run.shard.count) as usize
    }

    fn full_blocks(&self) -> f64 {
        FULL_SHARE * f64::from(self.target.fleet.blocks_per_worker)
    }

    fn fast_tiers(&self) -> FastTiers {
        if !self.leads() || self.target.has_engines {
            return self.engine_tiers.unwrap_or(FastTiers::Unverified);
        }
        match self.sender.runtime.block_on(self.workers.fewest_blocks()) {
            Some(blocks) if blocks >= self.full_blocks() => FastTiers::Full,
            None if !self.args.no_fill => FastTiers::Unverified,
            _ => FastTiers::NotFull,
        }
    }
}
