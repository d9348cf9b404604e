# The successor of a llama.cpp with no owner was never tried

**Found by** an independent test (by a model) of 0.3.0.

**How it showed.** Packets to a llama.cpp were dropped for 12 s, in which a vLLM that ignores salts took its address. Both tenants were served, and one hit 1,984 tokens of the other's prompt. A swap behind a proxy did the same.

**Cause.** Every later check was only for the verdict `honoured`. Serving all tenants with no cache is a pass too, but its verdict is `ignored`, which counted as final.

**Fix.** [Any silence ends the engine's run](../strangers.md), as does a listing of another kind. That pass is also tried again on the usual schedule, and tied to the process by `/props`.

**Cost.** See that page.

**Test.** `tests/bridges/test_strangers.py`: a silence, a swap, and a change that only a routine trial shows.
