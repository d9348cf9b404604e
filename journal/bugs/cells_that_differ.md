# Forwarding took all cells to be alike

**Found by** an independent test (by a model). Every earlier test gave each cell the same model, engines and tenants file.

| How it showed | Cause | Fix |
|---|---|---|
| A new customer's key could use the private model of the last holder of its name | A home whose file lagged looked up `models` by name alone | A home declines unless its entry has the same id or lists the key |
| A request that named no model got one by hash | Any cell with any model could be its home | It means the first cell's only model |
| Two definitions of a model answered at one router | A router compared other cells only with its own, which lacked the model | It refuses a model that they dispute |
| A stream ended in an error when its model's last worker in a cell died, though another cell had one | A cell was in doubt only with no workers at all | Doubt is for each model |
| 403 or 400 at random, for a tenant's own engine, a version or a long prompt | Homes follow from the model's name, and only another cell had such an engine | Those refusals are marked, and the first router tries the next cell |
| 404, which clients do not retry, for a model whose only cell was lost | The first cell had never had the name | 503 while another cell is remembered to have it |
| A purge was confirmed without a lost cell | Routers pass on only the peers that answer, so a newer cell never heard of it | Each confirmation names the cells that its router knows |
| Large bodies waited past ten seconds for a slow link, if no other cell had the model | Nothing ended a wait in the link's line | The deadline does |

**Rejected.** Telling other cells of each engine's tenant, version and window would spare the detours, and the refusal that each one logs. But the first router would have to tokenise,
and what cells tell each other would grow with their tenants. Passing on lost peers' addresses would bring back a cell that had just been forgotten.

**Test.** `tests/cells/test_cell_differences.py`.
