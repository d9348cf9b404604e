# An engine that ignores salts passed the trial

**Found by** independent tests of tenants and of answers (by models).

**How it showed.** A llama.cpp with one slot and a direct client was called `honoured`, and one tenant then hit another's prompt in 103 of 104 tries. Two more
engines passed: one with a second cache that keeps only chunks of 1,024 tokens, and one that was replaced behind a port that something else held.

**Cause.** The trial took a miss for proof. It never asked whether the prompt was still cached when the stranger sent it, stopped at the first length that hit,
and was repeated only after a health check that returned an error.

**Fix.**

- The owner caches A and then A+B, a stranger sends A, and the owner must hit beyond A. Asking for A again would prove nothing, since an engine that ignores salts has the
  stranger's copy by then. A must first hit by itself: otherwise a block of 1,024 tokens fits A+B and not A, and the stranger's miss means nothing.
- llama.cpp is `ignored` by its kind. Its strangers miss whenever they are given another slot.
- Caches behind an engine are in [late_cache_passes_salt_trial](late_cache_passes_salt_trial.md).
- A pass ends when the engine's server has been silent for 2 s, or closes a connection on which the bridge sends nothing. The second catches a restart that takes no
  time. Two such connections overlap, each for 3 s, so that no server's idle timeout looks like a restart.
- A job asks whether it may run just before each request to the engine. Routers take waiting jobs back from an engine that is down, so this covers only the moment
  before they hear of it, and no test could show a leak there.
- A trial that proves nothing leaves a pass standing. A leak that is found after a pass bars every tenant, since the cache then holds the others' prompts.

**Tests.** `tests/tenants/test_isolation.py`, and those of `core/engine/isolation.rs`.

**Cost.** A trial computes 1,800 tokens where it computed 1,200 at first and 600 later. After a silence an engine serves only once it has passed again. A bridge opens a
connection to its engine every 1.5 s.

**Rejected.** A cached prompt that is sent each second as a canary leaves that second open, and costs a seat. Restarting a trial that is under way at each silence could starve an engine
whose server blocks while it computes, so the proof comes last and needs nothing from before it.

**A proxy that swaps engines** with no pause shows none of those signs. So a pass is tied to `process_start_time_seconds`, which the bridge reads just before each prompt that follows another tenant's.
Requests that wait share a reading. Reading it only with the gauges would leave 0.4 s open. This costs such a prompt one call of `/metrics`, which took 5 to 15 ms on an idle vLLM 0.32. `test_a_pass_ends_when_a_proxy_swaps_the_engine` shows it.

Engines that give no start time have [a page of their own](swap_without_start_time.md).
