# A request that changed cells is billed twice

**Found by** an independent test (by a model).

**How it shows.** A link stalled for 4 s, and four answers of 20 tokens were logged as eight, with 160 tokens.

**Cause.** A home writes its line before it hands the answer to the link, and nothing takes the line back.

**Fix.** No home can know how much of its answer arrived, so the lines are set against each other when they are read. Each has a `cell_try`, with a random name for the request, the try's number and the token at which it began. `quillpath usage` counts the request by its last try, and an earlier one's output only up to where the next began. Computed tokens add up, as they do between workers.

**A stream that is cut for good** has no next try, so all that its home sent was billed. Each piece now carries the home's count of tokens. The first router logs the last that it passed on, in a line with `is_cut`, and `usage` counts no further. The test is `test_an_engines_stream_that_is_cut_for_good_is_billed_for_what_arrived`.

**Rejected.** Writing the line only after a receipt, which a killed router would lose. Reading the logs twice, which a pipe does not allow.

**Tests.** `test_a_request_that_two_cells_have_finished_is_billed_once`, which now asks `quillpath usage` in place of summing the lines, and `test_tries_in_several_cells_count_as_one_request_in_any_order`.

**Cost.** About 70 bytes a line, and a temporary file for logs of over 600,000 requests. Lines of 0.2.0 still count twice. So does such output in a tenant's limit for that minute.
