//! The work that a worker does on bytes: computing, sealing, checking and reading blocks.

use bytes::Bytes;
pub use quillpath_core::DIGEST_BYTES;

use super::seal::Sealer;
use quillpath_core::model::{Link, ModelSpec, Reader, Seed};
use quillpath_core::wire::SecretId;
use quillpath_core::{BLOCK_TOKENS, BlockKey, Namespace};

/// PBKDF2 rounds that take about 6 ms. The worker attends to nothing else during a slice.
const ROUNDS_PER_SLICE: usize = 64_000;

/// The stand-in model, or the simulator's free imitation of it.
pub trait Kernel {
    /// The size of a block's record.
    fn record_bytes(&self) -> usize;

    /// The most blocks to compute in one go.
    fn slice_blocks(&self) -> usize;

    fn root(&self, namespace: &Namespace) -> BlockKey;

    /// The keys of the whole blocks of `tokens`, which follow `parent`.
    fn chain(&self, parent: BlockKey, tokens: &[u32]) -> impl Iterator<Item = BlockKey>;

    /// How many of the leading records are those of `keys`, which follow `parent`.
    fn count_genuine(&self, parent: BlockKey, keys: &[BlockKey], records: &[u8]) -> usize;

    /// The records of `keys`. `previous` is the checked record of `parent`, unless that is the root.
    fn compute(&self, after: After<'_>, keys: &[BlockKey], tokens: &[u32]) -> Vec<u8>;

    /// Reads a prompt's checked records, and then the short block made of `rest`.
    fn read(&self, namespace: &Namespace, runs: &[&[u8]], rest: &[u32]) -> Seed;
}

/// The point in a prompt from which computing goes on.
#[derive(Clone, Copy)]
pub struct After<'a> {
    pub namespace: &'a Namespace,
    pub parent: BlockKey,
    pub previous: Option<&'a [u8]>,
}

/// Records that passed their check, or were just computed. The cache takes nothing else.
pub struct Verified {
    start: usize,
    keys: Vec<BlockKey>,
    records: Bytes,
}

impl Verified {
    /// Keeps the leading records that are those of `keys`, the first of which is at `start`.
    pub fn check(
        kernel: &impl Kernel,
        start: usize,
        parent: BlockKey,
        keys: &[BlockKey],
        records: &Bytes,
    ) -> Self {
        let genuine = kernel.count_genuine(parent, keys, records);
        let records = records.slice(..genuine * kernel.record_bytes());
        Self { start, keys: keys[..genuine].to_vec(), records }
    }

    pub fn compute(
        kernel: &impl Kernel,
        start: usize,
        after: After<'_>,
        keys: &[BlockKey],
        tokens: &[u32],
    ) -> Self {
        Self { start, keys: keys.to_vec(), records: kernel.compute(after, keys, tokens).into() }
    }

    pub fn range(&self) -> std::ops::Range<usize> {
        self.start..self.start + self.keys.len()
    }

    /// There must be one.
    pub(super) fn last_record(&self) -> &[u8] {
        &self.records[self.records.len() - self.records.len() / self.keys.len()..]
    }

    /// The keys and records from `position` on, if that is among these blocks.
    pub(super) fn starting_at(&self, position: usize) -> Option<(&[BlockKey], &[u8])> {
        let skip = position.checked_sub(self.start).filter(|&skip| skip < self.keys.len())?;
        let record_bytes = self.records.len() / self.keys.len();
        Some((&self.keys[skip..], &self.records[skip * record_bytes..]))
    }
}

pub struct StandIn {
    model: ModelSpec,
    sealer: Sealer,
    /// For a secret whose digests are still accepted, and no longer made.
    former: Option<Sealer>,
}

impl StandIn {
    pub fn new(model: ModelSpec, block_secret: &[u8]) -> Self {
        Self { model, sealer: Sealer::new(block_secret), former: None }
    }

    pub fn also_accepting(self, block_secret: &[u8]) -> Self {
        Self { former: Some(Sealer::new(block_secret)), ..self }
    }

    pub fn secret_id(&self) -> SecretId {
        self.sealer.id
    }

    fn block<'a>(&self, record: &'a [u8]) -> &'a [u8] {
        &record[..self.model.block_bytes as usize]
    }

    fn link(&self, namespace: &Namespace, previous: Option<&[u8]>) -> Link {
        previous.map_or_else(|| self.model.first_link(namespace), |r| Link::after(self.block(r)))
    }
}

impl Kernel for StandIn {
    fn record_bytes(&self) -> usize {
        self.model.block_bytes as usize + DIGEST_BYTES
    }

