//! Follows the file of `--config`, whose engines may change while a bridge runs.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Result, anyhow, bail};
use clap::CommandFactory;
use quillpath_bridge::Args;

use super::config::Config;
use super::{Cli, Command};

/// The keys that need no restart.
pub const LIVE: [&str; 3] = ["engines", "engine-events", "engine-replay"];
const INTERVAL: Duration = Duration::from_millis(250);

/// A command line, and the file that it was read with.
#[derive(Clone)]
pub struct Origin {
    pub argv: Vec<OsString>,
    pub config: Config,
}

impl Origin {
    /// Has `take` act on what the command line means after each edit. A thread reads the file, so a
    /// disk that hangs holds up nothing.
    pub fn follow(self, mut take: impl FnMut(Command) -> Result<()> + Send + 'static) {
        let path = self.config.path.clone();
        let mut judged = Some(self.config.text.clone());
        let mut last = judged.clone();
        let follow = move || {
            // A pipe can be read only once.
            let can_change = path.is_file();
            while can_change.then(|| thread::sleep(INTERVAL)).is_some() {
                let text = fs::read_to_string(&path).ok();
                // Only once it has stood still, since it may be half written.
                if std::mem::replace(&mut last, text.clone()) == text && text != judged {
                    judged = text;
                    match self.read_again(&mut take) {
                        Ok(()) => tracing::info!("read {} again", path.display()),
                        Err(error) => {
                            tracing::error!("keeping the last good {}: {error:#}", path.display());
                        }
                    }
                }
            }
        };
        thread::spawn(follow);
    }

    fn read_again(&self, take: impl FnOnce(Command) -> Result<()>) -> Result<()> {
        let cli = Cli::read(self.argv.clone()).map_err(|it| anyhow!(super::cause(&it)))?;
        let flags = |it: &Config| {
            let fixed = it.settings.iter().filter(|it| !LIVE.contains(&&*it.key));
            BTreeSet::from_iter(fixed.map(|it| (it.key.clone(), it.flags.clone())))
        };
        let (old, new) = (flags(&self.config), cli.origin.map(|it| flags(&it.config)));
        let new = new.unwrap_or_default();
        let changed = Vec::from_iter(old.symmetric_difference(&new));
        // A new engine would join under the version, model or owner that the file no longer has.
        if let Some((key, _)) = changed.iter().find(|(key, flags)| is_for_bridges(key, flags)) {
            bail!("the change to {key} needs a restart, and until then no engine can change");
        }
        take(cli.command)?;
        for key in BTreeSet::from_iter(changed.iter().map(|it| &it.0)) {
            tracing::warn!("the change to {key} needs a restart");
        }
        Ok(())
    }
}

/// Whether a setting reaches a bridge, other than those of its log.
fn is_for_bridges(key: &str, flags: &[String]) -> bool {
    let root = Cli::command();
    let bridge = root.find_subcommand("bridge").expect("it is a subcommand");
    let is_own = bridge.get_arguments().any(|it| it.get_long() == Some(key));
    key == "bridge-arg" || is_own && !flags.iter().any(|it| it.starts_with("--router-arg="))
}

/// A bridge's flags, with the engines that its file last had.
pub fn of_bridge(args: Args, origin: Option<Origin>) -> tokio::sync::watch::Receiver<Args> {
    let (latest, edits) = tokio::sync::watch::channel(args);
    if let Some(origin) = origin {
        origin.follow(move |command| {
            let Command::Bridge(edited) = command else { unreachable!("it is one command line") };
            let next = latest.borrow().with_engines_of(*edited)?;
            latest.send_replace(next);
            Ok(())
        });
    }
    edits
}
