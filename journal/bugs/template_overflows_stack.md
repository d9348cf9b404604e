# One chat overflowed a router's stack, and others held its threads

**Found by** an independent test of the formats (by a model).

**How it showed.** With DeepSeek V4.1's template, 10,000 tool results aborted the router. Eighteen small requests to `/tokenize` froze it for every tenant.

**Cause.** minijinja's slices and sums only point at their operands. `list = list[:-1] + [item]` nested one level deeper for each message, and walking that took stack and time that no fuel counted. `/tokenize` and `count_tokens` also ran short bodies on an I/O thread with full fuel.

**Fix.** When a template is loaded, each slice and sum in a `set` statement gets a call that copies its list, as Python does, and the copy is charged. Both endpoints always run on the tenant's tokenising threads.

**Tried.** Copying only slices cured the crash. We then ran `trl`'s templates, less those for training, on eleven shapes of chat at three sizes. Sums alone still took 0.2 s on light fuel and 17 s on full, in DeepSeek's, GLM's, LFM2's and Mistral's. With sums copied too, none passed 30 ms or 2.5 s, in a debug build.

**Test.** `a_list_that_is_sliced_for_each_message_does_not_nest`. The real templates now include this one.

**Cost.** Building a list one item at a time takes fuel by the square of its length, so a few thousand results in a row are refused on stand-ins with that template. We use minijinja's unstable syntax tree, which the lock file pins.
