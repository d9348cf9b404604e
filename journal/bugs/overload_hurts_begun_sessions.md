# Refusals go on after an overload of conversations (open)

**Found by** an independent test (by a model), of 0.2.0.

**How it shows.** Conversations offered 150% of four workers' compute for a minute. In one run of two, 14 requests were refused over 5 s after that had ended.
In the simulator, agents of 600 tenants at 500% are refused for 3 to 29 s afterwards, on eight seeds.

**Cause.** The fleet is still full. The conversations that it let in go on for a minute, and it let in the cheapest openings, and so more conversations than usual.
From 5 to 29 s after the overload their turns and those of newer ones take 61 to 65% of the compute, where a steady load's take 37%. New openings ask for 33% more, and the workers are 96 to 99% busy.

**Tried,** in the simulator on seeds 1 to 6. The figures are the tries that were sent over 5 s after the overload, and refused.

| Change | Refused |
|---|---|
| None | 22, 4, 13, 18, 3, 11 |
| A request near its deadline does not renew an overload | 22, 4, 13, 18, 3, 4 |
| That, and a long opening moves up the line as it waits | 3, 2, 21, 2, 2, 0 |
| A request's length counts in its rank only up to the usual usage | 9, 0, 19, 7, 0, 1 |
| In an overload, an opening's length does not count at all | 7, 0, 11, 0, 0, 0 |
| The simulator forbids any shedding from 5 s after the overload | 8, 0, 4, 7, 0, 3 |
| That, and all long openings rank alike | 1, 0, 2, 1, 0, 0 |

Ranking openings alike leaves turns about 51%, but answers then use 97% of the compute during the overload, and not 100%. An earlier attempt, which ended an overload once the line was empty and the median worker idle, changed nothing in 20 runs.

**Given up** after those attempts. The last two rows show that even a router which knew when the overload had ended would refuse requests, at their deadlines.
To leave room, it would have to refuse more during the overload, by a guess at how many turns each conversation will have.

**Test.** `refusals_end_within_five_seconds_of_an_overload_of_agents` in `sim/src/pressure` is expected to fail.
