# Resuming a stream after a purge got a 400

**Found by** an independent test of recorded histories (by a model).

**How it showed.** A purge ended a stream with an error that asks for a retry. The same request with `Last-Event-ID` was called another request.

**Cause.** An event's digest hashes the prompt's last block key, which a purge changes.

**Fix.** Half of the digest's 32 digits now hold the tenant's seed. If that is not the current one, the router keys the prompt again under it, only
to compare. Hashing the tokens themselves would have made every stream tokenise what the memo had spared it.

**Cost.** Such a resume tokenises its whole prompt. The hash in a digest has 64 bits, and not 128. A stream of an earlier release cannot be resumed.

**Test.** `test_a_stream_can_be_resumed_after_a_purge` in `tests/clusters/test_purges.py`.
