# A long hot prompt never spread

**Found by** an independent test of the core (by a model).

**How it showed.** One cached prompt of 260,001 tokens was asked for at 1.7 times the rate at which a worker can read
it. One worker took everything, and 25 to 50% of the requests were refused while two idled. On a slower machine the last
of [a crowd](crowd_freezes_worker.md) were refused in the same way.

**Cause.** A hit's real cost is to verify and read every block, and that was in no load report, so the holder looked
idle. A copy was priced at 4.2 s. The holder's late pongs were then taken for a congested network, which made copies
dearer still.

**Fix.** A worker counts the tokens of the prompts that it takes, and reports how far their rate is past 400 times its
pace of computing. That is 6 million a second, or about a sixth of a core. The score charges that multiple of what a
copy of the prompt would cost, with the network's part. So a copy wins at about 9 to 12 million tokens a second,
whatever the prompt's length and the network's delay. All 4,700 requests were then answered, by three workers evenly,
and so were all 900 of the crowd.

Tokens are counted as jobs arrive, so a worker that is still copying the prompt shows its load at once. Timing the reads
would follow the machine, but the core has no clock, and the signal would come only when the pongs are already late.
Putting the reads into the lane's backlog would not do either: the door holds a request for its best worker at 0.7 s,
long before a copy looks cheaper.

**Tests.** `a_worker_reports_reading_only_when_it_does_much_of_it` in `worker/tests/waits.rs`.
`a_long_prompt_is_copied_once_its_holder_is_busy_with_reading` in `routing/tests/waits.rs`.

**Cost.** Four bytes in a load report. A prefix that is read at over 9 million tokens a second takes memory on more
workers than it strictly needs. The target load is a fifteenth of that. A host that is over three times slower than
this one saturates before the price is reached.
