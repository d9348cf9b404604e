# A prompt that was answered once aborted the router the second time

**Found by** an independent test of the formats (by a model), and with RoBERTa's vocabulary by one of answers.

**How it showed.** A prompt of 2 MB, mostly white space beside added tokens that swallow it, was answered. After the worker restarted, the same request killed the router.

**Cause.** A long text is first counted in slices, so that a hopeless one is refused cheaply. A slice saw the white space without its token, and counted it. The first request was read in small pieces and never met that check. The second was read again in one piece, where no error was expected.

**Fix.** The check is no longer part of reading, so what was read once can be read again. It also skips the runs that a token swallows, which ends the false 400 at `/tokenize`. Whether reading again needs another thread now goes by bytes, as a few blocks may span megabytes.

**Test.** `white_space_that_a_token_swallows_is_not_counted_on_any_path`.

**Cost.** One more pass over texts of over 1.5 MiB, for vocabularies with such tokens.
