# An `up` whose own engine was down killed a router that served

**Found by** an independent test (by a model) of 0.3.0.

**How it showed.** The router's host restarted while its engine was down. The router served with another host's engine until `--ready-timeout`, and was then killed under an accepted stream. SIGTERM during that wait cut streams too.

**Cause.** Only the host's own engines counted, and any error or signal during the start dropped the nodes, which kills them.

**Fix.** Once the nodes run, every way out drains them. When the wait for its engines ends, `up` goes on if one of its routers has another host's engine.

**Cost.** A failed start lasts as long as the drain. `cluster.json` is still written only once the wait has ended.

**Test.** `test_a_router_goes_on_with_another_hosts_engine_while_its_own_is_down` and `test_a_signal_during_the_start_lets_accepted_answers_finish`, in `tests/clusters/test_up_stopping.py`.
