# The store's finer rules

[The manual](../docs/store.md) has what an operator acts on. These are the mechanisms and corner cases behind it.

## Placement

A store node keeps one shard of the slower, shared tier on disk. Blocks are placed in chunks of 64, and a chunk's first key decides which node holds it. Workers write blocks as they compute them, and again on eviction if the store lacks them. A store holds no block secret: workers check every record that they get from it. Workers with different block secrets never write over each other's records: a prompt that both have met is stored once for each. A stand-in worker whose secret is not the most common one for its model uses no store, and in a tie none does.

## Size

| Started by | Default |
|---|---|
| `quillpath store` | As many blocks as fit in half the free disk and half the memory, at 36 bytes a block. With under 800 MB of memory it takes fewer, to leave room for buffers |
| `quillpath up` | The same for all of its stores together, and at most 32 times its workers' fast memory. If their folders lead to different disks, each gets the smallest share of a disk |

A default size never makes a store drop blocks: if its folder holds more, it keeps that many. `up` passes its default to each store as `--default-blocks`. A smaller `--store-blocks` takes effect a few seconds after the start, once the store has sent away what belongs on others. If the store then holds no more than a fifth above its size, it evicts nothing at once, and each new block evicts two old ones until it fits.

A node's *disk allowance* is the most disk that it may use, and follows from `--store-blocks`. The blocks that it holds may fill four fifths of that, and it holds fewer than its size if they do so first, which can happen with the records of a larger profile or with writes of under five blocks. It also holds fewer if its writes average under four blocks, as with prompts of under 64 tokens, because each write takes memory. `up` refuses a size that does not fit the free disk. A node by itself refuses one that exceeds its whole disk. It starts on a disk that is only short of free space, and warns.

## Engines' blocks

`quillpath up` takes `--store-bytes` for all of its stores together. A block counts for its bytes and 8 KiB more, and one store can hold several models' blocks beside stand-ins'. Engines with different layouts or block secrets each keep their own blocks of a prompt. Shares, eviction, purges, handover and routers' credit follow the rules on this page. Give `/explain` the engine's `model` to ask a store about them.

- Each block is a file under `blocks-v3`, so the file system needs an inode for each.
- A store checks no engine's block. The bridge does at every read, and reports one that fails, which the store then drops. The files are synced only for a handover, so a power cut can leave some damaged, and those are computed again.
- Reads come from the page cache or the disk, and a store has no cache of its own. Give its machine as much free memory as you can.
- Bridges move these blocks on links of their own, to the same `--listen` address. Where the system's congestion control is BBR, those links use CUBIC or Reno. TLS works on them, at the cost of further copies.
- `blocks-v3` may be a mount, or a link to another disk. The store notices when that is away.

## Eviction

2. Of the blocks that may be evicted, those that only one request has used go first, as long as they are over half of those blocks.
3. Otherwise the least recently used go first. A read, a write and a worker's eviction each count as a use.

When short writes fill a node's memory before its size, a tenant that holds fewer than an equal share of the writes loses none.

Provisional blocks go before any of these. After a restart, blocks are in the order in which they were written, and most count as used once.

## Moving blocks between stores

**To add a store, start it.** Three seconds after the list of stores changes, each store sends away the chunks that now belong on another. It deletes its copy of a chunk only when every store that should keep it has it on disk, and keeps what one of them has no free room for. A store that is asked for a chunk which routers have indexed, but which it lacks, fetches it from the others. So until a chunk has moved, only a prompt's last, partial chunk can be missed. With copies that is fetched too. Stores must be able to reach each other's `--advertise` addresses.

**To restart a store, send it SIGTERM.** It copies its blocks to the stores that stay, the most recently used first, and serves until the workers have stopped asking it. A chunk goes to its new home, or else to any store with room. A worker or bridge that still asks the store as it exits asks the others instead. A store that has stalled, is out of reach or has a failing disk is asked until it answers.

The copies are *provisional*: they evict nothing. They take a store's free room and up to a tenth of its size beyond that. Engines' blocks take only free room, except to finish a chunk, since a chunk lies in one store. That can put a store up to one chunk of 1,024 tokens beyond its size and disk allowance, until new blocks push it out. A store that leaves keeps its own files, so if it returns the copies are dropped, and every store holds what it held before. A store that restarts while it holds copies keeps them and all of its own blocks, until new blocks need the room. A copy that a worker uses becomes an ordinary block at once. When the list of stores has not changed for ten minutes, the rest become ordinary blocks, and the others evict down to their sizes.

This succeeds only once the other stores have every one of its blocks on disk, within their sizes. The store then takes no more until it is restarted. Stop it, wipe its disk and forget it. Otherwise the command exits with 1, says how many blocks are left and why, and the store keeps them all. In a full cluster, add its replacement first. One of the same size is enough, unless branches of one chunk end up in different stores, which then each need its opening.

