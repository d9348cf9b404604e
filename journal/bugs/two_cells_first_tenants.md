# Two cells can each record another first tenant

**Found by** an independent test (by a model). It is open.

**How it shows.** Two tenants send their first requests at once, to cells 80 ms apart whose engines ignore salts. Both are answered, and from then on everyone gets a 403. Nothing leaks.

**Cause.** A bridge asks only its own cell's routers before it records a first tenant. The record is on the weights and crosses between cells, so two of them merge into a contested one.

**Options.** Keeping records within a cell would hand an engine that moves between cells to a second tenant. Asking every cell first is safe, but a lost cell would then hold up the first request.
