# A converted request was kept from engines that could serve it

**Found by** an independent test of clients and connectors (by a model). Two earlier fixes had caused both faults: [one for dialects](dialect_of_other_engines.md), and [one for forced calls](llama_ignores_required_call.md).

**How it showed.** A forced call whose vLLM died before its first token got 503 beside an idle llama.cpp. And once a llama.cpp whose template has no calls had been seen,
forced calls got 400 although another could make them, for up to an hour after it had gone.

**Cause.** One wording was chosen before the request was routed, and all engines of a kind were judged together.

**Fix.** The request keeps a wording for each *manner* of engine, which is its kind and whether it can force a call. It may go to any engine that has one, and each attempt takes its own.
It gets a 400 only if no such engine could meet its needs.

**Tests.** `test_a_request_without_a_token_goes_to_an_engine_of_the_other_kind` and `test_a_call_is_forced_by_the_engine_that_can_whatever_becomes_of_another`.

**Cost.** A request holds each different wording until it ends. Its keys are still those of the model's usual kind, so another kind's credit for it is less exact.
