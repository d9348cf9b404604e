# The seeded mix of stalls now and then refuses a plain request (open)

**Found by** `test_whatever_an_engine_answers_directly_is_answered_through_a_router[2]` in `tests/test_stalls.py`, in a full run of 0662a57 with a debug build on a quiet machine.

**How it showed.** One plain stream of 30 tokens got "the workers that were tried did not answer in time", although round robin answered it.

**Cause.** Not traced. It looks like [a request behind a second ask](second_ask_blocks_next_request.md). Six runs each of release builds of 7e7d1f8 and 0662a57 did not show it, so it is not known when it came.

**Cost.** None, since nothing was changed.

**Test.** That one is unchanged and has no mark, so it can fail `.ci/run`.