    fn slice_blocks(&self) -> usize {
        (ROUNDS_PER_SLICE / (self.model.work_per_token as usize * BLOCK_TOKENS)).max(1)
    }

    fn root(&self, namespace: &Namespace) -> BlockKey {
        namespace.root(&self.model)
    }

    fn chain(&self, parent: BlockKey, tokens: &[u32]) -> impl Iterator<Item = BlockKey> {
        parent.chain(tokens)
    }

    fn count_genuine(&self, parent: BlockKey, keys: &[BlockKey], records: &[u8]) -> usize {
        let size = self.record_bytes();
        let sure = self.sealer.count_in_bulk(parent, keys, records, size);
        let mut parent = keys[..sure].last().copied().unwrap_or(parent);
        let is_genuine = |&(&key, record): &(&BlockKey, &[u8])| {
            let (block, found) = record.split_at(self.model.block_bytes as usize);
            let parent = std::mem::replace(&mut parent, key);
            let is_by = |sealer: &Sealer| sealer.digest(parent, key, block) == found;
            is_by(&self.sealer) || self.former.as_ref().is_some_and(is_by)
        };
        sure + keys.iter().zip(records.chunks_exact(size)).skip(sure).take_while(is_genuine).count()
    }

    fn compute(&self, after: After<'_>, keys: &[BlockKey], tokens: &[u32]) -> Vec<u8> {
        let mut records = Vec::with_capacity(keys.len() * self.record_bytes());
        let mut link = self.link(after.namespace, after.previous);
        let mut parent = after.parent;
        for (&key, tokens) in keys.iter().zip(tokens.chunks_exact(BLOCK_TOKENS)) {
            let start = records.len();
            link = self.model.block(link, tokens, &mut records);
            let digest = self.sealer.digest(parent, key, &records[start..]);
            records.extend_from_slice(&digest);
            parent = key;
        }
        records
    }

    fn read(&self, namespace: &Namespace, runs: &[&[u8]], rest: &[u32]) -> Seed {
        let mut reader = Reader::default();
        let mut last = None;
        for record in runs.iter().flat_map(|run| run.chunks_exact(self.record_bytes())) {
            reader.read(self.block(record));
            last = Some(record);
        }
        if !rest.is_empty() {
            let mut block = Vec::new();
            self.model.block(self.link(namespace, last), rest, &mut block);
            reader.read(&block);
        }
        reader.seed()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_former_secrets_records_are_accepted_and_no_longer_made() {
        let with = |secret: &[u8]| StandIn::new(ModelSpec::light("m"), secret);
        let kernels = [with(b"former"), with(b"clean"), with(b"clean").also_accepting(b"former")];
        let (namespace, tokens) = (&Namespace::new("acme", ""), [7; BLOCK_TOKENS]);
        let parent = kernels[0].root(namespace);
        let (after, keys) = (After { namespace, parent, previous: None }, [parent.child(&tokens)]);
        let accepted = kernels.each_ref().map(|maker| {
            let records = maker.compute(after, &keys, &tokens);
            kernels.each_ref().map(|checker| checker.count_genuine(parent, &keys, &records))
        });
        assert_eq!(accepted, [[1, 0, 1], [0, 1, 1], [0, 1, 1]]);
        let [former, clean, both] = kernels.map(|kernel| kernel.secret_id());
        assert!(former != clean && clean == both);
    }

    #[test]
    fn checking_stops_at_any_damaged_byte_or_wrong_key_in_a_long_run() {
        for block_bytes in [32, 64, 96, 256] {
            let kernel = StandIn::new(ModelSpec::new("m", 1, block_bytes), b"secret");
            let (namespace, tokens) = (&Namespace::new("acme", ""), Vec::from_iter(0..16 * 42));
            let parent = kernel.root(namespace);
            let mut keys: Vec<_> = parent.chain(&tokens).collect();
            let mut records =
                kernel.compute(After { namespace, parent, previous: None }, &keys, &tokens);
            let size = kernel.record_bytes();
            for count in 0..=keys.len() {
                assert_eq!(kernel.count_genuine(parent, &keys[..count], &records), count);
                assert_eq!(kernel.count_genuine(parent, &keys, &records[..count * size]), count);
            }
            assert_eq!(kernel.count_genuine(keys[0], &keys, &records), 0);
            for at in 0..records.len() {
                records[at] ^= 1;
                assert_eq!(kernel.count_genuine(parent, &keys, &records), at / size);
                records[at] ^= 1;
            }
            for at in (0..keys.len()).rev() {
                keys[at].0[at % 16] ^= 1;
                assert_eq!(kernel.count_genuine(parent, &keys, &records), at);
            }
        }
    }
}
