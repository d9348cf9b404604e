# One stray chunk hid the blocks that 0.3.0 had stored

**Found by** an independent test of this round's fixes (by a model). It came from [telling block secrets apart](../secrets-between-stores.md), and was never released.

**How it showed.** Eight prompts that 0.3.0 had stored shared a system prompt. Their store was killed, one more such prompt was served, and the store returned. Each of the eight then hit 64 tokens instead of 960.

**Cause.** The stray had a known secret and the old blocks had none, so it was filed in the twin. Every read that shared its first block then went to the twin, which had only the system prompt.

**Fix.** If the plain blocks' secret is unknown, a read takes the twin only if that has as many. A twin that 0.3.0 made still always wins, since it shows that the plain blocks are another secret's. Offers and writes go where they did.

**Cost.** If the longer blocks are another secret's after all, the worker's check fails once, and it computes that chunk and writes it to the twin.

**Test.** `a_stray_in_a_twin_hides_no_longer_chunk_of_an_unknown_secret` in `crates/catalog/src/tests.rs`.
