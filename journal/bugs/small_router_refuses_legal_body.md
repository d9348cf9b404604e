# A small router refused legal bodies

**Found by** an earlier check (by a model).

**How it showed.** With `--request-mib 64`, a plain prompt of 1.3 MB got 413.

**Cause.** Before it was parsed, a body was charged what tokenising the worst text of its length could need: 112 times its size.

**Fix.** It is charged in two stages. Parsing and rendering count by its length and its brackets. Tokenising counts by the longest stretch of the rendered text that has no cut, which is known by then. Ordinary text is taken a page at a time.

**Test.** `test_a_small_router_serves_a_body_that_it_has_room_for`, `test_a_small_router_counts_only_the_part_of_a_text_that_it_cannot_cut`, and `crates/prompt/tests/peak.rs` for each stage.

**Cost.** A text that cannot be taken in steps visits a thread once more. So do `/tokenize` and `count_tokens`, which at first were left out and now take the same two stages: `test_a_small_router_counts_the_tokens_of_a_body_that_it_has_room_for`.

**Later.** `tokeniser_keeps_scratch.md` covers the working memory that the tokeniser kept outside the limit.
