# A store does not measure its blocks' own disk (open)

**Found by** an independent test (by a model). The cause is from a reading of the code.

**How it shows.** With the folder on 40 MB and `blocks-v3` on 200 MB, `--store-bytes 100MB` was refused. Once the blocks' disk was short, every new block was dropped, with no warning. The test covers only the first.

**Cause.** `Folder::open`, `Folder::free`, `available_disk` and `disk_for_each` all measure the folder.

**Proposed fix,** not tried. Measure the disk of `blocks-v3` for engines' blocks, and accept a size that either disk holds.

**Test.** `test_a_store_takes_a_size_that_fits_the_separate_disk_of_its_blocks`, which is expected to fail.
