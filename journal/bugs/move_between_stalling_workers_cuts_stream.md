# A move from a stalling worker cut a stream that would have finished there

**Found by** an independent test of the fixes to waits (by a model), in two forms.

**How it showed.** Two workers each stood still for 1.1 s of every 2 s. A stream on 200,000 tokens ended in an error, and a cold
prompt of 45,000 was refused. With one sound worker, three short pauses of the other cut one of its eight streams
(`three_pauses_cut_moved_stream`). Staying would have cost gaps of 1.1 s. [Counting long stalls](long_stalls_look_healthy.md)
exposed it, but shorter stalls did the same before that.

**Cause.** A move was priced with a copy from the very worker that stalled, which the new one gave up after 0.4 s of silence. It
then computed the whole prompt, behind the other moved jobs, or on a worker that had looked sound only because it was idle.

**Fix.** A job that would keep its deadline by staying looks for a worker as if its own held nothing. It moves only if it would keep
the deadline there. It never goes to a worker whose probes' round trips have varied by 0.2 s in the last 5 s. If the new one lags before a token, the job may go back, also after a move for silence, and then stays
for as long as it can. A job that would be late anyway moves as before, but to such a worker only if it has twice the time to compute what it would copy.

**What failed.** Going back alone kept the streams whole, but with gaps of up to 10 s, and a job that queues on a sound worker does not lag.
Fearing every worker made two new bugs, which another independent test (by a model) found: a prompt stayed on a worker whose shortage then
grew (`prompt_stays_on_worsening_worker`), and a stream on 36,000 tokens never left one (`stream_never_leaves_starved_worker`).
Taking a doubtful worker to be up to four times slower still cut streams where all lost five sixths of their time (`moves_still_cut_streams`),
and lost an unstreamed answer (`move_loses_unstreamed_answer`). Keeping the old attempt until the new one has a token would need no guess. So far [only a move for silence](silent_move_cuts_streams.md) does that.

**Tests.** The three that "outlast" stalls or pauses in `tests/routing/test_moves.py`, and three on slow workers in `routing/tests/waits.rs`.

**Cost.** A stream stays on a very slow worker if its prompt is over about 110,000 tokens and is nowhere else. It is slow there, but whole.
Any stream does if all links have a jitter of 0.2 s.

These rules, and their costs, have since been [replaced](lost_bet_shuns_sound_worker.md). The tests remain.
