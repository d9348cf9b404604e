# Weights that were reloaded in place shared a stream with the old ones

**Found by** an independent test (by a model), on live vLLM 0.32.

**How it showed.** After `reload_weights` on one of two engines, 18 of 18 moved streams were neither engine's answer.

**Cause.** A request for the base model took the latest print, which could be a minute old.

**Fix.** One short prompt is repeated before each move or split, and up to once a second as streams begin. A move, a split and a stream on an idle engine wait up to a second for it.
A difference far beyond rounding withdraws the print at once. Streams' trails drop a print that the bridge no longer holds.

**Still open.** The bridge does not notice a reload until its next probe. A slight change shows only after a whole new print, which takes 3 s on a CPU. The old print is used until then.
Withdrawing it at any difference would end sound streams, since rounding changes with each batch. Having every stream wait would add a step of a busy engine to its first token. Neither was tried.

**Tests.** `test_no_stream_is_finished_by_weights_that_were_reloaded_in_place`, `test_weights_that_are_reloaded_in_place_are_not_split_with_the_old_ones`, and `test_the_old_weights_finish_no_stream_of_an_engine_that_has_reloaded`, whose reload in mid-stream is expected to fail.

**Cost.** One short step before a move, each half of a split, and the first token on an idle engine. `--weights-version` avoids it.
