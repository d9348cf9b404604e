# Refusals go on after an overload of conversations (open)

**Found by** an independent test (by a model), of 0.2.0.

**How it shows.** Conversations offered 150% of four workers' compute for a minute. In one run of two, 14 requests were refused over 5 s after that had ended.
In the simulator, agents of 600 tenants at 500% are refused for 3 to 29 s afterwards, on eight seeds.

**Cause.** It was not traced. An overload lasts while it sheds a sixth of what it serves, and one long opening in a few seconds is enough for that.

**Tried.** Ending an overload once the line is empty and the median worker is idle changed nothing in 20 runs.

**Test.** `refusals_end_within_five_seconds_of_an_overload_of_agents` in `sim/src/pressure` is expected to fail.
