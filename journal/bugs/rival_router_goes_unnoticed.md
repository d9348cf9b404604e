# A router of another id that joins this cluster goes unnoticed (open)

**Found by** a second reader (a model) of the fix for [a split cluster](rebuilt_first_host_splits_cluster.md), whose test left routers out.

**How it shows.** A router with the secret and another id has this cluster's router as its `--join`. Both refuse the link and log that, but `status` is healthy and a purge exits with 0. Its workers and stores are noticed if they dial.

**Cause.** A join's greeting is the same as a command's, and only the links of workers, stores and trunks count.

**No fix yet.** To count every link would let one mistyped command fail purges for 10 s. The greeting must say that a router joins.

**Test.** `test_a_purge_fails_while_a_namesake_dials[router]` in tests/clusters/test_identity.py is an expected failure.
