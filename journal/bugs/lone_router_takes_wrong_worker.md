# A router with no folder and no `--join` took a misconfigured worker's definition

**Found by** an earlier check (by a model).

**How it showed.** A router of `up` came back at a new address, with an empty folder and no `--join`. A new worker without
`--profile light` dialled it, and it answered with other text than the cluster.

**Cause.** A name's first workers define it if they agree, and this router had heard nothing else.

**Fix, in part.** `up` gives its routers `--expect-model NAME=PROFILE`, so a router that runs from that command line turns
such a worker away with no folder and no peer. Routers that are started by hand can have the flag too.

**What cannot be fixed.** Take a router that is started by hand with no folder, no `--join` and no such flag, at an address
that no node knows, and one new worker. Every byte that it receives is the same as for the first router of a new cluster,
which must answer. The two differ only in processes that it has no way to reach, so any rule that refuses one refuses the
other. Requiring the flag would break every first start by hand that the released manual describes. Once any node links both,
the earlier definition wins.

**Tests.** `test_a_router_of_up_knows_its_model_without_its_folder_or_its_peers`. The rest is
`test_a_router_that_was_told_nothing_does_not_take_an_odd_workers_word`, which is expected to fail.

**Cost.** None.
