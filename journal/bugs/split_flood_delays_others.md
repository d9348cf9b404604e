# With split prefill, a flood delays other tenants

**Found by** an independent test (by a model), on scripted engines that compute 4,000 tokens a second.

**How it shows.** One tenant sends prompts of 1 s at three times the compute of the one prefiller. Another asks for a fifth of it, and waits 4 s at the median. Beside one engine with no role it waits 1.2 s.
It had 1 of 48 requests refused, and 19 of 60 when it asked for half.

**Cause.** Not traced. A split request passes the door twice, and its second pass is probably paced and ranked as new work although its prompt has been let in.

**Test.** `tests/test_split_overload.py` is expected to fail.
