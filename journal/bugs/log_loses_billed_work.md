# A killed router lost finished answers' lines, and a dead worker's compute was not logged

**Found by** an earlier check, and again by an independent test of tenants (by a model).

**How it showed.** Clients had whole answers that were in no log. A prompt whose first worker was killed three quarters through was logged as computed once.

**Cause.** Lines were written four times a second, after the answers had gone. A worker told its count only with the first token or a cancellation.

**Fix.** One thread writes lines as they come, as many at a time as wait, and an answer's last bytes wait for its line. They do not wait while the disk fails or hangs. A stand-in reports its count every 1,024 tokens. An engine never says how far it is, so a bridge reports what it has sent it, which is what a cancelled request pays too. If the engine fails with the prompt or turns it down, the bridge takes that back.

**Test.** `test_a_line_is_in_the_file_before_its_client_has_the_whole_answer` and `test_what_a_killed_worker_had_computed_is_logged` in `tests/tenants/test_accounts.py`. For bridges, `test_what_a_killed_bridges_engine_had_computed_is_logged` and `test_a_prompt_that_an_engine_turns_down_is_not_billed`.

**Cost.** With a log, each answer's end waits for one open and write on another thread, up to 1 s on a slow disk. An engine's batched stream may end one batch later. Lines are not synced, so a power cut can still lose them. A busy stand-in sends 15 more small messages a second, and a bridge one more for each request and slice.
