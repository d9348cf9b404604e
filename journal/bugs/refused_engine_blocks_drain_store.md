# Blocks were evicted for a file that was then refused

**Found by** an independent test of the fixes to the store (by a model).

**How it showed.** With 7 MiB of free disk, each save of an 8 MiB block evicted as much of the stand-ins' blocks and failed. The store lost 77% of them.

**Cause.** Evicting from the log frees no disk until a segment is cleaned, and the store asked whether the file fitted only afterwards.

**Fix.** It asks first. If the file does not fit, only other files make way for it, and if those are too few it is refused with nothing evicted.

**Test.** `a_file_that_would_be_refused_evicts_nothing` in `crates/server/src/store/tests/shortage.rs`.

**Cost.** A store that holds only stand-ins' blocks takes no engine's block that is larger than the free disk.
