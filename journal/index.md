# The index

A router may hold all 480 million entries and apply 12 million updates a second, while route decisions read it from several threads. [Many routers divide that](partitions.md). Current figures are in docs/benchmarks/index.md. Those here were taken along the way on 32-core AMD EPYC virtual machines: "quiet" means that nothing else ran, and otherwise the load average was 20 to 70.

A *run* is a stretch of blocks in the tree, and an *extent* is a stretch that a worker names by one id in its events. A *short hash* is 8 bytes of a block's key, and a *fingerprint* is the part of it that the tree keeps. A *chunk hash* stands for a whole chunk of 64 blocks.

## The plain version, and why it had to go

The first index (3eae006, and still in 218da95) was a radix tree of runs behind one lock. It worked out credit at lookup, by carrying every holder along the path, which made holes trivially safe. With only 240 workers of 48,000 blocks its lookups took 28 µs at p50, 303 µs at p99 under updates, and 2.5 ms during resynchronisation. The present one takes 2.9, 5.5 and 29 µs there. Memory was already right, since range events do that. The costs were the step per holder, the step per block and the lock.

## Let the writer deal with holes

Holes are rare and lookups are not, so the work moved to the writer, as one rule: **a worker is listed for a block only while it is listed for all before it.** An eviction that cuts below a child first moves the child and its descendants out of the tree, into the worker's private state. They come back when a block with the missing short hash is stored, under whatever extent id.

More followed from that rule than we expected:

- A holding is one number, its length from the run's start. Four bytes hold it and the worker, and a sorted list of them gives the deepest workers with no step per holder.
- Any one run gives a true overlap. So a reader never needs a consistent view of a path, and holds one lock at a time.
- A child's holders hold its parent too, so parents need no reference counts. Chained keys name their ancestry, so they need no child tables either. The tree is one hash table from name to run.

The last point is why one tenant is no slower than many: adding a child to the system prompt touches none of its memory but a counter. It also avoids a limit that we met in SMG's index, which panicked while growing one run's table of children when we gave a prefix 900,000 tails.

Chained keys also mean that if one block matches, all before it do. A writer that follows an existing run compares one short hash an event, and a reader searches.

The catch is that a new block could go in two places: at its parent's end, or in a run of its own. Two writers could do one each. They decide under a lock for that run's name, which readers never take. Removing that lock makes `threads_that_share_runs_each_see_their_own_worker_exactly` fail at once. There is no `unsafe`.

## Keeping readers clear of writers

All six ways are in ef32419. Quiet, 2,400 workers of 48,000 blocks, 12 million updates a second, three runs each. "Resync" has one more thread forgetting and rebuilding a tenth of the workers as fast as it can.

| Way | CPU, ns an update | GB | p99, µs | p99.9, µs | Resync p99, µs |
|---|---|---|---|---|---|
| One lock, held for a batch or a lookup | 3.9 to 5.5 | 0.38 | 13 to 42 | 66 to 110 | 590 to 1,120 |
| One lock, held for one run at a time | 2.7 to 3.4 | 0.37 | 10 to 93 | 116 to 234 | 181 to 210 |
| Two copies, readers on the one not being written | 6.8 to 11.1 | 0.70 | 5.4 to 7.5 | 21 to 29 | 7.9 to 14.6 |
| **16,384 shards, each with a lock** | 3.4 to 4.2 | 0.38 | 5.4 to 6.3 | 8.8 to 10.2 | 5.3 to 11.6 |
| 1,024 shards | 2.2 to 4.0 | 0.37 | 3.3 to 7.2 | 5.5 to 12.0 | 8.4 to 9.9 |
| 16,384 shards, spinning before sleep | 2.4 to 4.1 | 0.38 | 4.4 to 22‡ | 6.6 to 44‡ | 7.2 to 7.9 |

‡ Probably the timer tick; see below.

We guessed that one lock might do, since the writer is busy for a twentieth of the time. But a twentieth is well inside a p99, and a reader that sleeps takes tens of microseconds to wake. Two copies bought nothing over shards for twice the memory and CPU. The three sharded ways cannot be told apart, so we kept the one with no code of its own and the smallest tables: a shard of a few hundred runs grows with no pause worth the name.

Locks do have a price. On a machine with two or three runnable threads to a core, the resync p99 swung between 11 and 150 µs, as we read it because a writer is descheduled while it holds a popular run. Optimistic reads, as in SMG, would cure that, but need hand-managed arenas, and the real router resynchronises far more slowly than this loop. We did not build them.

## Lookups are cache misses

