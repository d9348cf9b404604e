# An engine's leak was forgotten while its address was out of DNS

**Found by** an independent test (by a model).

**How it showed.** A barred engine left its DNS name for 5 s and returned. One tenant then hit another's prompt.

**Cause.** Bridges kept an engine's past only in memory, and only while it was listed.

**Fix and tests.** Those of [restart_forgets_leak](restart_forgets_leak.md).
