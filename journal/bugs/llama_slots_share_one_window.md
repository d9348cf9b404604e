# Two long prompts end every answer of a default llama.cpp (open)

**Found by** an independent test (by a model), on live llama.cpp 9222. The cause is from a reading of the code.

**How it shows.** With `-c 8192` and no `--parallel`, one key sent two prompts of 5,000 tokens. Both got a 500, and another key's stream ended in an error. With `-np 4 -c 32768` all were whole.

**Cause.** `Listing::refined` assumes that each slot has its own window, so the bridge admits by seats alone. By default the four slots share one, and llama.cpp ends all running requests when it is full. `/props` does not say which holds.

**Proposed fix,** not tried. Assume one shared window, and admit llama.cpp's jobs by their tokens, unless the operator declares otherwise.

**Test.** `test_long_prompts_end_no_stream_on_a_llama_whose_slots_share_their_window`, which is expected to fail.