Each store sends at most `--copy-bytes-per-s` (default 500MB). A block in use is copied at once. Others are repaired seconds after a loss, but only into free room. A block that is repaired or moved keeps its age, by the stores' clocks, and is evicted in its turn.

## Purges

A block's *head* says whose it is, and so does a *tag* beside its bytes. So a purge erases its tenant even after a power cut or beside damaged heads. Bytes that have neither are damage. They may be any tenant's, so every purge erases them.

A store confirms no purge while it has a file that it cannot read, or while `blocks-v3` is away. The log names the file, and after 10 s the cluster is degraded. Repair the file or delete it.

Blocks that were converted from an earlier release name no tenant until a worker evicts them again. A purge or a removal leaves those that name none, because they may be another tenant's. The purged tenant's own can no longer be asked for, but stay on disk until they are evicted, so the command exits with 1. To erase them sooner, run the stores with `--purge-unowned`. Any purge, past or future, then wipes all blocks that name no tenant.

## Restoring

`restore` copies the backup into the store's folder under temporary names, verifies it, syncs it and commits it with one rename. It needs as much free disk as the backup takes. If `blocks-v3` has a disk of its own, mount that first: a restore takes whatever folder is there for a new disk, and refuses a link that leads nowhere.

- If the backup is damaged or incomplete, or the disk fills, it names the cause, exits with 1 and changes nothing. After a kill or a power cut, the next start finds all of the old blocks or all of the backup's.
- If the folder holds blocks, add `--replace`, which erases them.
- The folder stays the disk that it was, and refuses another cluster's backup. An empty one becomes a new disk of the backup's cluster, so purges still wait for the folder that was backed up, until you forget that.
- The folder keeps its purges, and gains the backup's. The store erases purged blocks as it starts. A new, empty folder learns of later purges from the cluster, so let the store join a running one.

`--from` also takes a plain copy of a store's folder, if that store had stopped cleanly. Without a manifest, the files are checked against each other. That cannot find damage within an engine's block, which its bridge finds later, and can miss a segment that is wholly absent. To take a copy that fails the check as it is, make a `backup` of it and restore that.

## Files

The folder holds numbered segments, each a `blocks-v2-N.records` and a `blocks-v2-N.heads`. New blocks are appended to the newest segment. When the disk allowance is used up, the blocks that are still held move out of the emptiest segment, and it is deleted. `next-segment` tells the store which numbers it has used. `ledger.json` is its copy of the ledger, and `stamp.json` and `starts.json` say whose folder it is. Only the store's user can read the files that it makes. It deletes only files with its own exact names, so a copy such as `blocks-v1.sqlite.bak` is safe there, and out of a purge's reach.

Earlier releases refuse a folder that has the empty file `blocks-v5`. Releases 0.1.0 and 674b11b kept blocks in `blocks-v1.sqlite`, which `quillpath migrate` converts. That needs as much free disk as the database takes, and about a second for two million blocks.

## Faults of the disk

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
| The whole folder is deleted | Goes on in a new one, which is a new disk from its next start |
| The folder is renamed, and another takes its path | Confirms no purge until it is restarted |
| The folder or its `ledger.json` cannot be read at the start | Logs why, and tries again every second. It is not ready meanwhile |
| The folder has an unknown format, or a store, backup or restore is using it | Refuses to start, and says which |

## Metrics

Each name begins with `quillpath_store_`. A *run* is the blocks that one write added.

| Name | Meaning |
|---|---|
| `blocks`, `reused_blocks`, `provisional_blocks`, `runs`, `capacity_blocks`, `capacity_bytes`, `disk_bytes` | Contents and size. `disk_bytes` includes bytes that no head describes |
| `engine_blocks`, `engine_bytes`, `engine_read_bytes_total` | Engines' blocks that are held, their size, and the bytes sent to bridges |
| `hits_total`, `misses_total` | Chunks asked for, by workers and by other stores |
| `read_blocks_total`, `written_blocks_total`, `replaced_blocks_total`, `removed_runs_total` | Traffic |
| `evicted_blocks_total`, `missed_evicted_blocks_total` | Blocks evicted for room, and those asked for afterwards |
| `found_elsewhere_total`, `handed_over_blocks_total` | Chunks fetched from other stores, and blocks sent to them |
| `copied_bytes_total`, `uncopied_runs` | Copies sent, and waiting |
| `disk_new_bytes_total`, `disk_moved_bytes_total` | Bytes written for new blocks, and to free segments |
| `queued_bytes`, `commit_seconds`, `disk_read_seconds` | How far behind the disk is |
| `dropped_reads_total`, `dropped_writes_total{reason}` | Reasons are `busy`, `no_disk` (also while the store stops), `retired` (the tenant is gone), `malformed` and `detached` (the store lacked the blocks that come before these, so the worker writes again) |
| `damaged_runs_total`, `disk_failures_total` | Runs lost to damage (a damaged file of heads counts as one), and times that the disk failed or was short |
| `purging` | 1 while blocks of a removed or purged tenant may be on disk |
