# Short frames get a steady reader's answers reset (open)

**Found by** an independent test (by a model) of [the fix for steady readers](steady_reader_loses_streams.md), which caused it.

**How it showed.** Node's `http2` piped 100 answers of 108 KB into sinks that shared 150 KB a second. About 60 were reset, though none went unread for 5 s.

**Cause.** Streams that waited for the connection got frames of 1 KiB, and those that came first got 16 KiB. This client takes a frame from each stream in turn, and reopens a stream's window only after 32 KiB. With short frames that took over 30 s.

**What was tried.** A turn of at least a whole frame. That client then lost 1, 0 and 1 answers in three runs, where 0.3.0 lost 0, 0, 0 and 8. But a short answer then waited for 16 s behind 100 long ones on a link of 100 KB a second, and `a_short_answer_does_not_wait_for_each_long_one_to_fill_the_output` allows 8. So it was taken out.

The fix that caused this stays, since without it any client on a slow link loses a third or more of such answers.

**Next step.** Whole frames, with short pieces woken before long ones.

**Test.** `test_answers_that_wait_for_their_connection_come_in_long_frames`, which is expected to fail.
