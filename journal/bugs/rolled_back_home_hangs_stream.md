# A stream hung when its home came back as 0.2.0

**Found by** an independent test (by a model). 0.2.0 does not have it.

**How it showed.** A home's router was killed, and returned within 8 s as 0.2.0. An engine's stream got no token, error or end.

**Cause.** The first router asked it to resume the reply. That release skips the message, and the call has no timer.

**Fix.** The stream ends in an error if the new link does not know of kept replies.

**Test.** `test_an_engines_stream_ends_if_its_home_returns_as_a_release_without_kept_replies`. The suite has no build of 0.2.0, so the home returns as the build of `tests/next_release.py`, which greets as 0.2.0 does and skips that message.

**Cost.** None.