The profile showed almost nothing but misses: the lock's line, the table's control bytes, the run, its short hashes. The hard shape was the one with no sharing, where SMG has no holders to report and streams through 18 KB of hashes quickly. At first we were only 1.5 times better there at p99 (quiet, 3.4 µs against 5.0).

| Change | p99 with no sharing, side by side, µs |
|---|---|
| Search back from the end first; copy a few holders into the lookup instead of locking again (c18872c) | 5.2 → 4.4 |
| A run knows its last branch, so a leaf needs no probe for a child; the first round of the search covers the last nine cache lines (20f8993) | 4.2 → 3.2, and 3.5 → 2.9 |

Quiet, it is now 2.7 µs, and 2.4 to 3.0 times better.

## The store tier

One flat set of chunk hashes for all stores: 8 bytes an entry, 0.6 GB for 30 million. Inserting them one lock at a time cost 270 to 380 ns each, or 8 to 11 s of a router's restart. Sorting an event's chunk hashes by shard did little by itself at 8,000 chunk hashes an event (316 ns). With 1,024 shards it gave 185 ns, and with 256 it gave 154; we kept 1,024, because a table that doubles stops that shard's readers. The scorer asks how far the store reaches once for each candidate, so a lookup remembers its chunks: 7 µs the first time, 0.1 µs after.

## The memory limit

Refusing the stream at the limit, as the plain version did, asks for a snapshot that cannot fit. Now new blocks are dropped and evictions are obeyed. The index then knows a prefix of each extent, so any later event that misses what it knows can be ignored safely. Once use falls below three quarters of the limit, it asks for a snapshot of each holder that lost something.

## Mistakes in the benchmark

- **Our first history flattered us.** Every request left its repository at a different place, which splits SMG's and Dynamo's runs into slivers: p99s of 250 µs and 4 ms, far from those of [our first trials of them](00-prior-art.md). With a fixed place, SMG's figures match those trials. The first history stays as `ragged`, and is not the headline.
- **A p99 of 22 to 26 µs came and went**, even with no writer, and once made the headline ratio 2.1 where the runs beside it gave 9.0 and 9.6. We suspected the locks. Counting slow lookups in each 200 ms showed a steady 225 a second on both readers: the kernel's 250 Hz tick. Lookups were due every 50 µs, which divides 4 ms, so in an unlucky phase the tick hit one in 80. Arrivals are now random, for all three indexes (6f9a4fb). On `fleet` only ours gains from that, as only its p99 is shorter than a tick's work. But the ratios since, 7.8 and 6.9, are below those of the two undisturbed runs.

## 48 bits a block

Memory was 9.8 times less than SMG's at 190,000 blocks, against a target of 10, and most of it was 8-byte short hashes. 32 bits would be wrong
too often: a new repository would match one of the system prompt's 48,000 children once in 90,000 tries. With 48 bits that is once in six billion,
and the harm is one block of false credit, which the worker finds out.

But short hashes also named runs, among millions, and an extent that comes back from beyond a hole may have to begin a run at a block whose
other 16 bits are gone. So a run's name is now made from its first block's 48 bits and those of the block before, which gives 64. A prompt's
first block is never beyond a hole, and uses its whole short hash, so tenants are as far apart as before. With runs growing by a quarter instead of a
half, `fleet-95` went from 1.52 to 0.97 GB.

