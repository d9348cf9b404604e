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

## Each failure in 0.2.0

| Event | What the node does |
|---|---|
| SIGTERM | Hands its blocks over, and then takes no more and writes its queue for up to 8 s |
| SIGKILL | Loses its queue, normally the last 50 ms of writes |
| Power cut | Also loses the writes since the last sync, up to about 32 MiB |
| Slow disk | Still answers whatever needs no disk: misses, workers' offers of blocks, and reads of recent writes or of the page cache. Drops writes past 128 MiB of queue, and reads that waited 2 s |
| The disk runs short of space or inodes | Stops growing and warns. A new block evicts as much as it takes, and nothing is given back to other programs. An engine's block that does not fit in the free disk takes the place of other engines' blocks, or is dropped and evicts nothing. With less than about a hundredth of its allowance free, it drops new writes and evicts nothing |
| A checksum fails | Drops the blocks of that write, and the later blocks of their chunk. Records that the disk or another program has damaged are noticed when they are first read, and credited until then |
| A worker writes held blocks again | Replaces their records |
| A read fails | Answers with a miss. It drops the blocks of that write only if they are wanted again after every read of them has failed for 30 s. A lack of open files, memory or permission never counts |
| An engine's file is missing | Drops that block and the later blocks of its chunk, at the start or when it is asked for. If its whole folder is away, the block is kept |
| A write or a sync fails, or the process has no open files left | Keeps its queue, drops new writes, and tries again every second. What a failed sync covered is written again |
| A segment cannot be opened, or lacks one of its files | Serves the others, leaves its files alone, and takes it back as soon as it opens. Until you repair or delete the files that the log names, it confirms no purge |
| A segment is absent, or its files are cut short | Serves what it can. The rest stays until its room is needed or a purge must erase it, so a repair and a restart can bring it back |
| Another program adds, changes or deletes a file | Serves from the files that it has open. Before it confirms a purge, it moves the blocks out of deleted segments and reads the folder again |
| The folder or its `ledger.json` cannot be read at the start | Logs why, and tries again every second. It is not ready meanwhile |
| The folder has an unknown format, or a store, backup or restore is using it | Refuses to start, and says which |

A block's *head* says whose it is, and so does a *tag* beside its bytes. So a purge erases its tenant even after a power cut or beside damaged heads. Bytes that have neither are damage. They may be any tenant's, so every purge erases them.

The folder holds numbered segments, each a `blocks-v2-N.records` and a `blocks-v2-N.heads`. New blocks are appended to the newest segment. When the disk allowance is used up, the blocks that are still held move out of the emptiest segment, and it is deleted. `next-segment` tells the store which numbers it has used. Only the store's user can read the files that it makes. It deletes only files with its own exact names, so a copy such as `blocks-v1.sqlite.bak` is safe there, and out of a purge's reach.

Releases up to 4998ff3 refuse a folder that this one has opened. 9bb35fe opens it, unless it holds the empty file `blocks-v4`. That is there while a crash or a repair has left some blocks on disk twice, or engines of different layouts or secrets have saved the same prompt, and goes at the first start after one of the two has been evicted.

Releases 0.1.0 and 674b11b kept blocks in `blocks-v1.sqlite`. Such a folder is converted at the first start, before the node is ready. That needs as much free disk as the database takes, and about a second for two million blocks. A crash meanwhile loses nothing, and nor do failed reads that pass within 30 s. With too little free disk, the node leaves the database alone, holds nothing, logs why and keeps trying. A database that lies beside newer blocks is ignored.
