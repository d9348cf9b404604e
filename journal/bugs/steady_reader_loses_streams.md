# A steady HTTP/2 reader lost accepted answers

**Found by** an independent test of 0.3.0 (by a model). It was new in 0.3.0.

**How it showed.** A client asked for 200 answers of 36 KB on one connection, and read it at 150 KB a second. 79 were reset.

**Cause.** The first stream that was woken took all of the connection's room, so a round of all streams took longer than 30 s. Each piece had 30 s, and its wait for other streams counted against the client.

**Fix.** Streams that wait for the connection share its room evenly in each round. A response is given up in only two cases: the whole connection has carried under 32 KiB of data in 30 s, or the stream's own window has been shut for 30 s after all its bytes were written. Pings do not count as data. The time is counted in 16 looks, so a pause of the router uses up only one.

Even shares alone were not enough. On a link of 2,000 bytes a second, 256 streams cannot each have 32 KiB in 30 s.

**Cost.** On a link that is the bottleneck, frames can be as short as 1 KiB, and answers finish together and not one after another. Those short frames [cost some slow readers their answers](small_frames_reset_steady_readers.md). A stream may now be read a byte at a time while its connection carries others. It then keeps its own tenant's memory.

**Tests.** `a_client_that_reads_steadily_loses_no_answer_however_many_share_its_link`, `a_short_answer_does_not_wait_for_each_long_one_to_fill_the_output` and `pings_do_not_keep_an_answer_whose_client_takes_none_of_it`.
