# Tests of the file, drains and the request's story

An independent test (by a model) did a platform engineer's jobs with stand-ins and scripted engines. It read the manual first, and then the changes.

## Found and fixed

| Find | Cause | Fix |
|---|---|---|
| One edit replaced an engine and set `weights-version` to v2. The new engine answered requests for v1 | The list was applied, and the other key only drew a warning | While a key that reaches the bridge awaits a restart, no engine changes. Refusing every edit that needs a restart would let a router's key freeze the list |
| While an engine passed between two bridges, `drain` of its new name exited with 0 and an answer was still running. Its URL was refused as ambiguous | The order covered the group's id, but the wait covered only the name | Both cover every worker with that id |
| A forwarded request took 403 ms. `quillpath request` explained 1.4 ms, and blamed the worker | The total counts from the first router, and the stages from the last | It prints the difference as a stage. The log's line is unchanged |
| A moved answer was "answered by" the worker that had died, and a drain was "a worker was too slow" | The line's worker is the first, and a drain counts as `slow` | Words only. `slow` is also a metric's label |
| The prompt box said only that a model is unknown, though another cell served it | Errors lacked the note that other cells were not asked | They have it |

## Left

- `--undo` fails for an engine that is not linked, unless it is given the name of a worker of one rank and no group. It works once the engine is back.
- `check` prints an engine's URL as it is written, with any password. Bridges ignore that part.
- In cells, a try that was given up is logged as `cancelled`, as if its client had left.

## The group's id now covers the host

Only drains and the census's witnesses use it. An engine's record of its owner has its own key, which covered the host already.
By reading, a loopback engine's drain does not follow it to a bridge with another host name, such as a container that is made again.

## What held

- Drains under six streams: of the only engine, of both of two, of two of three, and of the only one that could finish a moved stream. Every answer was whole and right.
- Either side of a split, on both kinds of engine, and a cell's only worker. No request failed.
- A router that was killed or paused, a router that lost the worker, and a cell that was cut off: each gave 1. With another router cut off from the worker, it gave 0 only after the worker's job had ended.
- A drained worker and a drained bridge were each killed eight times under load, and got none of 5,018 requests. A drain outlasted a Helm upgrade that replaced every pod.
- Stages added up to the total for queued, late, refused and abandoned requests. No line had a prompt or a key.
- With one of three cells overloaded, clients saw 99.6% refused, and so did another cell's page.
- Every folder in tests/releases still opens.

Not tried: a network that enforces policies, Grafana, and `$(QUILLPATH_NAME)` in the log's path, which the stand-in for the kubelet does not expand.
