# Tests that pass on a host that stalls

**The problem.** CI refused c23b8d98 for six of 2,300 tests, which had all passed on the same code elsewhere. It runs on a virtual machine whose host may hold up one core or all of them.

**The tool.** `scripts/stalled` runs a command, and every few seconds stops all of its processes or a quarter of them. The figures below are from four cores of a busy machine.

| Test, 24 at once, with a stall of 0.4 to 2 s every 2 s | Before | After |
|---|--:|--:|
| A stream outlasts a cut after which only new connections pass | 2 of 20 | 0 of 80 |
| Workers find their stored blocks after each change of the block secret | 3 of 20 | 2 of 80 |
| An engine's stored blocks serve their tenant | 1 of 20 | 1 of 40 with the first form, and then 0 of 40 |

Those runs gave CI's very figures, 8,200 tokens computed and 1,408 loaded. With stalls of up to 0.8 s, none of 12 runs of each failed.

## A dead link was timed by one clock, and its streams by another

A node counted a router's silence in checks that really ran, so that it blames nobody after a pause of its own. But a stream's 9.3 s go by the clock. The link was given up after 8.1 s, where the manual said 7.5, and every stall before then was added to that. So 1.2 s of stalls, anywhere in the cut, ended the stream. A trial that was lost just before the network came back cost another second.

Counting checks was never needed for this decision, since it has its own proof: the router has welcomed a new connection, and has still said nothing on the old one. So the 7.5 s now go by the clock. Once they have passed, the old link has only 0.25 s more after a welcome, and not 1.25 s. The 12 s after which a link ends without such proof are still counted in checks.

**Cost.** After a cut of 7.5 to 12 s, some nodes link again where TCP would have resent within a second. That needs no snapshot, but a stand-in's jobs begin again.

**A wrong guess.** We first suspected [the rule](fleet-joining.md#slowness-closes-no-connection) that spares a router trials while its host answers. It does not apply behind a proxy, and the timers were the same before it.

## Tests counted hits that nothing promises

A worker gives a store a head start of 25 to 400 ms, and then computes the blocks itself. A bridge gives it 0.5 s or more. That is right, as a silent store must cost little. But dozens of tests use an exact count of hits to learn what a store holds.

| Option | Verdict |
|---|---|
| A slow worker, as five tests had | It buys 400 ms at most, and does nothing for bridges |
| Ask again until the count is right | The first miss writes the blocks again, so a real loss would pass |
| Stop a node's deadlines while it stands still | It does not help when only the store does |
| Let all tests' nodes wait longer | Fault tests would no longer test the product's own timing |
| **A hidden flag, `--patience-ms`, for tests that are marked `patient`** | Chosen. Their counts stay exact, and no limit or workload changes |

The first form left out a bridge's 1.25 s of silence on one link, and a stall of 1.7 s found that.

**The second form left out a late job's race.** The test of block secrets still failed in runs with a stall of 1.4 s or more. Dropped offers, the list of stores and the mixing of secrets between stores were suspected, and it failed 4 times in 64 with the first and the last mended. In the failures that were traced, the stall fell within a request, and the whole prompt was computed though a store was credited with it. A job that is late computes beside its read, and at 100 times the pace it ends before the store answers. It does not write those blocks until they are evicted, so a new secret's prompt was also missing after the next restart. The flag now holds that race back too. With all nodes stopped for 1.4 to 2.2 s after every 0.1 to 0.9 s, the test then passed 96 times in 96.

An older failure, of the hazard "a second tenant", did not repeat in 80 runs. By reading, it has this cause too, or a save that was not whole. It is now `patient`, and waits for the whole save.

## What a failure now says

CI's output did not tell a stall from a bug. A failed test now lists the times at which its own process stood still. It is not run again, and still fails.

## The whole suite under stalls

| Run of the 2,300 short tests, 16 to 20 at once | Failed |
|---|--:|
| c23b8d98, with stalls of up to 0.6 s every 3 s | 5 |
| With the fixes above, stalls of up to 1.3 s every 6 s, and a tenth of all syncs up to 1.5 s late | 16 |
| 1473865a, with stalls of up to 0.8 s every 3 s, on cores so full that some lasted for 3 s | 18 |

The unit tests of the six crates that use real time all passed twice, with stalls of up to 0.8 s every 2 s.

| Found | Cause | Now |
|---|---|---|
| Three tests got 503 after 7 s, beside a sound version | A stall of 0.5 s counted as the router's absence. It then forgot that a version had just died, and awaited it for 7 s after each stall | Only a gap of 3 s counts, since a shorter one costs no link. A new test failed 4 of 4 times before. It and the three then passed 50 of 50 runs with stalls |
| An alias answered for another cell's model | A cell is live with its first worker, and tells of the next up to 250 ms later | `World.ready` waits for them all |
| A cell that only forwards had an outage | The test sent requests until one was answered, so most were refused | It sends one, once the other cell is live |
| "Purged blocks are still on disk" | By reading, some had never been saved. Credit shows only a document's first chunk | The hazards wait for all of its files |

**Left as they are.** We changed no limit, so these still fail if a stall meets them.

- Tests of the ten seconds. A router adds its own stalls of over 0.4 s to a stream's deadline, so as to cut none. `test_a_paused_arbiter_keeps_no_stream_silent_for_ten_seconds` has the least slack, 0.35 s, and failed in every run.
- A bridge that wakes from a stall of over a second gives a frozen engine its time afresh. A stream then ended after 14 s.
- Tests with a bound of a second or less, such as the 0.3 s beside a large tenants file.
- A purge syncs each of the engines' folders in turn. With the late syncs that took over ten seconds, and five tests' commands exited with 1.

## The other three failures of that CI run

None came back in 40 runs each on starved cores or with slow syncs, apart from the page's test, which we did not try so. Their causes are therefore inferred from the code.

| Test | Likely cause | Change |
|---|---|---|
| An odd worker is named | `redefine` waited for all nodes, then for its own disk, and then looked again. A worker that joined just then had not yet confirmed, so the command exited with 1 | The look that ends the wait is the result. A unit test has that order |
| Cells fill gradually | A router that hears no other cell for 2.5 s takes the fleet to be idle, and fills at once | The test starts the worker once the routers have heard the others. Its second reader objected that this steps round a real bug, which now has the expected failure `unheard_fleet_fills_at_once` |
| A load report's outage | The test took five steady seconds for the timed step, which a slow warm-up can show too | It waits for `load` to say that it has warmed up |

## Two more, from a full run on a quiet machine

**A bridge trusted a link that passed only one way.** `test_streams_outlast_a_cut_that_follows_a_short_delay` failed once. With 48 copies at once it failed 4 of 24 times, and as often on c23b8d98.
In the two failures that we read, streams went on as the cut ended, and were ended as `engine_lost` three seconds later, when the router had heard nothing on the other link for ten. The bridge asked only its job link for a receipt, and took any word from the router as proof of the other. But hearing a peer does not end TCP's back-off for what one has sent to it.
Now both links must deliver, or the bridge links again. The same test then passed 48 of 48 times.

**Scripted engines used `select`,** which fails from descriptor 1,024 on. Grouping the tests changed their order, and one process had that many open by then. They use `poll` now. We did not find which test leaves its files open.

The next run failed `test_a_request_without_a_token_goes_to_an_engine_of_the_other_kind` once. The answer was right, but came from the engine that the test had not prepared to fail. The test sent its prompt again at once, while credit is promised only after a second, so it now waits that long. That cause is inferred, and was not reproduced.
