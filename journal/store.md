# The store: a catalog in memory, and SQLite for the bytes

## The problem

At 40,000 requests a second one store gets about 5,000 one-chunk reads a second. Most miss, and each sits on a request's critical path. It also takes 5,000 runs a second of about 28 blocks, and far more during warm-up. It must stay within its disk through endless turnovers, be warm after a crash, and start on a damaged disk. So memory decides everything, and the library only has to map a run's id to its bytes.

## Which library

Commit fbb5bd8 has the comparison, in `bench/store/libraries`. It holds 300 MiB of records through six turnovers, in batches of 500 runs. It evicts mostly oldest first, reads meanwhile, and ends with SIGKILL. Each figure is one run on a shared 32-core EPYC, given as 80-byte / 272-byte records.

| Library | Million blocks/s | CPU µs a block | Peak disk over data | Memory, MB | Reopen and scan, ms |
|---|---|---|---|---|---|
| SQLite (rusqlite 0.44), 16 KiB pages | 2.73 / 1.16 | 0.41 / 0.96 | 1.38 / 1.34 | 24 / 23 | 41 / 24 |
| SQLite, 4 KiB pages | 1.58 / 0.73 | 0.70 / 1.51 | 1.35 / 1.14 | 26 / 24 | 47 / 19 |
| redb 5.0 | 0.78 / 0.51 | 1.12 / 1.78 | 1.80 / 1.93 | 44 / 42 | 55 / 19 |
| fjall 3.1 | 1.70 / 0.67 | 1.09 / 2.78 | 5.10 / 5.39 | 285 / 303 | 588 / 378 |
| fjall 3.1, values in blob files | 1.62 / 0.79 | 1.09 / 2.06 | 4.27 / 4.54 | 267 / 263 | 620 / 211 |

Median reads took 27 to 44 µs everywhere. The comparison flatters SQLite in one way: it ran without syncs, while redb synced every eighth commit. The product syncs at checkpoints. fjall ran with its default compaction, and part of its disk is a fixed cost that would matter less in a larger store.

A log-structured tree looked the natural fit for heavy writes. But every write here is matched by a deletion, and fjall gives that space back only when it compacts. Ids only grow, which is a B-tree's best case, and SQLite reuses a freed page at once. It also says how many pages are in use, so the bound on disk is enforced and not estimated. It reports damage as an error, which matters in a build that aborts on panic. The costs are C in the build, and one writer a node.

foyer 0.22 was read about and not measured. Its hybrid cache offers no way to list what it holds, so a restarted store could not announce its contents.

## The catalog

- **Runs are found by their first key, in one table.** Keys are chained, so the key after the last match names the child. No list of children is searched, and 50,000 prompts that part at one block cost a lookup no more than two do.
- **Four bytes for each later block.** Whole keys would take 32 GB for 2 billion blocks, and these take 8. Two bytes would mismatch once in 65,536 partings, which is many times a minute in a fleet. A false match costs a failed check at the worker, never a wrong answer. The measured total is about 7.7 bytes a block.
- **A use touches the leaf and then its ancestors.** The oldest run is then always a leaf, with no counts to keep. A run is evicted whole, so a cold tail stays as long as its first blocks are used. In return a row on disk never changes its size.
- **Later chunks go first only within one message.** Chunks of a prompt lie on different stores, which cannot know its shape. Across messages the order covers seconds of a lifetime of many minutes.
- **Uses are not written to disk**, as that would turn every read into a write. A restart falls back to the order of writing.

## Failure

A read just after a write hits because changes stay in memory until they are committed, and reads lay them over what the disk returns. Sending reads through the writer's queue would be simpler, but would put them behind a burst.

There is one answer to a failed write or open: delete the database and start empty. On a full disk even a deletion needs room in the log, so repair in place can get stuck. To keep that answer rare, the writer checks free space before each commit and evicts first.

"Refuse a size that cannot fit" and "start on a full disk" conflict. The node refuses only what exceeds the whole disk, and `up` checks the free space.

The format's version is in the file's name. In the header, one flipped bit would look like another version and keep the node from starting.

Records are not verified at the start, which would mean reading the whole disk. So a damaged run stays announced until it is first read.

## Wrong guesses

- The test with damaged heads failed, and we blamed a lookup that strayed into another run's child. That was possible, and lookups now check the parent, but it was not the cause. A run's ancestors had filled a catalog of 200 blocks, so the new run was rightly evicted. The test now allows exactly that case.
- The first benchmark showed 85 bytes of disk for an 80-byte record and its head, which cannot be. It sampled during the burst, while a fifth of the blocks were still queued. The true figure is 103.
- A draining store stayed credited for up to 8 s after it had stopped listening. It now withdraws first.

## What the profile showed

In a burst the writer takes 64% of the CPU, with no function above 4%. The product reaches about 60% of the bare library's rate, as it also syncs and checksums. That is under 2 million blocks a second a node.

In steady traffic 29% of the CPU is the runtime's threads waking and sleeping, and 10% is `malloc`. One runtime thread used less: 0.44 / 0.58 cores against 0.48 / 0.68 in the long run, 0.37 / 0.53 against 0.66 / 0.67 in the quick one, and 140 to 160 MB less memory after a burst. Two threads saved little. We kept a thread for each core, because one thread would cap a store that has several times its share of the traffic. `TOKIO_WORKER_THREADS=1` gives the saving where cores are scarce.

Not measured: a database larger than the page cache, a real power cut, and stores above 10 million blocks. A snapshot scans every run under the catalog's lock, so at 100 million blocks it may hold up misses for tens of milliseconds.
