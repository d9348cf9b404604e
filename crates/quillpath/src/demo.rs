//! `quillpath demo`: a small cluster, some checked traffic, and what routing saved.

use std::io::IsTerminal;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::Parser;
use quillpath_load::measure::Ledger;
use quillpath_load::workload::{Kind, Workload};
use quillpath_load::{Fleet, Report, Request};
use quillpath_node::shutdown;

use crate::output::say;
use crate::up::{self, Cluster};

/// Small enough for two cores, with more repositories than any one worker can hold.
const FLEET: Fleet = Fleet { workers: 8, blocks_per_worker: 50_000, speed: 1.0 };
const RATE: f64 = 120.0;
const DURATION: Duration = Duration::from_secs(25);
const SEED: u64 = 1;

pub async fn run() -> anyhow::Result<()> {
    let mut stop = std::pin::pin!(shutdown::requested());
    let folder = tempfile::Builder::new().prefix("quillpath-demo-").tempdir()?;
    let dir = folder.path().to_str().context("the temporary folder's name is not UTF-8")?;
    let Fleet { workers, blocks_per_worker, .. } = FLEET;

    say!("Starting 2 routers, {workers} stand-in workers and a store...");
    let flags = format!(
        "up --port 0 --routers 2 --stores 1 --workers {workers} --profile light \
         --blocks-per-worker {blocks_per_worker} --test-hooks --dir"
    );
    let args = up::Args::try_parse_from(flags.split(' ').chain([dir]))?;
    let cluster = tokio::select! {
        cluster = Cluster::start(&args) => cluster?,
        () = &mut stop => return Ok(()),
    };
    let router = &cluster.nodes()[0];
    say!("The live page is at {}\n", router.admin);

    say!("Filling the caches, then sending {RATE} editor requests a second for {DURATION:?}...");
    let flags =
        format!("load --seed {SEED} --rate {RATE} --duration {} --cluster", DURATION.as_secs());
    let args = quillpath_load::Args::try_parse_from(flags.split(' ').chain([dir]))?;
    let report = quillpath_load::report(args, shutdown::requested).await?;
    say!("\n{report}\n");
    ensure!(report.wrong == 0 && report.failures.is_empty(), "some requests went wrong");
    show_saving(&report)?;

    if std::io::stdin().is_terminal() && std::io::stdout().is_terminal() {
        let url = router.url.as_deref().context("a router has no URL")?;
        say!(
            r#"
The cluster is still serving. Send this twice, and compare x-quillpath-tokens:

  curl -i {url}/v1/chat/completions -H 'content-type: application/json' \
    -d '{{"model": "stand-in", "messages": [{{"role": "user", "content": "'"$(seq -s ' ' 3000)"'"}}]}}'

Live page:  {}
More load:  {} load --cluster {dir} --duration 10
Ctrl-C stops the cluster."#,
            router.admin,
            router.argv[0]
        );
        stop.await;
    }
    cluster.stop().await
}

fn show_saving(report: &Report) -> anyhow::Result<()> {
    let summary = &report.main_step().context("no step was run")?.summary;
    let routed = summary.tokens.context("no request was answered")?.computed;
    let random = computed_under_random_placement();
    say!("{:<40}{:>16}{:>16}", "", "tokens computed", "workers needed");
    for (label, tokens) in [
        ("Random placement (calculated, below)", random),
        ("Quillpath (measured)", routed),
        ("The least possible (never seen before)", summary.offer.mean_never_seen),
    ] {
        let workers = tokens * summary.offer.rate / FLEET.compute_pace();
        say!("{label:<40}{tokens:>16.0}{workers:>16.1}");
    }
    say!(
        "\nRouting saved {:.0}% of the compute for a request. The random figure deals the same \
         requests at random\nto the same workers, each with an LRU cache of its own, with no \
         copying and no store.",
        100.0 * (1.0 - routed / random)
    );
    Ok(())
}

/// Mean tokens a request. The seed gives the requests that the cluster was sent.
fn computed_under_random_placement() -> f64 {
    let mut workload = Workload::new(Kind::Steady, FLEET, SEED);
    let mut caches = vec![Ledger::new(&Fleet { workers: 1, ..FLEET }); FLEET.workers as usize];
    let mut rng = fastrand::Rng::with_seed(SEED);
    let mut place = |request: Request| {
        let demand = caches[rng.usize(..FLEET.workers as usize)].enter(&request);
        f64::from(demand.never_seen + demand.store_reads)
    };
    for request in workload.warm_up() {
        place(request);
    }
    let computed: Vec<f64> = workload.step(RATE, DURATION).map(place).collect();
    computed.iter().sum::<f64>() / computed.len() as f64
}
