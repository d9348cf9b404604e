# Five runs of the cells' fault check (open)

`bench/run faults --cells` ran four times in a row after 0.2.0, at 50% load, on a busy machine. No check was changed. Each run had about 27,000 requests. No answer was wrong, and the promises on blocks, tenants, five seconds and ten seconds held in all.

| Run | Breaches |
|---|---|
| 1 | A paused cell's prompt was only half warm in the next |
| 2 | None |
| 3 | Two refusals with room: one after a cell's pause, and one in a cell that was cut off |
| 4 | One refusal with room, in a cell that was cut off |

## The refusal after a pause

A router [counted its pause against a request from another cell](moved_request_aged_by_homes_pause.md). That was fixed after these runs.

## The refusals in a cell that was cut off

Both are [the known bug](cut_cell_refuses.md), and came during the purge that has one cell cut off both ways for 9 s. Each was an unstreamed request of 36,000 tokens, sent to that cell's router 2 to 3 s into the cut, and refused after 9.3 s.

That cell had to take every context that came to its routers. Around the cut, its three workers computed three other contexts of 30,000 tokens cold in run 3, and five in run 4. Each takes a worker 2 s. Those that were answered waited up to 7.1 and 8.9 s, and the other cells' waits for such a context were at most 4.1 s. In the 11 s after the cut was noticed, the cell computed 85% and 79% of what its workers can. So there was room, but little, and the record does not show what went before the refused requests in their workers' queues.

## The half-warm prompt

The cause is not established. The check saw every block in the other two cells' stores, taken together, and paused the prompt's cell at once. A worker of the next cell then loaded 2,048 tokens and computed 2,209, where the check wants under half. It answered rightly, after 2.5 s.

- **Not a slow store, and probably no eviction.** That cell's stores answered the checker within 3 ms meanwhile. Other copies that were followed around then lasted 10 s or more.
- **A copy comes in parts,** one from each store. Of 70 prompts that were followed with no fault, six were seen partly copied, two of them with just 2,048 tokens. The rest followed within 60 ms. One prompt, at the run's start, had no copy after 2.5 s.
- **Some prompts go to both other cells,** as three of those 70 did. One whole copy then satisfies the check, while the pause may cut the other short. That fits the record, which does not say what each store held.
- **A whole copy is nearly always used.** Ten more pauses, made 1.5 s after the last prompt, moved 65 prompts. Of the 61 whose next cell had held a whole copy, 59 were warm, and two wholly cold. Those two were not traced. They may have been evicted, since the stores were full. One more went to the cell without its copy, and three had no whole copy. None was half warm in this way.

A copy that is missing costs a recompute, which the README lists under `cut_cell_refuses`.

## A fifth run, with that fix

It used a development build on nine cores. No answer was wrong or late, and nothing was refused around the pause. It had four breaches, of kinds that had come before.

- **A refusal with room.** A stream of 36,000 tokens was sent to the same cell 2 s before that cut, and refused after 9.3 s. Two others like it were computed cold there, and waited about 7 s.
- **A cold prompt.** A killed cell's prompt was wholly computed again, in 0.4 s. The record does not say whether the cell that took it was the one with its copy.
- **Late credit, twice.** Both routers of a cell that was cut off left one store's blocks out of one look, and had them at the looks before and after. The store had them at each of its own looks. That is just what [was seen before](cut_cell_refuses.md), and the cause is still unconfirmed.

## A sixth run

On three shared cores, with 27,546 requests, nothing was refused with room. One prompt had no copy in another cell after 5 s, and was therefore cold once its cell was killed. That was not traced.
A router orders each copy once, 0.5 to 1 s after the turn, and nothing repeats an order that came too early or was dropped.

## Looking for the missing copy

At 5850f79a we planted one or two prompts a second beside the check's traffic, and timed each one's copy.

- **With no fault,** all 599 had a whole copy in another cell within 1.2 s.
- **The step before `kill-cell` pauses a store,** so we guessed at a link that was slow to return. In 22 such pauses, each miss came during a pause, or so soon before the next that it hid the answer.
- **A copy that a fault interrupts is lost,** as the manual says. But the check plants its prompt only 3 s after all is well.

So it did not repeat, and no fix was made. Two causes still fit. The sixth run came before [the fix to eviction](../store-eviction.md#used-once), and a tenant's new blocks could then evict each other.
Or, on three shared cores, the worker saved the blocks after the router's only order. Here that saving took up to 0.4 s, and the order comes after 0.5 s at the earliest.

Two whole runs of that build had every copy, and one breach each of another kind:

- **A refusal with room,** again in the cell that `purge-while-cut` cuts off. It was a stream of 36,838 tokens, sent 0.4 s into the cut. The cell's three workers computed five other such contexts meanwhile.
- **Late credit,** in the run with the extra prompts. Both routers left a store out of one look, between two looks at the store that were 0.49 s apart. That record has eight cases in which a store was seen to lack a chunk, and had it again at the next look.
  So stores do evict and regain chunks that fast, and the routers were most likely right. The check now also asks a store as soon as a router ceases to credit it (49f44ac1). It excuses nothing more.
