# Lighter messages starved a heavier one on a busy link

**Found by** an independent test of the fixes for large requests (by a model).

**How it showed.** One tenant kept 40 messages of 400 KB waiting for a link of 12 MB/s. Another's request of 1.5 MB got 429 again and again, and its stream stopped before a large event, with no error, for as long as the load lasted.

**Cause.** The line that `large_bodies_cut_streams.md` added always sent the lightest message, whatever its age or tenant. That entry noted the starving and trusted the request's deadline, but a bridge reports a stream's wait as progress.

**Fix.** Tenants take turns by bytes, in a deficit round robin. Of one tenant's messages the lightest still goes first, but the oldest is passed by no more than its own weight. So a message waits for at most twice the bytes that its tenant had queued, and as many of each other tenant's.

**Tried.** On paper, fair queueing among messages. A heavy one then waits for its own weight times the number of its tenant's other messages, which is past the deadline for a picture among 40 chats.

**Test.** `no_weight_keeps_a_message_waiting` in `link/line.rs`, and `test_a_large_event_is_not_held_back_by_lighter_responses_that_keep_coming`.

**Cost.** In its own tenant's burst of large messages, a lighter one may wait for one more of them. Messages that find room on the link go at once, as before.
