# A woken bridge still said that its engine was empty

**Found by** an independent test (by a model). No release had it.

**How it showed.** A group's bridge was told `/emptied`, and was paused while its mate served the tenant. It woke and confirmed a purge, whose prompts then hit.

**Cause.** A fix for [another bug](purge_of_only_engine_never_ends.md) believed `/emptied` until that bridge's own next request. But a mate can fill the engine too, and so might a cancelled request that it is still computing.

**Fix.** That fix was taken back.

**Test.** The tester's script. The code that it caught is gone.

**Cost.** The other bug is partly open again. There a purge fails, which is the safe way to be wrong.
