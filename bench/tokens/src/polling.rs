//! Looks at sockets without ever waiting on one, so that a router never pays for a waking here.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::time::Duration;

use rustix::buffer::spare_capacity;
use rustix::event::Timespec;
use rustix::event::epoll::{self, Event, EventData, EventFlags};

pub struct Poller(OwnedFd, Vec<Event>);

impl Poller {
    pub fn new() -> io::Result<Self> {
        Ok(Self(epoll::create(epoll::CreateFlags::empty())?, Vec::with_capacity(512)))
    }

    pub fn watch(&self, socket: impl AsFd, key: usize, flags: EventFlags) -> io::Result<()> {
        Ok(epoll::add(&self.0, socket, EventData::new_u64(key as u64), flags)?)
    }

    /// The keys of those that are ready.
    pub fn ready(&mut self) -> io::Result<Vec<usize>> {
        epoll::wait(&self.0, spare_capacity(&mut self.1), Some(&Timespec::default()))?;
        if self.1.is_empty() {
            std::thread::sleep(Duration::from_micros(100));
        }
        Ok(self.1.drain(..).map(|event| { event.data }.u64() as usize).collect())
    }
}
