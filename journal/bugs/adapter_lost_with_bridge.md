# The base model answered for an adapter

**Found by** independent tests of connectors, of field reports and of answers (by models).

**How it showed.** While the bridge of an adapter's only engine restarted, the adapter got 404, or with a catch-all alias
the base model's answer. The same happened to an engine's 257th adapter, and to a request that came in the microsecond in
which the adapter went.

**Cause.** Only linked bridges' adapters were known. The catalog was read once to accept a name and again to set the
request's needs, where an unknown name meant the model's own. The bridge cut its lists at 256 names and said nothing.

**Fix.** Adapters are [in the ledger](restart_answers_with_other_model.md). A request's needs come from the entry that
its name resolved to, so nothing looks the name up again to learn what it is. The bridge offers every name. If two
models' engines list one name, it stays with the first that had it; that used to depend on the order of linking.

**Tests.** `test_an_adapter_and_a_window_wait_for_their_bridge_even_at_a_restarted_router`,
`test_an_adapter_that_is_unloaded_falls_only_to_an_alias_that_spells_it_out` and
`test_every_adapter_is_offered_however_many`. The microsecond has no test of its own: the second reading is gone.

**Cost.** Every report of a bridge's load names all its adapters, so thousands of them make those reports large.
