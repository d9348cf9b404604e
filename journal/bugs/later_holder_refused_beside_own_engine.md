# A name's new holder was refused beside its own engine

**Found by** an independent test (by a model).

**How it showed.** Over half of a tenant's requests got a 403 from its predecessor's engine, while its own was idle.

**Cause.** If all engines ignored salts, the router left the tenant's id out of the choice, so that one of them could word the refusal. That 403 was final.

**Fix.** The id stays in the choice if any linked engine would take it, and the bridge's refusal lets the router try another.

**Test.** `test_a_names_later_holder_goes_only_to_its_own_engine`. The fix costs nothing that was measured.
