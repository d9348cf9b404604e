# A tenant's only request is refused as a flood of long prompts begins (open, but rare)

**Found by** an independent test of floods (by a model). 9bb35fe has it too.

**How it showed.** On four stand-ins, one tenant sent cold prompts of 100,000 tokens at twice the fleet's pace. Two others each sent one of 45,000 at a time, which is under their share.
In 4 runs of 4, one or two of those got 429 after 9.3 s.

**Cause.** Jobs are labelled when they are sent, so the flood's first ones show no backlog. Once they had aged, only a job of a quarter of their length could pass them.
A job that was nearly done also came to count as short, and lost the right to pass.

**Fix, in part.** A long job that is overdue, or any that has aged, passes the long jobs of a heavier tenant. Heavier goes first by open requests, and then by usage. Between tenants that are not heavy, it passes only a longer job.

| In the simulator | Refused |
|---|--:|
| Before, in 160 runs of 16 kinds | 48 |
| Passing on half of the usage, in the same runs | 8 |
| Passing on lower usage, in 120 runs of the four worst kinds | 12 |
| That, or on not being heavy | 10 |
| That, and aged short jobs too | 4 |
| That, but never passing a shorter job | 10 |
| That, but never passing a shorter job of a tenant that is not heavy, which was kept | 3 |

**What is left.** In the traces of those three, both quiet tenants' jobs were at one worker. Each lets the flood go first for 2 s, and one waits for the other too.

A second cause was a router that had served little, and so gave the flood's first prompt a lighter label than a quiet tenant's. [That is mended](../forgiving.md#a-floods-first-huge-prompt).

**Tests.** `tenants_only_requests_are_seldom_refused_as_a_flood_of_long_prompts_begins` in `sim/src/overload.rs`. The one beside it, which allows none, is expected to fail. `test_a_tenants_only_request_is_answered_as_a_flood_of_long_prompts_begins` in `tests/test_shares.py` keeps its mark, though it usually passes.

**Cost.** A bit for each flow in a load report. A heavy tenant's cold prompt gives way more often. On eight simulated workers at 95% of the ceiling, an earlier form of the rule changed little.
