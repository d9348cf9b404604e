# One slow step cut every stream of a fleet

**Found by** an earlier independent check (by a model), on live vLLM.

**How it showed.** A request with `logprobs` made vLLM compile a kernel for 15 s. Its bridge took the engine for hung and ended its streams. The router sent the request to the other engine, with the same result. A slow adapter did the same to a prompt of 1,900 tokens.

**Cause.** One state stood for dead, frozen, hung and slower than predicted.

**Fix.** There are two. An engine that does not answer is *lost*, and its streams end within 10 s. One that answers but takes no step has *stalled*: it loses its credit after 2 s, and after 3 s is the routers' last resort and gets nothing more from its bridge. It keeps its answers for 90 s. A request with no token that is in a stalled engine asks one other engine, and keeps the first as a spare. Whichever begins first answers it.

**Test.** `tests/bridges/test_stalls.py`, with the seeded mix at its end, and `routing/tests/engine.rs`.

**Cost.** A stream on a scheduler that really has hung waits 90 s, where it waited 9. A request that stalls its engine can stall one more, and its prompt is then computed and metered twice.

**Tried and rejected.**
- Moving the request, as an earlier commit did. A prompt that takes 7 s on any engine moves at 3 s and misses its deadline, though the first engine would have answered.
- Never moving it. The requests in a hung scheduler are then refused beside an idle engine.
- Calling a stalled engine down. A fleet of one then refuses, within a second, requests that would begin in two. It is called down after 30 s.
- Steering by a longer predicted wait. Routers hold such requests, and holding counts towards an overload.

**A test was replaced.** The bridge's test of a hung scheduler wanted a job to fail within 5 s of a hang, which no bridge can tell from a slow step. It now wants the credit gone and the router told in the same time. New tests keep the ten seconds for requests in a hung scheduler and for streams on a frozen engine.

**What the seeded mix found.** Requests that waited behind a slow step made the engine look full. The slow request was then moved for want of a seat, which is not counted, and reached three engines of three. Now an engine whose counter stands still is not full, a request that the engine has taken is not moved for a seat, and nothing in a quiet engine moves except by the counted way.

**What it cannot show.** The first mix had grammars of 4 s, kernels of 3.5 s and adapters of 2.5 s. Over six seeds of 90 requests it lost 5 to 7 that round robin happened to answer, and 1 after those changes. A grammar whose engine stalls just before it is compiled needs 4 + 3 + 4 s, wherever it was sent, so that comparison rests on luck. One test has 1.5, 2.5 and 1 s, which leave time to begin again. The first mix is [an expected failure](second_ask_blocks_next_request.md).
