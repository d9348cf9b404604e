# A request that changed cells is billed twice

**Found by** an independent test (by a model).

**How it shows.** A link stalled for 4 s, and four answers of 20 tokens were logged as eight, with 160 tokens.

**Cause.** A home writes its line before it hands the answer to the link, and nothing takes the line back.

**Open.** No fix has been tried. A second try's line could name the one that it replaces, and how much the client had already. `quillpath usage` would then need two passes over its input.

**Test.** `test_a_request_that_two_cells_have_finished_is_billed_once`, which is expected to fail.
