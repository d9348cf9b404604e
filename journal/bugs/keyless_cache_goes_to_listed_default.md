# A later tenant named `default` got the cache of clients without keys

**Found by** an independent test of the operator's tools (by a model). 9bb35fe has it too.

**How it showed.** A cluster was upgraded without a tenants file. Its first file, some time later, had `[tenants.default]`, whose key hit the prompts that had been sent with no key.

**Cause.** Without a file nobody claims the earlier release's caches, and clients go on using them. The first file claimed them by name.

**Fix.** Once a router has run without a file, no name that it could have given a client inherits anything.

**Cost.** One flag in the ledger. After such a start, a listed tenant whose name is `default` or 16 hexadecimal digits starts with an empty cache.

**Test.** `a_first_tenants_file_gets_no_cache_of_clients_without_keys` in `crates/core/src/ledger/tests/upgrade.rs`.
