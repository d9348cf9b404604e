# A cut response without a length looked whole

**Found by** an independent test (by a model), with a scripted engine.

**How it showed.** A server that ends its responses by closing, as in HTTP/1.0, died within an unstreamed one. The client got status 200 with half of the JSON.

**Fix.** Such a response must be whole JSON, or another engine is asked. Those with a length or chunks need no such check, and a stream must end in `[DONE]` anyway.

**Test.** `tests/bridges/test_engine_framing.py`.
