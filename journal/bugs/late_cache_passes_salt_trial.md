# A cache behind an engine leaked until a later trial

**Found by** an earlier check, and repeated by an independent test of tenants (by a model).

**How it showed.** A second cache ignored salts and was written a second late. The engine passed, and one tenant hit another's prompt until the trial at 4 s. With chunks of
1,024 tokens it passed for good.

**Cause.** The trial waited 200 ms, with 600 tokens. Any wait and any length only move that hole: a trial can show a leak, and never its absence.

**Fix.** The bridge asks the engine what lies behind it. vLLM counts `external_prefix_cache_queries` whenever it has a connector, and SGLang lists its storage backend. Such an
engine is `backed` and serves one tenant, unless the operator gives `--trust-engine-cache`. Our own plug-in says that it is the only connector in the response to a request of one token.
Its socket could not say so in time, since it first reads the weights. An engine that says nothing, or is trusted, gets a bait of up to 9,600 tokens, which a stranger sends after 2 s.

**Tests.** `tests/tenants/test_isolation.py`, and `test_beside_a_second_connector_...` in `tests/storage/test_plugin.py`.

**Cost.** Fleets with LMCache's multi-process server or vLLM's offloading need the flag. An engine that says nothing joins 2 to 4 s later.

**Rejected.** Proving the other cache needs the owner to hit *there*, and vLLM can be made to forget its own copy only in development mode.

**What that left.** A cache that its engine does not announce, that ignores salts while the engine honours them, and that is over 2 s late, still leaked until the next trial. One with longer chunks than the bait
was never found. `test_no_unannounced_cache_serves_one_tenant_from_anothers_prompt` shows both.

**Why no trial can close it.** Take two silent engines. S is sound. L is the same with a hidden cache that ignores salts, and holds a prompt only after a delay or from some length on. Whatever a bridge
asks in a finite time, there is an L that answers exactly as S does: one whose delay is longer, or whose chunks are. So the bridge treats both alike up to the moment when it sends a second tenant's
request whose opening another has sent. If it sends that to S, it sends it to L, which may by then have written its cache, and the blocks are used before any response can show it.
A stranger's probe with that very prompt just beforehand does not help, since L's write may fall between the two. Nor can a bridge single out such requests: other engines write to the same cache,
and refusing only those would itself tell a tenant what another had sent. The only rule that never leaks on L therefore never serves two tenants on S.

**Tried: that rule.** A build called every engine that does not say what lies behind it `backed`. That closed the late cache's script: the second tenant got 403. But the first got 403 too, as did every
tenant with a key on sound engines. Of twelve scripts of independent tests that have engines, four broke on that: `restart_sees_part_of_engines`, `adapter_lost_with_bridge`, `silent_version_refuses_sessions`
and `events_port_crashes_bridge`. It would do the same to vLLM with `--disable-log-stats` and to every other server that passes the trial, until the operator gave `--trust-engine-cache`, which restores the hole.
So it was not kept. `--tenant` gives an operator that rule, and vLLM's and SGLang's own reports, which are on by default, rule the case out.

**Closed.** That rule was adopted after all, since a leak is worse than a flag: see [When an engine may serve several tenants](../sharing-an-engine.md).
