# Resuming at the last token gave a whole answer for one token

**Found by** an independent test of clients (by a model).

**How it showed.** A tenant had many times its limit of output, and the log showed little of it.

**Cause.** A Responses stream's last events repeat the whole text, which was decoded again and not counted.

**Fix.** It is estimated, charged and logged.

**Test.** `test_text_that_a_resumed_stream_repeats_is_counted` in `tests/tenants/test_accounts.py`.

**Cost.** A client that resumes such a stream pays again for the text that it gets again.
