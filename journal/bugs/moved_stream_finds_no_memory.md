# A stream is cut if its worker dies and all others are past their memory

**Found by** an independent test of waits (by a model), as a lead with no script. This case was made from its description, and repeats.

**How it shows.** Two streams on prompts of 1,600 blocks lose their worker. The only other holds 3,000, of which a third stream pins 1,600. One moves there and finishes. The other ends in `event: error` after 9.3 s, and its client can resume it later.

**Cause.** An accepted answer may take a worker [past its memory by one prompt](moved_stream_behind_larger_one.md), and no further.

**Fix.** Streams take turns. An accepted answer that has found no room for 3 s is sent anyway, and the stand-in hands back the streams that have run longest until it is past its memory by only one prompt. Those then do the same.

**Tests.** `tests/overload/test_full_memory.py`. The last is expected to fail.

**Cost.** Two flags in a job's terms. Streams that lost no worker can pause for 3 s and the time to bring their prompts back.

**Tried.** Letting such a stream wait past its deadline. It then always finished, but the simulator's fault schedules found waits of 12 s. Handing back every kind of answer lost [unstreamed ones](displaced_answer_is_refused_late.md) and [those of 0.2.0 routers](displaced_stream_is_cut.md).

**Given up** beyond that. Any number of workers can die, and each stream needs its whole prompt for each token. Once bringing all those prompts back takes over ten seconds, some stream must be cut or be late.
