# A refused body was quoted to the next request

**Found by** an independent test (by a model), with a scripted engine.

**How it showed.** A server answered 413 without reading the body, and kept the connection. It then took that body for the start of the next request. Beside a stream of such refusals, 41 of another tenant's 200 requests got a 400 which quoted the first one's prompt.

**Cause.** The server breaks HTTP's rules, but Python's own does so unless its handler takes care, so a home-made proxy may. The bridge took a body that its kernel had accepted for one that had been read.

**Fix.** A connection that has carried a body is used again only after a success. Each error costs one new connection.

**Test.** `tests/bridges/test_engine_framing.py`.
