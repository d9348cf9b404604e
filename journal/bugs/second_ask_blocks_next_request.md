# A slow request's second ask holds up the next request (partly open)

**Found by** an independent test of the fixes for stalls (by a model).

**How it showed.** Two requests of 7.5 s in one step came 4 s apart to two engines. The first also took the idle engine at 3 s, and the second got 429. 9bb35fe fails too.

**Cause.** At 3 s a slow step looks like a hang, and no cancel ends a step.

**Why the second ask stays.** Without the second ask, the requests in a hung scheduler are refused beside an idle engine. Asking later leaves them too little time, and only moves the window.

**Fix, in part.** The harm is worst when the second ask takes the last sound engine, since one request then stalls the whole fleet. So a request that may be the cause asks that engine only at its last call,
with 2.5 s and twice its predicted time left. While two others are sound it asks at once, as before, and so does a request that cannot be the cause.
[More requests are now cleared](bystanders_follow_slow_request.md), so few bystanders wait for the last call. It asks sooner if [that engine is filling](last_call_finds_engine_full.md), and also after [a step that ends too early](slow_step_skips_last_call.md).

**Cost.** With one sound engine left, a request that was in the step at which its engine hung is answered after about 7 s and not 3. It is refused if it also needs an unforeseen step of over 2 s at the other.
That takes two rare events together, and a stalled fleet took only one. The table below shows that no rule serves both.

**Given up for the mix,** after the attempts below. Its goal compares one draw with another. Round robin may put a request of 6 s on an engine that has no stall, and the router may put it on one that stalls for 12 s a moment later.
Nothing tells it so beforehand, and once the stall shows, 6 s are no longer left. The mix also keeps its three engines in slow steps for over half of the time, so all three are often stalled together.
On seeds 3 to 8 with the longer delays, single runs lost 3, 1, 3, 6, 0 and 12 requests of 90 before this fix, and 7, 0, 0, 0, 0 and 9 after it. Runs of one seed differ by as much.

**Not built.** Having a spare yield to a first attempt: no cancel ends a step that has begun, and an idle engine begins at once. Leaving the second ask out while the health check answers: it also answers in a hung scheduler.

**Tests.** `test_two_slow_requests_are_answered_by_two_engines` and `test_a_slow_step_in_one_of_two_engines_leaves_the_other_to_other_requests` now pass. `test_a_mix_with_long_delays_is_answered_as_it_is_directly` is expected to fail. It runs the seeded mix with its first delays (4, 3.5 and 2.5 s), which had been shortened after it failed, and with longer ones (4, 6 and 5 s). The first delays lose a request only now and then, so alone they make neither a steady pass nor a steady failure. The longer ones lose about a quarter.

**That mark was unsteady.** It was strict, and the mix once lost nothing and so failed a whole check, as the zeros above foretold. `test_two_slow_requests_leave_a_third_engine_to_a_quick_one` now has the strict mark, with a trigger that always fails. The mix is unchanged beside it, and may pass.

On paper, with a second ask after h seconds and steps of s, the next request is lost once 2s - h passes 9.3, and a request in a hung engine once h + s does. Asking at 5 s would pass the test of two slow requests, but would lose the request of [hung_spare_displaces_live_attempt](hung_spare_displaces_live_attempt.md) if that may have caused the hang.

**Tried and dropped: always asking later.** A request that may be the cause waited 5 s or 6.8 s before its second ask. These are single runs on real processes, on a busy machine.

| Second ask after | Lost from the mix (first delays, seeds 1 and 2; longer ones, seeds 3 and 4) | Two slow requests | A hung engine's request, with a step of 2, 4 or 6 s at the other |
|---|---|---|---|
| 3 s | 0, 2, 5, 0 | Fails | 200, 200, 200 |
| 5 s | 0, 1, 11, 2 | Fails | 200, 200, 429 |
| 6.8 s | 1, 3, 5, 0 | Passes | 200, 429, 429 |

No time serves both. A hung engine's request that needs 6 s must be at the other engine by 4 s, and the first of two slow requests must not be there before 4.5 s. Until then the two engines send the same bytes.

**The test of two slow requests used to pass now and then,** in 3 of 24 runs. The second request waited behind the first, had its own step set aside, and began after 10.6 to 11.1 s. The test now also demands that it begins within ten seconds, as it does directly. Behind the first it cannot begin before 10.5 s.
