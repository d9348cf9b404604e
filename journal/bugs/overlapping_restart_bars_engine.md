# A bridge that starts before the last has exited bars its engine

**Found by** an independent test (by a model), on a mock engine. 0.2.0 does not have it.

**How it showed.** A bridge got SIGTERM, and its successor started while it drained. The engine's one tenant then got 503, and was told to restart the engine. It takes an engine that ignores salts, counts prompts and shows no sign of its process. With `process_start_time_seconds` the mock was served.

**Cause.** The successor reads the engine's count once, as it starts. The old bridge's last probe then leaves a higher count in the engine's history. If the process is unknown, `Mark::explains` takes a lower count for that of another process, which a stranger may have used.

**Open.** No fix was tried, since it fails safe, and a mistake here would let a tenant hit another's prompts. Accepting a lower count would be one. A fix must read the count again once routers are heard and the old bridge has stopped, before any prompt, and judge that.

**Test.** `test_an_engine_keeps_its_tenant_if_its_next_bridge_starts_before_the_last_exits` is the expected failure. It starts the successor before the SIGTERM, so that the order is certain.

**Closed.** [An owner is declared](../declared-owners.md), and no past is rebuilt. The tests are in tests/tenants/test_engine_owners.py.
