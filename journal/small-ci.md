# CI on eight cores

**The problem.** The tests were written on 32 cores. On eight, `.ci/run` took about 97 minutes, against a limit of 90. It ran four short tests at once, which took 48 of them. One test [always failed](bugs/help_depends_on_memory.md).

We timed each test, and counted the CPU of its processes. The short ones sum to 262 minutes, and use 49 minutes of CPU. So they mostly wait, and sixteen at once use about three cores.

| Option | Outcome |
|---|---|
| Four short tests at once | 48 minutes |
| Twelve | 17 minutes |
| **Sixteen** | Chosen. 17.7 minutes with 400 more tests, beside builds that took the load to 50 |
| Both lanes together | 18 minutes for both, but the load reached 31, and two more tests got a 429 |
| **The long tests that only wait, among the short ones** | Chosen. They are marked `lasting`, take up to 100 s each with under a fifth of a core, and start first |
| Hand out every test by its length | Not tried. It needs a file of times, and each process would start most modules' clusters |
| **Build the next release with the tests** | Chosen. It was built between the lanes, with most cores idle |
| **Lint with unoptimised dependencies** | Chosen, and not timed by itself. Clippy needs no optimised macros or C |
| One build for the demo and the tests | Not tried. The demo aborts at a panic and has no debug assertions, so they share no crate |

In a fresh clone, with other work on the machine, the builds and lints then took 17 minutes, the demo and Cargo's tests 5, the short tests 18, those that run alone 4, and the long lane 14. That is 58, against an aim of 50.

No test was dropped, and no limit, timing or workload changed. A second reader (a model) checked that.

## What failed at sixteen

Three of 2,704 tests failed in that first, busy run.

- Two were one real conflict. A bridge now sends no thinking budget to a vLLM of unknown version, and that test's engine had none. It now says that it is 0.34.
- `test_answers_are_the_same_to_the_byte_while_links_break_again_and_again` saw four requests at both engines. The logs show why. Its first break was followed by three that each met the bridge's next dial, so the bridge was away for 1.5 s, and a router waits 0.6 s before it asks another. That is as designed, and we take the load to have slowed those dials. So it now runs alone, as its sibling in test_relinking_fleets.py already did.

The HTTP/2 test of a pause, whose refusal once came after 10.9 s, had [a fault in its client](bugs/client_hides_refusal_in_pause_test.md).

## What is left

The other [unsteady tests](steady-tests.md) were not traced, and three expected failures are still not strict.
