# The store: a catalog in memory, and a log for the bytes

## The problem

At 40,000 requests a second one store gets about 5,000 one-chunk reads a second. Most miss, and each sits on a request's critical path. It also takes 5,000 runs a second of about 28 blocks. Agents add reads of 6,000 blocks at a time. The store must stay within its disk through endless turnovers, be warm after a crash, and start on a damaged disk. So memory decides everything, and the disk only has to give back a run's bytes.

Release 0.1.0 kept runs in SQLite. Once full, it was seen to write 771 bytes for each 80-byte record. With the benchmark's churn, where runs die out of order, it wrote 2,626. Each deletion dirtied a 16 KiB page, which was then written twice.

## Which library

Commit fbb5bd8 has the harness, in `bench/store/libraries`. It holds 300 MiB of 80-byte records through six turnovers. We ran it again with a count of the bytes written, with SQLite syncing as the product did, and with a second order of eviction. Each figure is one run on a busy machine, given as mostly oldest first / at random.

| | Bytes written a block | CPU µs a block | Peak disk over data | Memory, MB |
|---|---|---|---|---|
| SQLite, 16 KiB pages | 305 / 2,184 | 0.37 / 2.38 | 1.4 / 1.9 | 24 |
| SQLite, 4 KiB pages | 274 / 881 | 0.59 / 2.34 | 1.4 / 1.6 | 27 |
| redb 5.0 | 159 / 385 | 0.71 / 1.84 | 1.8 / 2.1 | 45 |
| fjall 3.1 | 262 / 252 | 0.86 / 0.80 | 5.5 / 4.8 | 290 |
| fjall 3.1, values in blob files | 189 / 188 | 0.68 / 0.88 | 4.5 / 4.0 | 270 |
| The log, in the product's churn, with the catalog and the network | 103 | 0.34 to 0.41 | 1.65 | |

The first choice of SQLite had measured only the kinder order, and no bytes written. That was the mistake: a cache whose uses matter does not delete in order.

Only fjall with blob files stays under three times in both orders. It gives space back when it compacts, so its disk was four times the data and we could not enforce a bound. Part of that is a fixed cost that would matter less in a larger store. Every library also keeps an index that repeats the catalog, and none can overwrite one tenant's bytes on request. foyer was read about and not measured: it cannot list what it holds, so a restarted store could not announce its contents.

So we wrote the log, in about 350 lines beside its writer. SQLite stays in the build only to convert old folders.

## The log

- **The catalog knows each run's place**, so a read is one `pread` and a checksum.
- **Segments are emptied, the emptiest first, once the allowance is used.** The allowance is 1.5 times the data, and the store evicts rather than empty a segment that is over three quarters live. That bounds the moving. With runs that die wholly at random, the test writes under twice the records.
- **A run's death is noted in its own segment.** Notes in the newest segment would vanish with it and bring old runs back. With no notes, a restart would bring back a third more runs than fit, and evict live ones for them.
- **Heads lie in a file of their own**, so a restart reads a twentieth of the disk. After damage, the scan tries each later byte for the next entry.
- **Reads try the page cache on the connection's thread**, with `RWF_NOWAIT`. Only what would wait goes to the pool, which tells the kernel of a whole job's runs before it reads the first. Warm reads went from 0.38 to 0.06 µs a block, and cold ones from 1.34 to 0.55.
- **A purge overwrites in place.** Emptying every segment that held the tenant would need no new code, but tenants are mixed in all segments, so each removal would rewrite the whole store.
- **Old folders are converted by copying.** Serving from the old database until it emptied would need the same free disk, and a second read path for good. A real folder of 1.8 million blocks took 0.7 s, and came through 32 kills at random moments with every block.

The log takes 15 to 20% more disk than SQLite did, and at first took about 45 bytes more memory a run.

These are single runs of `bench/run store --quick`, with 3 million blocks, on a busy machine, from when the log was new. Each cell is the light / the full profile. Memory [has since fallen](store-deletion.md#memory-with-short-prompts), and [the page of results](results/store.md) has the current figures.

| | SQLite (674b11b) | The log |
|---|---|---|
| Churn, bytes written a block | 2,626 / 5,314 | 103 / 338 |
| Churn, CPU µs a block | 1.66 / 2.44 | 0.41 / 0.79 |
| Burst, million blocks/s | 1.72 / 0.80 | 2.16 / 1.07 |
| Cold reads, million blocks/s | 1.22 / 0.55 | 2.13 / 1.43 |
| Cold reads, bytes from the device a block | 250 / 683 | 142 / 332 |
| Disk, bytes a block | 115 / 352 | 133 / 418 |
| Restart after SIGKILL, ms | 138 / 68 | 138 / 187 |
| Memory just after it, bytes a block | 16 / 16 | 22 / 22 |

A worker's link carries at most 4,700 blocks a second from the store. So 200 workers that read without pause need 0.1 cores for blocks in the page cache, and 0.7 for blocks on disk. Each message costs about 25 µs more at these rates, mostly in the kernel.

## The catalog

- **Runs are found by their parent and first key, and by their last key.** Keys are chained, so the key after the last match names the child. 50,000 prompts that part at one block cost a lookup no more than two do.
- **Four bytes for each later block.** Two would mismatch once in 65,536 partings, which is many times a minute in a fleet. A false match costs a failed check at the worker, never a wrong answer.
- **A use touches the leaf and then its ancestors**, so the next victim is a leaf, with no counts to keep. A run is evicted whole. [Tenants' shares and reuse](store-eviction.md) decide whose run goes.
- **Uses are not written to disk**, as that would turn every read into a write.

## Fewer bytes on the wire

Of 5,800 bytes a request, 3,580 were keys and framing: each chunk's keys went in a read, an offer, a write and another offer at eviction. Now keys are cut to eight bytes, a credited or evicted chunk is named by its last block alone, and a job's new blocks are written unasked. That leaves 1,020. Four-byte keys would mismatch once in 86,000 lookups where 50,000 prompts part.

Packets fell only from 12.0 to 8.5. About half of the rest were the read that each request made for its uncredited tail, which nearly always misses. That read is how partial chunks are found, and how a router with no index loses no hits.

We tried computing short tails without asking (33e9ee6). That [caused refusals near the fleet's limit](scheduler.md), so c291517 took the rule out. Today a worker asks for every tail, whatever its length, unless the store has lately taken longer to answer than computing would. That exception came from [slow stores delaying every request](door.md#why-recovery-was-slow).

## Failure

A read just after a write hits because changes stay in memory until they are written, and reads lay them over what the disk returns.

[What may delete a block](store-deletion.md) covers errors.

The node refuses only a size that exceeds the whole disk, and `up` checks the free space. The format's version is in the files' names, where one flipped bit cannot keep the node from starting. Records are not verified at the start, which would mean reading the whole disk, so a damaged run stays announced until it is first read.

## What is left

In steady traffic over a third of the CPU is threads waking and sleeping, and no function of ours is above 2%. One runtime thread saved about a quarter in release 0.1.0, but would cap a store that has several times its share of the traffic. `TOKIO_WORKER_THREADS=1` gives that saving where cores are scarce.

Not measured: a real power cut, a real limit on memory (the benchmark drops the page cache instead), and stores above 10 million blocks. A snapshot scans every run under the catalog's lock, so at 100 million blocks it may hold up misses for tens of milliseconds.

## Workers with different secrets

Workers with different block secrets never write over each other's records: a prompt that both have met is stored once for each. The same holds for engines with different layouts. A stand-in whose secret is not the most common one for its model uses no store, and in a tie none does.
