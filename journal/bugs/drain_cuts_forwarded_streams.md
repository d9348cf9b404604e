# A drain of a cell's last worker cuts the answers that came through other cells (open)

**Found by** an independent test of 0.3.0 (by a model). The cause is from a reading of the code.

**How it shows.** Only cell b served a model, and its worker was drained with 6 s of answers to go. All 4 streams that came through cell a stopped at once, and ended in an error 9.3 s later. Both unstreamed answers got 503, and `drain` exited with 0. The stream of b's own client finished on the same worker. SIGTERM does the same. In one run with a single model, a drain threw six sound streams into a cold cell, and one ended in an error.

**Cause.** A draining worker does not count in its cell's pulse (`router/src/dispatch/survey.rs`). When the pulse has no workers, `cells/src/dialling.rs` sends `InDoubt` to every open call, as for a death. `Journey::next` then drops the sound try, by `ask` or `leave`, before another has begun, since `reaches` still has the old view. The drained worker takes no new job. `Cells::doubt` does the same to the home's own clients if another cell serves the model.

**Proposed fix,** not tried. Keep the old try until a new one has begun. That should also fix [a short freeze](blip_refuses_forwarded_answer.md).

**Test.** `test_a_cells_last_worker_finishes_other_cells_answers_as_it_drains`, which is expected to fail.
