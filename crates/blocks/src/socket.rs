//! Where an engine's plug-ins connect. Each data-parallel rank has a plug-in and a mover of its own.

use std::fs::{self, Permissions};
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use quillpath_node::secret::Secret;
use tokio::net::{UnixListener, UnixStream};

use super::Mover;
use super::transfer::{Ask, Loan, Source};

/// What is set up before the engine has loaded, so that a wrong flag shows at once.
#[derive(Clone)]
pub struct Socket {
    path: PathBuf,
    first: Arc<UnixListener>,
    pub(super) secret: Arc<Secret>,
    pub(super) ranks: Arc<Ranks>,
}

/// The movers of one engine. Peers reach them all at one address.
#[derive(Default)]
pub struct Ranks(Mutex<Vec<Weak<Mover>>>);

pub async fn listen(path: &Path) -> std::io::Result<UnixListener> {
    let is_socket = fs::metadata(path).is_ok_and(|it| it.file_type().is_socket());
    if is_socket && UnixStream::connect(path).await.is_err() {
        // An earlier bridge left it. If it cannot be removed, binding says so.
        _ = fs::remove_file(path);
    }
    UnixListener::bind(path)
}

async fn listen_privately(path: &Path) -> Result<Arc<UnixListener>> {
    let context = || format!("cannot listen at --engine-socket {}", path.display());
    let listener = listen(path).await.with_context(context)?;
    fs::set_permissions(path, Permissions::from_mode(0o600)).with_context(context)?;
    Ok(Arc::new(listener))
}

impl Socket {
    pub async fn bind(path: &Path, secret_file: &Path) -> Result<Self> {
        let secret = Arc::new(Secret::read("--block-secret-file", secret_file)?);
        let first = listen_privately(path).await?;
        Ok(Self { path: path.into(), first, secret, ranks: Arc::default() })
    }

    /// A later rank's path ends in its number.
    pub(super) async fn of_rank(&self, rank: u16) -> Result<Arc<UnixListener>> {
        match rank {
            0 => Ok(self.first.clone()),
            _ => listen_privately(&self.path.with_added_extension(rank.to_string())).await,
        }
    }
}

impl Ranks {
    pub fn add(&self, mover: &Arc<Mover>) {
        self.0.lock().push(Arc::downgrade(mover));
    }

    pub fn all(&self) -> Vec<Arc<Mover>> {
        self.0.lock().iter().filter_map(Weak::upgrade).collect()
    }
}

impl Source for Ranks {
    fn lend(&self, ask: &Ask) -> Option<Box<dyn Loan + '_>> {
        let mover = self.all().into_iter().find(|it| it.name == ask.node)?;
        Some(Box::new(mover.lend(ask)?))
    }
}
