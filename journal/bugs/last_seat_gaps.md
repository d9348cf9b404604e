# Streams that still take the last seat (partly open)

**Found by** an independent test of clients' requests to full engines (by a model). These were gaps in [the hold for the last seat](many_answers_take_reserve.md).

**How it showed.** Streams with `n`, or chats that were silent after their role, filled a shared vLLM, and a quiet tenant got 429.

**Cause.** The hold counted one seat for a stream, and the relay asked for its verdict only when a message came.

**Fix.** The hold counts every seat that streams claim, and a held stream asks every 50 ms. A request that has the engine to itself is not held, however many answers it asks for.

The new test then failed once under load. Its log fits a tenant's first request, which is marked as a newcomer's, being the last to begin. Such a stream is now held if its tenant has other answers in the engine: `a_tenants_first_stream_is_held_for_the_last_seat_only_if_it_has_others_by_then`.

**Cost.** More streams are held, each for up to 2 s before its first token, and one that is handed back loses the work done on it. A held stream wakes every 50 ms. The work is in the bridge, which was [not timed](../cost-of-fixes.md).

**Test.** `test_a_seat_is_kept_whatever_streams_first_fill_a_vllm`.

**Still open.** The hold keeps one seat, and a newcomer may have only half of the reserve. So in an engine of 64 seats it gets none, and that case of the test is expected to fail. Giving it that seat would let the first long answer of a new tenant shut the quiet ones out. Probes of several seats could keep the whole reserve, and were not tried.
