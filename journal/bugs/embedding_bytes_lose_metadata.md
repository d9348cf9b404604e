# Embeddings as bytes came without their shapes

**Found by** an independent test (by a model) of 0.3.0, on live vLLM 0.32.

**How it showed.** With `encoding_format: "bytes"` the answer was a 200 without the header `metadata`, which has the shapes, offsets, type and usage.

**Cause.** Only an engine's status, content type and body are relayed.

**Fix.** The request gets a 400 that names `base64` and `bytes_only`. Passing the header on would change messages between bridges, routers and cells, and it grows with the batch past the 32 KiB that a head may have.

**Cost.** A client that ignored the header must ask for `bytes_only`.

**Test.** `test_embeddings_whose_shapes_would_be_lost_are_refused`.
