# Tracing stopped a router that had no certificates

**Found by** an independent test (by a model).

**How it showed.** With a plain HTTP receiver and an empty store of certificates, as in the image, a router exited at its start.

**Cause.** The exporter's default client fails to build without the system's authorities.

**Fix.** The router builds the client itself, from whatever authorities there are. The image gets the build stage's bundle. The image itself was not built for this.

**Test.** `tests/operations/test_trace_receivers.py`.

**Cost.** With no authorities and a TLS receiver, the router starts, and its exports fail.
