# A small router refused legal bodies

**Found by** an earlier check (by a model).

**How it showed.** With `--request-mib 64`, a plain prompt of 1.3 MB got 413.

**Cause.** Before it was parsed, a body was charged what tokenising the worst text of its length could need: 112 times its size.

**Fix.** It is charged in two stages. Parsing and rendering count by its length and its brackets. Tokenising counts by the longest stretch of the rendered text that has no cut, which is known by then. Ordinary text is taken a page at a time.

**Test.** `test_a_small_router_serves_a_body_that_it_has_room_for`, `test_a_small_router_counts_only_the_part_of_a_text_that_it_cannot_cut`, and `crates/prompt/tests/peak.rs` for each stage.

**Cost.** A text that cannot be taken in steps visits a thread once more. So do `/tokenize` and `count_tokens`, which at first were left out and now take the same two stages: `test_a_small_router_counts_the_tokens_of_a_body_that_it_has_room_for`.

**What stays.** After one giant word the tokeniser keeps up to 85 MiB for each thread, outside the limit. Its pool is private, and is freed only with the whole vocabulary. Loading that again after each such word would take more memory than it frees, and let any client make a router do so.
The library's model cannot be cloned either. `a_giant_word_leaves_no_memory_behind` is expected to fail, as `tokeniser_keeps_scratch`.
