# A cache behind an engine leaked until a later trial

**Found by** an earlier check, and repeated by an independent test of tenants (by a model).

**How it showed.** A second cache ignored salts and was written a second late. The engine passed, and one tenant hit another's prompt until the trial at 4 s. With chunks of
1,024 tokens it passed for good.

**Cause.** The trial waited 200 ms, with 600 tokens. Any wait and any length only move that hole: a trial can show a leak, and never its absence.

**Fix.** The bridge asks the engine what lies behind it. vLLM counts `external_prefix_cache_queries` whenever it has a connector, and SGLang lists its storage backend. Such an
engine is `backed` and serves one tenant, unless the operator gives `--trust-engine-cache`. Our own plug-in says that it is the only connector in the response to a request of one token.
Its socket could not say so in time, since it first reads the weights. An engine that says nothing, or is trusted, gets a bait of up to 9,600 tokens, which a stranger sends after 2 s.

**Tests.** `tests/test_isolation.py`, and `test_beside_a_second_connector_...` in `tests/test_plugin.py`.

**Cost.** Fleets with LMCache's multi-process server or vLLM's offloading need the flag. An engine that says nothing joins 2 to 4 s later.

**Rejected.** Proving the other cache needs the owner to hit *there*, and vLLM can be made to forget its own copy only in development mode. Calling every silent engine unproven
would confine all other OpenAI servers to one tenant.

**Left.** A cache that its engine does not announce, that ignores salts while the engine honours them, and that is over 2 s late, still leaks until the next trial. One with longer chunks than the bait
is never found. `test_no_unannounced_cache_serves_one_tenant_from_anothers_prompt` shows both, and is expected to fail.

**Why that is given up.** Until a second tenant sends the first one's prompt, such an engine answers every request just as a sound one does. So whatever guards against it must be done to every silent engine. Three ways were weighed, and none was built.

- Serving one tenant closes the hole, but refuses all others on every sound server that lacks vLLM's or SGLang's own report.
- Having a stranger send each prompt first halves the engine's rate. Doing so only for prompts that another tenant has sent tells a client so by the delay, and makes sound engines leak.
- Judging by a response's hits comes after the blocks were used, and for a stream after its text was sent.

`--tenant` gives an operator the first of these.
