//! The tree dates extents, and must answer as if it dated each block.

use std::collections::BTreeMap;

use fastrand::Rng;
use xxhash_rust::xxh3::xxh3_64;

use crate::mirror::served::Served;
use crate::mirror::tree::Tree;
use quillpath_core::ShortHash;

/// A block is named by the branches that lead to it.
fn hash(path: &[u8]) -> ShortHash {
    ShortHash(xxh3_64(path))
}

#[test]
fn a_block_has_the_date_of_the_latest_prompt_that_has_passed_through_it() {
    for seed in 0..100 {
        let (mut random, mut tree) = (Rng::with_seed(seed), Tree::default());
        let (mut clock, mut dates) = (Served::default(), BTreeMap::<Vec<u8>, _>::new());
        let mut stamps = Vec::from_iter((0..100).map(|_| clock.stamp()));
        // Requests end in another order than they came in.
        stamps.chunks_mut(10).for_each(|it| random.shuffle(it));
        for stamp in stamps {
            let path = Vec::from_iter((0..random.u8(1..9)).map(|_| random.u8(..4) / 3));
            let blocks = (1..=path.len()).map(|end| &path[..end]);
            match random.u8(..8) {
                0 => {
                    for block in blocks {
                        let parent = (block.len() > 1).then(|| hash(&block[..block.len() - 1]));
                        tree.hold(parent, hash(block));
                        dates.insert(block.to_vec(), None);
                    }
                }
                1..4 => {
                    tree.remove(hash(&path));
                    dates.retain(|block, _| !block.starts_with(&path));
                }
                _ => {
                    tree.serve(&Vec::from_iter(blocks.clone().map(hash)), stamp);
                    for block in blocks {
                        let date = dates.entry(block.to_vec()).or_insert(Some(stamp));
                        *date = date.map(|it| stamp.max(it));
                    }
                }
            }
            assert_eq!(
                (tree.len(), tree.served()),
                (dates.len(), dates.values().flatten().count())
            );
            for (block, &date) in &dates {
                assert_eq!(tree.served_at(hash(block)), date, "seed {seed}, block {block:?}");
            }
        }
    }
}
