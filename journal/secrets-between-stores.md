# Telling block secrets apart between stores

**The problem.** A stand-in's block has the same key under every block secret, and only its digest differs. A store kept a second secret's records in a *twin* of the chunk, but only once it had seen both, and it never noted whose the plain chunk was. So one store's plain chunk could be the new secret's and another's the old one's. An independent test (by a model) showed three bugs from that: a move deleted the usable blocks, a cell's copy had the old ones, and so did an added store's search.

The options were weighed by reading, and only the last was built.

| Option | Verdict |
|---|---|
| Mix the secret into every chunk's name, as engines' blocks have it | Routers index plain hashes. After a rollback, 0.3.0 would tell them of nothing that was written since, and in a rolling upgrade its stores would not either |
| Compare a digest before calling a chunk held | It stops the deletion. But the sender does not know its chunk's secret, so the heir cannot name the twin, and the blocks stay where no worker looks |
| Add the secret to each head | 0.3.0 takes whatever follows a head for an engine's file |
| Note it beside each head | About 22 bytes a run, which changes how many blocks a disk holds |
| **Note it in a segment only where it changes** | Chosen |

**How it works.** Each run has a *keying*: its secret's id, and whether its name is a twin's. Offers and writes between stores carry it, and a search carries the worker's secret. The store that gets them picks the plain name or the twin, as it does for a worker. The fields are new and come last, so 0.3.0 skips them.

On disk, an entry among the heads gives the keying of the runs from an offset on. It is encoded as the end of a run at an offset that none has, with more bytes behind it. Release 0.3.0 ignores it, so it opens such a folder whole.

A twin now tells routers its plain hash itself. Before, the plain chunk had to be kept and filled with the other secret's records, which took twice the room for good. A worker also no longer reads records that are known to be another secret's, and its offers no longer count them as held.

**What it costs.** A byte of memory for each run, about 20 bytes for each segment and change of secret, and a byte in each offer and write. A worker's read, offer or write looks its chunk up once more. None of that was timed.

**What is left.** Nothing says whose the runs are that 0.3.0 took, or moved after a rollback. They behave as they did there, so two such chunks can still pass for each other. A chunk with a known secret never counts as held by one of them: it goes to the twin. A read takes the longer of the two, since at first [the twin hid the old blocks](bugs/old_blocks_are_hidden_by_a_twin.md). With `--store-copies`, what is written during a rolling upgrade may be kept twice until it is evicted. A store of 0.3.0 serves a new twin, but tells routers of it only if it has the plain chunk too.
