# What may delete a stored block

## The problem

The store was built on "everything here can be computed again", and its one answer to trouble was to delete every segment and start empty. That is simple, and wrong: a store's contents stand for hours of the fleet's compute, and most errors pass. Running out of open files at the start was enough to lose them all. We went through every path that deletes or overwrites, and asked what evidence it had.

| Path | Before | Now |
|---|---|---|
| An error while opening | Deleted every segment | Leaves that segment alone, serves the others, and tries it again |
| A failed write or sync | Deleted every segment | Keeps the queue, and goes on in a new segment |
| A failed read | Dropped the run | Drops it for a bad checksum, or for errors 30 s apart |
| Others fill the disk | Evicted to give space back, down to nothing | Stops growing, and evicts only for new blocks |
| No room to move a segment's runs | Dropped them | Waits |
| Heads damaged under a running store | Deleted the segment with its runs | Finds the runs in the catalog and moves them |
| A default size that shrank, because of less free disk or fewer workers | Evicted at the start | Keeps what the folder holds |
| Another profile | Evicted to the smaller allowance | Keeps the disk that it found |
| Conversion | Took any unlisted SQLite error for damage, and a failed `stat` for a finished job | Only corruption is damage |
| A database beside segments | Deleted the segments | Deletes only segments that name no tenant |
| A purge | Wiped converted blocks of every tenant | See below |
| A move to another store | Deleted a second after sending | [Waits for that store's disk](store-membership.md#a-restart-looks-like-a-removal) |

## What needed care

- **A segment that was not read hides parents and ids.** Its runs' children look like orphans, so they stay on disk unserved. New runs take ids above any that it could hold.
- **A full disk cannot be bargained with.** Whatever fills it takes each byte that the store frees. The price of giving nothing back is that a disk which stays full leaves the store read-only until somebody acts on the alert.

## Converted blocks

Version 1 stored no tenant. The catalog learned a run's owner from a worker's offer, but the head on disk did not, and a purge went by the heads: it zeroed blocks that the catalog went on announcing. The owner is now appended as a second head in the same segment. Rewriting the run elsewhere would have needed less code, but leaves a copy that names nobody, which its own tenant's purge would miss.

For blocks that still name nobody, two promises conflict: a purge erases its tenant, and it costs no other tenant anything. No key or digest tells whose a block is without its prompt. We chose to keep them, because the purged tenant's are unreachable either way and a wipe cannot be undone. `--purge-unowned` makes the other choice.

## Memory with short prompts

The default size assumed 18 bytes a block, measured on runs of about 28 blocks. Memory goes to runs, so 64-token prompts took five times that at a restart, when every head was held beside the catalog. Heads now go straight into their slots and are linked afterwards. Slots lie in pages, where a vector had needed three times its size to double. A run of up to four blocks needs no allocation. Stores also gave up huge pages, whose unused parts added about 2 bytes a block at this size. With 2.4 million blocks in runs of four, the peak at a restart is now 33 bytes a block above an empty store, where it was 90. Decoding a whole segment into a vector had alone cost 15 of those, in freed memory that the allocator had not yet returned.

Shorter prompts would still outgrow any figure, so a store holds at most one run for every four blocks of its size.
