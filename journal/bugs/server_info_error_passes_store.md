# One error decided what lies behind an engine

**Found by** an independent test of the fixes to the salt trial (by a model).

**How it showed.** One 500 from SGLang's `/server_info` let an engine with a store serve every tenant. One 503 for the question to our plug-in left a sound vLLM `backed`
for good.

**Cause.** Three callers each judged statuses in their own way, and two read an error's body as an answer. `backed` was never tried again.

**Fix.** `Engine::ask` serves all three. A refusal, such as 404, means that the engine does not say. A 408, 429 or server error fails the trial, which starts again. Only
three 500s in a row for the question count as a foreign connector, which may fail at it every time. `backed` is tried again like `unproven`, and an engine that merely
stops saying does not lift it. The health check also reads the settings again after an error, where it used to lose the window for that run.

**Tests.** `test_an_error_is_not_taken_for_having_no_store` and `test_only_a_lasting_error_is_taken_for_a_foreign_connector`.

**Cost.** An SGLang whose `/server_info` always fails stays `pending`, with the reason in the log, unless its bridge has `--trust-engine-cache`.
