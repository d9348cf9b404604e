# A quicker `scripts/test`

It took 15 minutes on 12 cores, nearly all of it waiting: the end-to-end tests ran one after another, and most of
each is a cluster starting or a lease running out.

| Change | Why |
|---|---|
| pytest runs one cluster for every two cores, and at most eight | Nodes have deadlines, so tests must not starve each other. With under four cores they still run one at a time |
| The runs of the fault harness are marked `long`, and left to `.ci/run` | Each takes a minute or more, and checks timing, so each has the machine alone |
| The stand-in engine is built while Cargo's tests run | Those mostly sleep |

On 12 cores of a machine that was busy with other work, Cargo's tests then took 66 s and the 206 others 92 s. From a fresh
clone the script took 6 min 13 s, of which the first build was 2 min 43 s.

What is left is compiling. The engine is a workspace of its own, with other features, so it builds about 60 crates a
second time. Making it a member would stop that, but `cargo build` would then need a C++ compiler.

One test of memory had a margin that huge pages could use up. A store with 32 threads grows by 2 MB at a time for a
dozen rounds, and then stays under 75 MB. That looked like a leak until a run of 40 rounds showed the plateau, and one
without huge pages stayed between 30 and 36 MB. The test now turns them off, and keeps its limit. It still finds
a leak, but no longer covers the allocator as a store runs it by default.

## Lanes

`.ci/run` had grown to 48 minutes, with every stage in turn: about 1,200 short tests that take 7,000 s in all and a fifth of a core each, and long ones that take 1,400 s.

| Change | Why |
|---|---|
| Downloads, lints and the three builds run together, with Clippy in a target folder of its own | Each alone leaves most cores idle at its end. Together they took 308 s, of which the last 100 were the tests' builds alone, so the others now yield to those |
| Short and long tests each get half of the cores, by `taskset` | A burst in one lane cannot make the other miss a deadline. The lanes are the two sides of one marker, so no test can fall between them |
| Four long tests run at once, and only one of the two full-size fault runs | That took 375 s, of which one test is 300 |

**Tried and dropped: a short test for each core.** Fourteen at once on 13 cores, beside Cargo's tests, took 497 s, and three sound tests missed their deadlines. Twelve now share 16 cores. A refused commit costs more than two minutes do.

Sixteen on 16 cores took 484 and 498 s for about 1,470 tests. In the second run two tests that depend on timing failed, so it is twelve again.

**The long lane helped,** in [work that was set aside](set-aside.md). It ended five minutes before the other, so it then takes the short tests that have not begun (`tests/sharing.py`). Both lanes collect every short test, and each claims one by making a file, so none is run twice or missed. No lane runs more at once than before.
