# A restarted router withdrew an adapter that an engine still had

**Found by** an independent test of the fixes to names (by a model).

**How it showed.** The first engine to list an adapter dropped it. After a router's restart it got 404, or the base model, until
the second engine linked.

**Cause.** A sighting named its first worker for ever, and that worker's return without the adapter was read as the last one
giving it up.

**Fix.** A sighting names a worker only if it is the only one, or was the last. Naming all of them would make the ledger grow
with adapters times engines.

**Test.** `test_an_adapter_that_its_first_engine_has_dropped_waits_for_its_second`.

**Cost.** If several engines all drop an adapter while no router runs, it gets 503 for an hour in place of 404.
