# A cold home asks who has the conversation

## The problem

With `--cell-copies`, 16 of a lost region's 31 long conversations were computed again. A copy's cell is chosen by hash, but the client picks the surviving router, and that prefers its own region.
A drain without copies moved each conversation cold, with waits of 5.5 s at p90.

## Options

Only the last was built.

| Design | Verdict |
|---|---|
| Copy to every other region | The disk grows with the number of regions |
| While a region is lost, send whatever is cold to its heir | The survivors' own new conversations are cold too, and would leave their region for ten minutes |
| Tell all routers where each copy lies | Hundreds of thousands of entries at every router, which a restart loses |
| **Ask the heir how much of the prompt it lacks** | One round trip and one copy of the body, once for each conversation, and only during a loss |

Every router can name the heir, because the hash among the surviving cells does not depend on which was lost. A cell with a neighbour in its region used to copy only there, so a region's loss took both. It now copies outside the region too.

**None of the 31 is computed again,** and their first turns waited 0.5 s at the median and 1.2 s at p90. That is one run, with no distance between the regions.

I first counted a cell as lost once no route led to it. But for a moment each survivor believes that the other still reaches it, and that is just when its broken streams are resumed. A test failed once in two runs. A cell without a direct route now counts.

## Drains: built, and taken out

The same question went to a draining cell. If that had the prompt it answered, and the new home computed the prompt meanwhile as batch work. That followed the drain's own pace, and needed no shared block secret. The commit "Find a conversation's copies after a region's loss, and warm it before a drain moves it" has it.
I had tested only that it worked. An independent test (by a model) found five faults:

| Fault | What a second attempt needs |
|---|---|
| A tenant's removal did not stop the warming | The watch that every other request has |
| A request that its limits refused was warmed all the same, for nothing | To warm only once the draining cell has accepted, and only what that held |
| Prompts went to a draining cell that did not serve their model, in another region | To ask only a cell that could have been the home |
| A sick draining cell refused turns that the idle home would have answered | Its refusal must go back to the home |
| Warming counted as the home's backlog, and sent new conversations to the draining cell | To leave batch work out of a cell's queue |

So a drain still moves conversations cold, unless they have copies.

## A home that falls silent near the deadline

Only the home times a request, and silence takes 2 s to count as a loss, so a refusal could come after 10.5 s. [An earlier fix](bugs/cut_cell_refuses.md) had the home speak more often at the end, and was fooled by the first router's own stalls.
Links already count unanswered probes, and that count stands still with the router. Between the deadline and the tenth second, one missed probe is now enough.

## Without copies

Losing one of three regions at 60% refused none of the survivors' own turns, and 21.4% of the displaced ones, where an ideal fleet refuses 18.2%. The survivors' worst 30 s had a p90 of 1.4 s, which misses the aim of 1 s as before.
