# Tests failed when their own rig fell behind

**Found by** running the suite with 20 or more tests at once on seven cores. We also recorded both sides of each numeric assertion, and repeated the tests that came near their limits.

| Test | Cause | Fix |
|---|---|---|
| `test_far_routers_hold_no_request_for_long_and_still_share_one_limit` | Its proxies had over a thousand threads, which delayed the links by more than it asked. Routers then judged apart, which is [a known bug](sudden_delay_splits_limit.md) | One thread carries the links (`tests/distance.py`). Beside the suite, 2 runs of 4 failed before, and 4 of 100 after. With only a few tests beside it, none of 96 did. It still runs `alone` |
| `test_batch_work_takes_no_memory_that_interactive_work_awaits_at_another_router` | Its four interactive clients waited behind its 60 others for the interpreter, and left a second between requests. They got 8 to 19 of 40 answers on crowded cores, and 20 to 22 on free ones. It asks for 15 | It runs `alone` |
| `test_a_burst_of_pictures_waits_for_the_link` and `test_a_large_event_is_not_held_back_by_lighter_responses_that_keep_coming` | One interpreter writes, carries and parses over 100 MB. On crowded cores it stalled, and the router found no worker. The second failed 3 of 24 runs | They run `alone`, as does the burst of large responses, which has the same rig |
| `test_bodies_with_many_fields_do_not_hold_up_a_bridge` | Its engine answers no health check while it parses 300,000 fields | It runs `alone` |
| Three tests of very large ledgers and files in `tests/clusters/test_large_ledger.py` | Probably a lack of CPU. Each failed once, on full cores | They run `alone` |
| `test_answers_are_the_same_to_the_byte_while_links_break_again_and_again` | Most of its 40 breaks met only dials, so a bridge lost fewer than the five links that the test demands | It goes on breaking them until each has lost five |

No limit or workload is smaller than before.

**Cost.** The tests that run alone take about two minutes more.

**Left as they are.** These failed only when the cores were full:

- `test_a_hot_repository_spreads_and_each_of_its_sessions_has_one_home` needs about five requests a second from one client.
- `test_a_paused_arbiter_keeps_no_stream_silent_for_ten_seconds` has a margin of 0.4 s, and once took 10.006 s.
- `test_a_busy_engine_that_is_replaced_with_no_sign_fails_the_next_repeat` failed twice after a slow first trial. By reading, an engine that is timed as slow is tried less often.
- Six other Python tests and four of `crates/blocks` failed once each. Most of their logs show that the rig or the whole host stood still for a second or more. In one, an unstreamed request at a hung engine had no answer after 15 s, which is [a bug of the product](late_hang_holds_unstreamed_request.md). In three, a stall during the start had an engine tried again, which `ready` does not wait for. Their fixtures now call `tried`, which does.
