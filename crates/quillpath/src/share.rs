//! `quillpath share`: divides a model's sessions among the versions of its weights.

use quillpath_load::printable;
use quillpath_router::admin::{Share, Shared};

use crate::client::RouterArgs;
use crate::names::{ask, check};
use crate::output::say;

pub const EXAMPLES: &str = "\
Examples:
  quillpath share v2=10 --dir cluster
  quillpath share v1=0 v2=100 --model coder --admin router:8001

A version is what its bridges give as --weights-version. Raising a share moves only the sessions that
it adds. Every router follows, and the shares outlast restarts.";

#[derive(clap::Args)]
pub struct Args {
    /// A percentage from 0 to 100, or "unset" to go by the bridges' --session-percent again
    /// [default: only print the shares]
    #[arg(value_name = "VERSION=PERCENT", value_parser = share)]
    shares: Vec<(String, Option<u8>)>,

    /// The model [default: the only one]
    #[arg(long, value_name = "NAME")]
    model: Option<String>,

    #[command(flatten)]
    routers: RouterArgs,
}

fn share(text: &str) -> Result<(String, Option<u8>), &'static str> {
    const EXPECTED: &str = "expected VERSION=PERCENT, with a whole number up to 100 or \"unset\"";
    let (version, percent) = text.rsplit_once('=').ok_or(EXPECTED)?;
    let number =
        || percent.trim_end_matches('%').parse().ok().filter(|it| *it <= 100).ok_or(EXPECTED);
    Ok((version.into(), (percent != "unset").then(number).transpose()?))
}

pub async fn run(Args { shares, model, routers }: Args) -> anyhow::Result<()> {
    let share = Share { model, percents: shares.into_iter().collect() };
    let Shared { model, percents, receipt } = ask(&routers, "/shares", &share).await?;
    say!("The sessions of {model:?}:");
    for (version, percent) in &percents {
        let share = percent.map_or("the rest".into(), |percent| format!("{percent}%"));
        say!("  {}: {share}", printable(version));
    }
    if percents.is_empty() {
        say!("  no bridge has a --weights-version");
    }
    if share.percents.is_empty() { Ok(()) } else { check(&receipt) }
}
