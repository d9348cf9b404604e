# A long order's own way to a distant worker counted as silence

**Found by** an independent test (by a model).

**How it showed.** Across a round trip of 0.7 s, a stream with a prompt of 120,000 tokens lost its worker. It hopped
between idle workers every 2 s until it was cut.

**Cause.** Silence was counted from when the order was written. On a link that has been idle, TCP needs six round trips
for that order, and each move began again on another such link.

**Fix.** A router keeps the round trip of each node's latest probe. Silence begins only after the round trips that slow
start needs for the prompt, at up to 0.8 s each, for as long as the worker goes on answering probes. So a frozen worker
is still left when its lease ends. The job link's own pings could not give the figure, since an idle link has none.

At first this counted the whole prompt, and not only the tokens that the order carries. Every job of a long session then
stayed longer on a congested link, and the simulated shortage took 4 s to recover from, where it had taken 1.

**Tests.** `a_large_order_gets_the_round_trips_that_it_needs_while_its_worker_answers_probes` in
`routing/tests/waits.rs`.

**Cost.** A distant worker that answers probes but not jobs keeps a long job for up to 4.8 s more. Nearby it is a few
milliseconds.
