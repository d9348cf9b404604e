# The manifest's new router joined only itself

**Found by** an independent test of operators' tools (by a model).

**How it showed.** In a rolling update a new router was ready with no worker, and refused requests for up to 5 s.

**Cause.** `--join` named the routers' Service, and only the name's first address was dialled. Resolvers put the host's own first.

**Fix.** Every address of a name is met. The running routers then tell their nodes, which dial within the new router's first second.

**Test.** `test_a_router_joins_every_address_of_a_name`.

**Cost.** Each router opens two short links to every router of `--join`, every 2 s.
