# A drain broke the answers of Python's HTTP/2 client

**Found by** an independent test of recorded traffic under faults (by a model).

**How it showed.** On SIGTERM, OpenAI's Python SDK with `http2=True` lost its running stream at once.

**Cause.** The router sent GOAWAY when the drain began, as the protocol intends. Python's `h2` takes no frame after one, and loses all that it read together with that frame.

**Fix.** A connection gets its GOAWAY once its answers have ended, or when it sends another request, which is still served. So a gateway learns of the drain as soon as that matters. A connection whose requests all come straight from Python, by their headers, gets none beside an answer. Its new requests are served for a tenth of the drain, and then get 503. It ends with a lone GOAWAY, without the PING that hyper puts behind one.

**Test.** `test_a_drain_lets_pythons_http2_client_finish_its_stream`, `test_a_drain_breaks_none_of_the_answers_on_a_busy_python_connection`, and for gateways `a_draining_router_tells_an_http2_client_at_its_next_request`.

**Cost.** A Python client whose connection is never idle keeps a stopping router for 30 s longer, and is then refused until its longest answer ends. One that hides its `User-Agent` and sends a request beside a running answer still breaks.

**Other ways.** Holding every GOAWAY would have a gateway send requests for the whole drain. Nothing but a GOAWAY or a close makes Python open another connection.
