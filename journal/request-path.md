# A request's path, beside its floor

Figures are ratios to 92908b1b from `bench/run router --parts request_costs`, on four cores that other builds shared. One binary varied by 30% between runs, so small gains cannot be told apart.
The floors are from an earlier study with minimal servers, where a seen request of 180 KB cost us 424 to 475 µs.

| | Floor | What sets it | Now |
|---|--:|---|--:|
| Seen chat | 0.5 | hyper with a runtime for each core, 155 µs, and naming and keying, 73 | 0.8 to 1.0 |
| Agent's turn | 0.15 | A seen chat | 0.26 to 0.38 |
| Refusal | 0.3 | The kernel delivers the body, and wakes the client | 0.35 to 0.5 |
| Bridge | 0.1 | Its kernel's share, and one copy | 0.4 |

| Change | By itself |
|---|---|
| [Histories](histories.md) | A turn, 0.37 |
| Printing a sum's terms one by one | A seen chat on Qwen3's template, 1.05 to 0.87, measured together with the runtime for each core, which left the embedded template's cost as it was. This had once been removed for gaining only 6% |
| Refusing from the head for a limit | A refusal, 0.96 to 0.5, and to 0.37 with a runtime for each core |
| Setting messages and tools aside in the bridge | 1,600 to about 1,050 µs, the latter from a profile |
| Dating served blocks by extent in the bridge | From there to 680 µs. It was 45% of what was left, and nobody had suspected it |
| No yield on entry if the thread has been idle | Within the noise |

**A seen chat misses its target.** The kernel is 21% of it, copies 11%, the allocator 7%, tokenising the new text 7% and unescaping 5%. No other part of ours is over 2%. A memo of raw strings could save 15% at most, and would have to hold every repository's text.
Reading past hyper had gained 5 to 7%. Neither was built.

**Limits.** A router's own copy of the counts may lack a refund, so it only decides whether to ask the arbiter before the body is read. Limits on tokens still need the prompt.

**The bridge** read the messages six times. It now skips them 64 bytes at a time, and takes the old path only if they have the name of a media id or an escape that could spell one.
If routers lack the template and the engine renders chats, the bridge still parses a converted chat whole to mark it. That case was not timed.

## What the body's passes cost

The same chat with only 1.2 KB shows the most that removing passes could gain. On an idle machine it cost 401 to 454 µs at 800 a second, the seen chat of 118 KB 560 to 654, and that of 92908b1b 616 to 809.
**So with no pass at all the ratio would be about 0.65, and the target is 0.5.** A refusal of 1.2 KB costs 126 to 138 µs, which is 0.29 of 92908b1b's long one, beside 148 to 153 for ours.

A later three runs were worse: 1.09 for the seen chat with a floor of 0.75, and 0.37 for the refusal with a floor of 0.30. So on an idle machine a seen chat costs more than at 92908b1b.

| Pass, on a busy machine | Share of a seen chat |
|---|--:|
| The kernel's copy, and hyper's pieces into one | 3.0%, 2.8% |
| Looking for a salt | 2.1% |
| Unescaping, checking UTF-8, and the copy into a template's string | 4.9%, 0.3%, 2.2% |
| The template's output | 1.4% |
| Naming and finding pages, and copying their keys | 3.9%, 1.6% |
| Tokenising and chaining the new text, which the short chat has too | 9.0% |

The rest is over a thousand functions, each run once on a thread that has slept, from cold caches. Filling fewer threads would cut that, and no pass would.

| Tried | Gain by itself |
|---|---|
| One scratch buffer for each thread's parsers | None that could be measured. Kept |
| Stacks of freed blocks, so that a body's buffers are warm | 0 to 3%, and none for a refusal. Not kept |
| Having the kernel drop a refused body unread | Not built. It could gain at most a tenth, and only on HTTP/1.1 without TLS |

## Threads, pages and buffers

We guessed that the runtime for each core was why a seen chat costs more than at 92908b1b, since its answer now wakes two threads. The commit "Try what a seen chat's threads, pages and buffers cost, each behind a switch", on the branch `seen-chat-trials`, tested that and the other cheap ideas.
These are CPU-µs at 800 a second, in three runs in turn on an idle machine whose speed drifted by a third.

| By itself | Seen chat | Over 92908b1b's in the same run | Refusal |
|---|---|--:|---|
| 92908b1b | 522, 662, 693 | | 397, 485, 493 |
| As it is | 520, 689, 774 | 1.00 to 1.12 | 155, 152, 192 |
| One shared runtime, as 92908b1b has | 618, 762, 766 | 1.11 to 1.18 | 172, 239, 203 |
| Clients and links all on one thread | 477, 605, 556 | 0.80 to 0.91 | 128, 156, 133 |
| Clients on one thread, and links on another | 494, 690, 558 | 0.81 to 1.04 | 129, 162, 136 |
| Huge pages from the start | 549, 743, 621 | 0.90 to 1.12 | 152, 195, 166 |
| Never forcing freed memory back | 586, 742, 666 | 0.96 to 1.12 | 157, 187, 147 |
| Reads of up to 256 KiB, in place of 32 | 649, 786, 593 | 0.86 to 1.24 | 151, 195, 170 |
| One thread, with the last three | 499, 599, 533 | 0.77 to 0.96 | 140, 150, 130 |

**The guess was wrong.** The shared runtime is worse, and on a busy machine both releases slept about 5.3 times a request. So the excess of 11 to 18% is work that the path has gained since.
A profile beside 92908b1b's shows no large part: the search for a salt is 1 to 2%, copies went from 7.7 to 9.0% of user time, and the rest is spread thin.

Only filling one thread gained in all three runs. **None was kept.** That one needs connections that move to other threads when the load rises, or a pool that opened at a quiet time would have one core.
Everything together still leaves 0.77 or more. Half would need both that and no passes over the body, so we take the target to be out of this design's reach at light load.

## Twice the load

If a refusal costs r answers, a router that must refuse the rest of twice its load answers (1 - 2r) / (1 - r) of its most. So 90% needs r under 0.09, which holds for streamed chats and not for answers of one token.

| One thread, share of its most, single runs | Seen chat, one token | Turn, one token | 200 tokens |
|---|--:|--:|--:|
| Refused after 250 ms in the old line | 63% | 79% | 98% |
| Refused on arrival once the line is full | 57%, 59%, 63% | 75%, 82% | 109% |

So refusing at once gained no answers that we could measure. It stays because it tells clients sooner, and the old way refused in bursts: for its first two seconds of refusing, under ten requests a second were answered.
Giving refusals only a tenth of the CPU would meet the figure for a while, by making them late. A quiet tenant was never refused, and waited under 20 ms at p99, but 1 to 2 s in runs that included the flood's start and its 10,000 new connections.

**A wrong guess.** Turns first kept only half. The benchmark let refused turns lengthen their conversations, so each answer had three times the new text. It now repeats a turn until that is answered, as agents do, which also makes the overload's turns cheaper than fresh ones.
