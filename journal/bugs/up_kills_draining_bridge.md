# `up` killed a bridge that was still draining

**Found by** an independent test (by a model) of 0.3.0.

**How it showed.** On a host with engines and no router, SIGTERM to `up` cut an accepted stream after 25 s, and `up` exited with 0. A bridge has 300 s.

**Cause.** `up` gave bridges a stand-in's time. One host hid that, since its routers drain first.

**Fix.** A bridge gets its own `--drain-s`, and 25 s more. If `up` has to kill a node, for that reason or at a second signal, it exits with 1.

**Cost.** Such an `up` can take 325 s to stop.

**Test.** `test_a_bridge_gets_its_own_time_to_drain` and `test_a_second_signal_kills_the_nodes_and_is_a_failure`, in `tests/clusters/test_up_stopping.py`.
