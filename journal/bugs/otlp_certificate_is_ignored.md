# A receiver's authority was ignored

**Found by** an independent test (by a model).

**How it showed.** With `OTEL_EXPORTER_OTLP_CERTIFICATE` set, no span arrived.

**Cause.** The library reads none of the variables for certificates, and nor did the router.

**Fix.** The router reads that one and the two for its own certificate, for both protocols.

**Test.** `tests/operations/test_trace_receivers.py`, over HTTP and gRPC, with and without a client certificate.

**Cost.** A variable that names an unusable file now stops the start.
