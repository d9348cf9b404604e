# Three small faults with engines

**Found by** earlier checks of field reports.

| How it showed | Cause | Fix |
|---|---|---|
| `--let-engine-idle` woke a sleeping llama.cpp | The bridge went on reading `/metrics`, for which llama.cpp loads its model | With that flag it is read only while the bridge has requests |
| A bridge beside an embedding engine put the cluster in an outage | It joined with a model whose trial could never run | It first asks for a completion of one token. At a 404 it says why and stays out |
| `suffix` raised the alarm for a wrong tokeniser | Routers counted the prompt alone, and called that exact | Such a count is marked as an estimate |

**Tests.** `tests/bridges/test_relay.py`, and `an_engine_is_not_held_to_a_stand_ins_limits`.

**Cost.** An idle bridge with that flag does not see the load of llama.cpp's direct clients. Prompts with a suffix are not sliced.
