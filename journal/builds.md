# How a release is built

**The problem.** `cargo install` took 18 minutes, most of it on one core, because the release profile optimised the whole program as one unit. A trial had also shown that a profile-guided build saves a router a tenth of its CPU, but that build took 44 minutes and had been made only by hand.

The release profile now uses thin link-time optimisation, and `scripts/guided` makes the guided build. Its training is in bench/guided/train.py: chats over both versions of HTTP, whole answers, agents, Messages and Responses, on stand-ins and through a bridge.

**What failed.** Debian's `llvm-profdata` could not read the counts, which showed only after 13 minutes, so the script checks its version first. And the first training spent 100 s on each load's warm-up, until its workers were small and had test hooks.
