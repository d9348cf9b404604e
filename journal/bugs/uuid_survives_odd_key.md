# A picture's id reached the engine

**Found by** an independent test of field reports (by a model).

**How it showed.** Engines look media up by a client's id, in a cache that all tenants share. A `uuid` got through beside a key named `$serde_json::private::RawValue`, and one tenant's picture
answered another's question. SGLang's `image_url.content_hash` was never removed.

**Cause.** The scrub returned the same value for "no ids" and for any error, and the messages then went as they came. It also passed on any part that it could not parse, such as one
with a lone surrogate in a key, and skipped messages in which a search for substrings found nothing.

**Fix.** `bridge/scrub.rs` copies every chat's messages, and an error is a 400. It writes the JSON itself, so keys keep their order, and repeats are each scrubbed. It looks only in parts and
their media, since a `uuid` in a tool's arguments is the user's own text. Lists of ids at the top level are removed too.

**Tests.** Those of `bridge/scrub.rs`, and `test_no_id_of_a_picture_reaches_the_engine`.

**Cost.** About five more passes over each chat's messages in the bridge.
