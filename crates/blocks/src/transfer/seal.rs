//! The keyed digest that ends the record of an engine's block.
//!
//! SHA-256 would cost several times as much as moving the bytes. So each piece of a block is first
//! reduced by AES-GMAC, and the digest is an HMAC of the block's name and those tags. The tags are
//! never shown to anyone, so GMAC serves only as a universal hash and needs no fresh nonces.

pub use quillpath_core::DIGEST_BYTES;
use std::io;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::{constant_time, hmac};
use quillpath_core::BlockKey;
use quillpath_core::chain::Chain;

use quillpath_node::link::Bulk;

/// Small enough to stay in a core's cache between the socket and the hash. Stored digests depend on it.
const PIECE_BYTES: usize = 256 << 10;

pub struct Sealer {
    pieces: LessSafeKey,
    whole: hmac::Key,
    /// Tells secrets apart, and reveals nothing of them.
    pub id: u64,
}

impl Sealer {
    pub fn new(block_secret: &[u8]) -> Self {
        let secret = hmac::Key::new(hmac::HMAC_SHA256, block_secret);
        let derive = |purpose: &str| hmac::sign(&secret, purpose.as_bytes());
        let pieces = UnboundKey::new(&AES_256_GCM, derive("quillpath-engine-pieces-1").as_ref());
        Self {
            pieces: LessSafeKey::new(pieces.expect("HMAC-SHA-256 gives 32 bytes")),
            whole: hmac::Key::new(hmac::HMAC_SHA256, derive("quillpath-engine-digest-1").as_ref()),
            id: bytemuck::pod_read_unaligned(&derive("quillpath-engine-names-1").as_ref()[..8]),
        }
    }

    fn begin(&self, chain: &Chain, key: BlockKey) -> hmac::Context {
        let mut digest = hmac::Context::with_key(&self.whole);
        digest.update(&key.0);
        digest.update(&chain.scope());
        digest
    }

    fn add(&self, digest: &mut hmac::Context, piece: &[u8]) {
        let nonce = Nonce::assume_unique_for_key([0; 12]);
        let tag = self.pieces.seal_in_place_separate_tag(nonce, Aad::from(piece), &mut []);
        digest.update(tag.expect("a piece is within GCM's limits").as_ref());
    }

    /// Sends a block's record. Its digest goes only if `is_intact` holds once the bytes have gone.
    pub fn send(
        &self,
        link: &mut Bulk,
        (chain, key): (&Chain, BlockKey),
        block: &[u8],
        is_intact: impl FnOnce() -> bool,
    ) -> io::Result<()> {
        let mut digest = self.begin(chain, key);
        for piece in block.chunks(PIECE_BYTES) {
            self.add(&mut digest, piece);
            link.send_bytes(piece)?;
        }
        if !is_intact() {
            return Err(io::Error::other("the block changed while it was being sent"));
        }
        link.send_bytes(&digest.sign().as_ref()[..DIGEST_BYTES])
    }

    /// Sends a block's record with no copy. Its memory may hold another tenant's block once this has
    /// failed, so the digest goes only when the store has said that it has read the rest.
    pub fn lend(
        &self,
        link: &mut Bulk,
        (chain, key): (&Chain, BlockKey),
        block: &[u8],
    ) -> io::Result<()> {
        let mut digest = self.begin(chain, key);
        for piece in block.chunks(PIECE_BYTES) {
            link.lend_bytes(piece)?;
            self.add(&mut digest, piece);
        }
        link.receive_bytes(&mut [0])?;
        link.send_bytes(&digest.sign().as_ref()[..DIGEST_BYTES])
    }

    /// Receives a record into `block`, and returns whether it is the one that was asked for.
    pub fn receive(
        &self,
        link: &mut Bulk,
        (chain, key): (&Chain, BlockKey),
        block: &mut [u8],
    ) -> io::Result<bool> {
        let (mut digest, mut given) = (self.begin(chain, key), [0; DIGEST_BYTES]);
        for piece in block.chunks_mut(PIECE_BYTES) {
            link.receive_bytes(piece)?;
            self.add(&mut digest, piece);
        }
        link.receive_bytes(&mut given)?;
        let expected = digest.sign();
        Ok(constant_time::verify_slices_are_equal(&expected.as_ref()[..DIGEST_BYTES], &given)
            .is_ok())
    }
}
