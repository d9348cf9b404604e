# A bridge that reached no router was taken for a stranger

**Found by** an independent test (by a model).

**How it showed.** A bridge with no lasting folder started and stopped while routers were down. Its one-tenant engine then answered 503.

**Cause.** It tried the engine while routers still had the previous bridge's count.

**Fix.** An engine that has counted prompts gets no trial or routine probe until a router is heard.

**Open.** A fresh engine is still tried at once, and has no record if that bridge and its folder are lost before a router is heard. By the code, the one-token request that finds an engine's task also counts as use on llama.cpp, and on vLLM without statistics. Making every engine wait has not been tried.

**Test.** `test_a_bridge_that_never_reached_a_router_is_not_taken_for_a_stranger`, and an expected failure in tests/test_open_histories.py.

**Cost.** A used engine's trial no longer overlaps the wait for routers.

**Closed.** [An owner is declared](../declared-owners.md), and no past is rebuilt. The tests are in tests/tenants/test_engine_owners.py.