The 48 bits later became 40, which is all that events now carry, to make [reports smaller](congestion.md#bytes-and-packets). Where 100,000 prompts
part ways, one new prompt in ten million gets a block of false credit. The index also came to read ahead what each batch of events will touch (140f85f). Its benchmark has not been run since either change.

## Conversations

A turn usually leaves the last prompt a block or two before its end. Each turn then began a run, and a lookup paid four cache misses in a row for each: 50 to 65 µs for 100.

We first designed faster walks. A table of waypoints would find the last run by bisection, but the candidates need the holders all along the path,
so it would gain little once a conversation had moved. Prefetching needs the runs' starts, which only the walk reveals. Neither was built.

Instead the runs are not made. If a short end is held by just the worker that now branches before it, and has no children, that end moves to a run of
its own and the new turn takes its place. Only that worker's extents point at it, and we hold their lock. A lookup took 0.7 µs, or 6 if the
conversation moved every ten turns. One that moves at every turn gains nothing. The end is copied before it is cut, so no reader misses it, and the
copy is dropped if another worker took the end up meanwhile. Without that second look, two of the tests with threads fail.

## A small fleet's lookups

At 240 workers two thirds of a lookup is finding the path, which is all cache misses. Trying the run's last branch first, and touching its holders
during the search, took that part from about 1.07 to 0.86 µs at p50. Most of the rest of the p99 was the eight other workers, each of which took the
system prompt's lock again. They now share one visit.

That left the ratio at 1.6. Two more changes were measured side by side, six phases each (e45a894):

| Median p99, µs | `no-sharing`, 600 workers | `fleet`, 240 workers |
|---|---|---|
| Before | 1.46 | 2.68 |
| Return at the last branch before touching the ten other lines | 1.31 | 2.60 |
| And no hash set of the workers found | 1.40 | 2.41 |

The gain is about a tenth at best, and the ranges overlap. Ratios of 2.6 and 2.7 at 240 workers, and 2.3 and 2.7 with no sharing, came
afterwards, but on another VM than the 1.6 and 1.9. Our p99 there is half as long and SMG's only a fifth shorter, so most of that step is the
machine. The slower VM was not compared with the peers again. Overlapping the next run's misses with this run's search would save one miss in
ten, for two locks held at once. It was not built.

## Stores at the memory limit

The index kept what reached it first, and with half the memory it needed, stores' chunks left 60M to 177M of 480M fast blocks. A fixed part for stores would waste
memory when the store is large and the fleet small. Dropping some shards of chunk hashes is no use either: a prompt's chunks are spread over all of them, and credit ends at the
first that is missing. So stores may fill the index to seven eighths. When workers take it past fifteen sixteenths, stores that have over a quarter are forgotten, and come back
into the eighth that they are sure of. The same test now keeps 282M fast blocks. Writing it found that a table of chunk hashes could double past the limit.

## A second reading

The changes above were read again for wrong credit: the end that is set aside against readers and rival writers, names made from fingerprints, events
that miss what a full index dropped, and the order of the seats' and claims' locks. No way to credit a block that is not held was found.

One promise in `Lookup`'s comment was too strong. A lookup comes back to a run that has many holders. If nearly all of them leave, and the last then sets the
end aside, all within that lookup, it credits up to 64 blocks too few. That costs one decision a little, so we changed the comment and not the code.

## Against 18e1c7e

A quiet VM, `fleet` at full size, three runs of each in turn.

| | 18e1c7e | 24bbe79 |
|---|---|---|
| Memory, GB | 1.57 | 1.00 |
| Lookup p50, µs | 3.0 to 3.2 | 2.0 to 2.6 |
| Lookup p99, µs | 6.3 to 6.6 | 4.5 to 5.8 |
| CPU, ns an update | 5.0 to 5.6 | **5.9 to 7.1** |

Updates became about a fifth dearer, which is 0.01 of a core at 12M a second. We did not find out which change did it.

## Notes on the benchmark

These are from the runs that docs/benchmarks/index.md reports, with 48 bits a block.

- **The peers' settings.** SMG has the fewest shards that its limit of 1,024 workers allows. Dynamo is `ConcurrentRadixTreeCompressed` in a `ThreadPoolIndexer`, and its other back ends were not measured. It needs 90 GB or more for `one-prefix` and `no-sharing`. The peers report every holder, and are charged one store and one comparison for each.
- **The lookups.** Half are new requests, and half edit the end of a prompt that some worker holds. Each is timed from its own start, so an index that falls behind the rate is not charged for that.
- **The events.** Ours took 4.0 to 4.4 bytes an update, against at least 12. A worker keeps a 4-byte extent id for each cached run and 8 bytes for each extent. Keeping these and making the events cost it 2 to 4 ns an update. Stock engines send no such events, so a bridge keeps the table of blocks for each.
- **The machine matters.** Our times are nearly all cache misses, so they follow the host's memory more than the peers' do. On a second machine, with lookups about a tenth slower than those reported, the three ratios on `fleet` were 12, 28 and 8.9.
- **A lookup costs about 0.5 µs for each run on its path** when they are not in the CPU's cache. Three or four runs are usual. With `--conversations`, which has 100 turns each, p99 was 1.4 µs against SMG's 18 and Dynamo's 41. With a move after every ten turns it was 6.6 against 20 and 51.
- **Forgetting a worker** took 0.1 to 0.4 ms, against 4 to 19 ms for SMG and 0.3 to 0.8 s for Dynamo. Forgetting a store took 0.1 s of the writer's time. While a tenth of the workers were forgotten and rebuilt without pause, our p99 on `fleet` was 6.6 µs, against 2.6 with no updates.

## Left open

- A worker that holds two blocks whose fingerprints collide at one branch looks as if it repeats a block, and loses credit until it evicts one. No answer can be wrong. At first a tenant could force collisions, so keys now start from the cluster secret (0bfe32e).
- Nothing chooses which fast blocks to keep at the limit. Whole workers would be more use than a part of each.
