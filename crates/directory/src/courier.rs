//! The thread that takes workers' loads to the [`Watcher`].
//!
//! The watcher shares locks with routing. If the thread that reads streams waited for those, a
//! stalled request would delay echoes and end every lease. Here it only makes loads skip.

use std::sync::{Arc, Weak};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::{Condvar, Mutex};
use quillpath_core::wire::Load;
use quillpath_core::wire::Slot;
use tokio::sync::oneshot;

use super::Watcher;
use super::pace::{Pace, give_way};

#[derive(Default)]
struct Bag {
    /// Only each worker's newest load matters.
    loads: HashMap<Slot, Load>,
    departures: Vec<(Slot, oneshot::Sender<()>)>,
}

impl Bag {
    fn is_empty(&self) -> bool {
        self.loads.is_empty() && self.departures.is_empty()
    }
}

#[derive(Default)]
pub struct Courier {
    bag: Mutex<Bag>,
    filled: Condvar,
}

impl Courier {
    /// The thread ends once the result is dropped.
    pub fn spawn(watcher: Arc<dyn Watcher>, pace: Arc<Pace>) -> std::io::Result<Arc<Self>> {
        let courier = Arc::<Self>::default();
        let weak = Arc::downgrade(&courier);
        std::thread::Builder::new()
            .name("loads".into())
            .spawn(move || run(&weak, &*watcher, &pace))?;
        Ok(courier)
    }

    pub fn load(&self, slot: Slot, load: Load) {
        let _superseded = self.bag.lock().loads.insert(slot, load);
        self.filled.notify_one();
    }

    /// Returns once the watcher has been told, after the worker's last load.
    pub async fn left(&self, slot: Slot) {
        let (told, telling) = oneshot::channel();
        self.bag.lock().departures.push((slot, told));
        self.filled.notify_one();
        let _ = telling.await;
    }
}

fn run(courier: &Weak<Courier>, watcher: &dyn Watcher, pace: &Pace) {
    let mut taken = Bag::default();
    while let Some(courier) = courier.upgrade() {
        pace.loads_nap();
        let mut bag = courier.bag.lock();
        courier.filled.wait_while_for(&mut bag, |bag| bag.is_empty(), Duration::from_secs(1));
        std::mem::swap(&mut *bag, &mut taken);
        drop(bag);
        for (slot, load) in taken.loads.drain() {
            watcher.load(slot, load);
            give_way();
        }
        for (slot, told) in taken.departures.drain(..) {
            watcher.left(slot);
            let _ = told.send(());
        }
    }
}
