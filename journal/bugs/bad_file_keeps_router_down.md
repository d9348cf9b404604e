# bad_file_keeps_router_down

- **Found by:** review.
- **How it showed:** a router that restarted while the tenants file had a mistake exited, so one typo and a rolling restart stopped the cluster.
- **Cause:** a router could start only from a valid file.
- **Fix:** it parses each name's lines as a document of their own, and serves those that are valid and share no key or id. A key that is somewhere in the rest gets a 503. Such a router lists and prunes no leftovers.
- **Test:** `test_a_router_that_restarts_beside_a_mistake_serves_the_other_entries`, and the tables in crates/api/src/tenants/salvage.rs.
- **Cost, and what else was weighed:** weights are scaled among the entries that it has, so they may differ from other routers' until the file is mended.
