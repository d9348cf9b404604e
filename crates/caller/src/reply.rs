//! A response's body, which can wait in the kernel until it is wanted.

use std::io;
use std::os::fd::AsRawFd;

use rustix::buffer::spare_capacity;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;

use crate::Client;
use crate::framing::Framing;
use crate::in_use::Listed;

/// A quiet socket still wakes its reader once it has so much.
const LOW_WATER_BYTES: usize = 32 << 10;
/// The least and the most room that is made for one read.
const READ_BYTES: [usize; 2] = [2 << 10, 1 << 20];

/// Dropping it before its end closes the connection, which stops the engine's work.
pub struct Reply {
    listed: Option<Listed>,
    /// Until the end has been read.
    socket: Option<TcpStream>,
    framing: Framing,
    /// What came with the head.
    early: Vec<u8>,
    /// It gets the connection back, if that can be used again.
    home: Option<Client>,
    is_quiet: bool,
}

#[expect(unsafe_code, reason = "SO_RCVLOWAT has no safe interface")]
fn set_low_water(socket: &TcpStream, bytes: i32) -> io::Result<()> {
    let (socket, value) = (socket.as_raw_fd(), (&raw const bytes).cast());
    // SAFETY: the kernel reads only the four bytes of the value.
    match unsafe { libc::setsockopt(socket, libc::SOL_SOCKET, libc::SO_RCVLOWAT, value, 4) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

impl Reply {
    pub(crate) fn new(
        socket: TcpStream,
        framing: Framing,
        mut early: Vec<u8>,
        home: Option<Client>,
    ) -> io::Result<Self> {
        let (listed, socket) = (Listed::new(&socket), Some(socket));
        let mut it = Self { listed, socket, framing, early: vec![], home, is_quiet: false };
        it.take(&mut early, 0)?;
        Ok(Self { early, ..it })
    }

    /// Adds to `bytes`, or returns false at the body's end. Nothing is lost if this is cancelled.
    pub async fn read(&mut self, bytes: &mut Vec<u8>) -> io::Result<bool> {
        if self.early.capacity() > 0 {
            bytes.extend(std::mem::take(&mut self.early));
            return Ok(true);
        }
        let (from, Some(socket)) = (bytes.len(), &mut self.socket) else { return Ok(false) };
        bytes.reserve(READ_BYTES[0] + self.framing.owed().min(READ_BYTES[1]));
        match socket.read_buf(bytes).await? {
            0 if self.framing == Framing::UntilClosed => Ok(false),
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            _ => self.take(bytes, from).map(|()| true),
        }
    }

    /// Whether only a close ends it, so that it would look whole even if it were cut.
    pub fn hides_cuts(&self) -> bool {
        self.framing == Framing::UntilClosed
    }

    /// Reads to its end or to an error, and keeps nothing.
    pub async fn discard(&mut self) {
        while let Ok(true) = self.read(&mut Vec::new()).await {}
    }

    fn take(&mut self, bytes: &mut Vec<u8>, from: usize) -> io::Result<()> {
        self.framing.strip(bytes, from)?;
        if self.framing.has_ended() {
            self.set_quiet(false)?;
            self.listed = None;
            let home = self.home.take().filter(|_| self.framing == Framing::Ended);
            home.zip(self.socket.take()).into_iter().for_each(|(home, socket)| home.keep(socket));
        }
        Ok(())
    }

    /// A quiet one wakes its reader only if it is closed or much has come.
    pub(crate) fn set_quiet(&mut self, is_quiet: bool) -> io::Result<()> {
        match &self.socket {
            Some(socket) if std::mem::replace(&mut self.is_quiet, is_quiet) != is_quiet => {
                set_low_water(socket, if is_quiet { LOW_WATER_BYTES as i32 } else { 1 })
            }
            _ => Ok(()),
        }
    }

    /// Adds what has come while it was quiet, of which the runtime has not been told.
    pub(crate) fn draw(&mut self, bytes: &mut Vec<u8>) -> io::Result<()> {
        let (enough, mut has_more) = (bytes.len() + LOW_WATER_BYTES, self.is_quiet);
        while let Some(socket) = self.socket.as_ref().filter(|_| has_more) {
            let from = bytes.len();
            bytes.reserve(READ_BYTES[0]);
            match rustix::net::recv(socket, spare_capacity(bytes), rustix::net::RecvFlags::empty())
            {
                Ok(_) | Err(rustix::io::Errno::AGAIN) => {}
                Err(error) => return Err(error.into()),
            }
            has_more = bytes.len() == bytes.capacity() && bytes.len() < enough;
            self.take(bytes, from)?;
        }
        Ok(())
    }
}
