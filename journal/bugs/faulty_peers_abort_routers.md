# A faulty peer could abort a router, or fill its memory

**Found by** a review of 0.3.0's code (by a model). None of these was reproduced on running nodes.

| Input | Harm | Fix |
|---|---|---|
| A worker's counts of tokens overflow their sum | A `clamp` in the router's metrics panics | `Update::bounded` caps each count as it arrives |
| A worker reports a time near `Duration::MAX` | A sum of times panics | The same, at 30 days |
| Another router's course has a fill of NaN | The next drain multiplies a time by it | Such a course is dropped from its pulse |
| A client stops reading, while its bridge reports progress | Reports weigh nothing, and pile up | For a reader that is behind, a report replaces the last of its kind |
| An engine's events each have a new field or answer | A fold counts only what answers say | Its memory is measured after each MiB, and the engine is asked for a whole response if other things take 32 MiB |
| Another cell ignores a reply's window | Its parts pile up | The reply ends once more is unread than a sound sender could have sent |

**Cost.** Two atomic operations for each part of a reply from another cell.

**Tests.** Each fix has a unit test beside it. All but the fold's test the new function alone, so none of those could be seen to fail before.
