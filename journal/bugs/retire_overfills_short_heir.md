# A heir confirmed copies, and then evicted them and its own blocks

**Found by** an independent test of stores and disks (by a model).

**How it showed.** The heir's size held both stores' blocks, but other files left its slow disk room for only part. It lost 5,000 to 7,000 of its own 30,000 blocks in 9 of 9 runs, and the leaver often reported success.

**Cause.** Whether copies had room was judged by the log alone, after each batch, so up to 32 MiB could queue past it. And the heir counted and adopted copies before it wrote the queue, so the evictions that followed were not in its answer, and no longer took the copies first.

**Fix.** The room for copies is a number of bytes, from which each queued run takes what it will cost in the log. The heir syncs first, and then counts and adopts under one lock. It counts no run that came after the sync began, or whose reads are failing.

The tester's lead about damage held too: a heir confirmed copies that it had held for long and that no longer passed their checksums. It now reads what it holds of each chunk that is offered, and drops what is damaged, so the leaver sends its own.

**Cost.** A handover reads each block once more at the heir, mostly from the page cache. That was not timed. A store cannot check the bytes of an engine's block, so it checks only that the file is there and has its size.

**Test.** The last two in `tests/storage/test_store_heirs.py`.
