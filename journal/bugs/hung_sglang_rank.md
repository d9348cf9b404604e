# A hung SGLang rank stayed ready and credited

**Found by** an independent test from field reports (by a model).

**How it showed.** One of two ranks hung. It kept its credit for good, and its sessions were refused beside an idle rank.

**Cause.** The bridge counted every 200 from SGLang's `/health` as a step of its own rank. SGLang answers when any rank has put something out, and at once if generation is switched off for that check.

**Fix.** A health check shows only that the server answers. SGLang has no counter of tokens in `/v1/loads`, so a change in a rank's own use of memory now counts as a step, for every kind of engine.

**Test.** `test_a_hung_rank_of_sglang_loses_its_credit_and_its_sessions`.

**Cost.** An idle SGLang gets a request of one token each second, as vLLM does.
