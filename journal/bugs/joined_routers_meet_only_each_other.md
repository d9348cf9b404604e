# A joining router took a misconfigured worker's definition

**Found by** independent tests of operators' tools and of the core (by models).

**How it showed.** With the cluster's router down, a host that joined it with the wrong `--profile` defined the model by
itself and answered with other text. It took two routers on that host, a `--join` that named the router itself, or a store
that knew of a purge.

**Cause.** The guard ended after a trade with any router at all, or once the ledger held anything at all.

**Fix.** A router defines nothing until its ledger has some model, or it has reached every address of `--join` and each
of those routers has reached all of its own, and so on. "Until it meets a router that is no stranger" is simpler, but new routers
that join each other would wait for ever. The routers of a plain `up` are marked `--founder`, and need only one peer.

Each router tells those that join it for how many steps that holds, and six are enough. The first version went two steps, which a chain of
three new routers passed. Passing on the set of routers that still wait would be exact, but one that vanished while waiting would block the rest.

**Tests.** `test_a_joining_router_defines_nothing_while_its_cluster_is_out_of_reach` and
`test_new_routers_that_join_each_other_define_a_model`.

**Cost.** A new cluster whose routers all have `--join` serves nothing until all are up, or someone runs `redefine`, and then
waits about 1.5 s more.
