# A correct `up --join` took the cluster down, and a failed `up` redefined the model

**Found by** independent tests of operators' tools and of losses (by models).

**How it showed.** A folder that had once run alone with another profile joined with the right flags. Its old definition
won, and every worker on every host was turned away. An `up` that failed before any node was ready also changed the name.

**Cause.** `up` wrote a definition, dated now, into its routers' folders before it started anything, and nothing took it out.

**Fix.** `up` writes no ledger. Once its routers and stores are ready and its workers are alive, it asks a router to
`redefine`. A router notes in `founder.json` that it joined no other cluster. When such a folder first joins one, its models
are not believed. This is in the router, so it also holds for those that are started by hand.

Dropping the models at every `up --join` is simpler, but a host that returned alone after a power cut could then serve
nothing. A definition in the routers' command line that overrules the ledger would be saved by a router whose workers then
fail to start, so `--expect-model` only fills a gap.

A folder that last ran alone under an earlier release has no such note.

**Tests.** `test_an_up_that_joins_brings_no_definition_from_its_own_trial`,
`test_a_router_that_once_ran_alone_brings_no_definition_when_it_joins` and `test_an_up_that_fails_redefines_nothing`.

**Cost.** A router that is given `--join` for the first time serves nothing until it hears from the cluster.
