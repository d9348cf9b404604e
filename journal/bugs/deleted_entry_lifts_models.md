# deleted_entry_lifts_models

- **Found by:** an independent test (by a model).
- **How it showed:** over ten deletions of an entry with `models`, about 155 requests that were waiting to be parsed got answers from a forbidden model.
- **Cause:** each step looked the tenant up again by name, and took a missing entry for one without `models` or limits. Another cell went by its own file alone.
- **Fix:** checking a key gives a `Grant`, which the request carries. The lookups by name are gone. A forwarded request carries its `Bounds`, which hold beside those of the answering router's entry.
- **Test:** tests/tenants/test_grants.py.
- **Cost, and what else was weighed:** an allocation for each check of a key, and a few bytes in each forwarded request. A router of 0.2.0 ignores them, and goes by its own entry. Going by the first router's entry alone would let a file that lags lift another cell's restriction.
