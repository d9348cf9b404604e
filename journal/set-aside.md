# Work that was set aside

Commit 8226707a has the work that followed 0.2.0. It [failed five tests](bugs/refused_work_fails_five_tests.md), and only fixes were wanted next, so the following commit went back to 0.2.0's code and manual.
Its journal stayed. So entries that describe the work below tell of that commit, and not of today's code.

| Taken out | Where it is in 8226707a |
|---|---|
| Finishing an engine's stream in another cell, and [counting its faults across cells](bugs/cells_count_afresh.md) | `crates/cells/src/{journey,passage}.rs`, `crates/api/src/cells`, `crates/router/src/dispatch/crossing.rs` |
| [Forgiving a quiet tenant's cold prompt](forgiving.md), which came with two regressions that were not traced | `crates/routing/src/admission` |
| Taking memory for scarce at two thirds | `crates/node/src/share.rs` |
| Linear time for Gemma 4's template and for `tenant prune` | `crates/prompt/src/loops.rs`, `crates/quillpath/src/tenant` |
| `load` avoiding a router that is starting | `crates/load/src/client/router.rs` |
| A crate for tenants, `Recent`, and files that were split | `crates/tenants`, `crates/core/src/recent.rs`, `crates/store`, `crates/catalog` |
| Six more fuzzers | `fuzz/` |
| Benchmarks of overload and of [three regions](three-regions.md) | `bench/overload`, `bench/cells` |
| One lane of the checks helping the other | `tests/sharing.py` |
| The shorter manual, which dropped promises | `docs/` |

Its other fixes came back one at a time, each with its file in [bugs/](bugs/).
