# A drain breaks the answers of Python's HTTP/2 client

**Found by** an independent test of recorded traffic under faults (by a model).

**How it showed.** On SIGTERM, OpenAI's Python SDK with `http2=True` lost its running stream at once.

**Cause.** The router sends GOAWAY when the drain begins, as the protocol intends. Python's `h2` takes no frame after one.

**Open.** Holding the GOAWAY until a connection's answers have ended would mend this. But a gateway's connection is never idle, so it would send new requests for the whole drain and then lose them. We did not try it. The SDKs use HTTP/1.1 unless told otherwise.

**Test.** `test_a_drain_lets_pythons_http2_client_finish_its_stream`, expected to fail.
