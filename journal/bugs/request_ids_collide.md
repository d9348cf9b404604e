# A client's request id named its request in vLLM

**Found by** an independent test of answers (by a model), on live vLLM.

**How it showed.** With `VLLM_DISABLE_REQUEST_ID_RANDOMIZATION`, two tenants that both sent `x-request-id: 1` killed the engine.

**Cause.** The bridge removed ids from bodies, but passed the header on, and vLLM prefers it.

**Fix.** The bridge adds 16 random digits. The client's id stays in front, so the engine's log can still be searched for it.

**Test.** `test_two_requests_with_one_id_have_their_own_in_the_engine`.

**Cost.** The `id` in vLLM's responses has those digits too.

**Rejected.** Changing only an id that is in use would tell a tenant of another's ids, and a cancelled request lingers in the engine.
