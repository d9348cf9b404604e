# A request held back from the last sound engine until that was full

**Found by** an independent test of [the last call](second_ask_blocks_next_request.md) (by a model). It was a regression of that fix.

**How it showed.** One of two engines hung with a request. Later requests took the other's eight seats, and the first was refused.

**Cause.** The last sound engine gets all new requests, and nothing kept a seat for the one that spared it.

**Fix.** The request asks as soon as half of that engine's seats or memory are in use.

**Test.** `such_a_request_asks_the_last_engine_before_that_fills`.

**Cost.** A slow request can still stall the last engine if that is half full, as it always could before.

**What is left.** A vLLM without `--engine-seats` shows its seats only once they have filled, and any engine can fill between two reports. The last call stays, since this costs the few requests of one step, and a stalled fleet cost all.
