# `up` picked a port that another `up` had been given (partly open)

**Found by** an independent test (by a model). 0.2.0 has it too.

**How it showed.** `up --port 12000` started just before an `up --port 0` whose range had 12000. One exited with "Address already in use", although the range had room.

**Cause.** A given port is claimed by its number, and picked ones by their group of 16, so the two claims never met. A port looks free until its node listens.

**Fix.** An `up` that picks passes over each port that is claimed by its number.

**Test.** `a_port_that_one_launcher_fixed_is_not_picked_by_another_while_nothing_listens`.

**Open: the other order.** If `--port` names a port that another `up` has already picked, both cannot have it. That is still noticed only when a node listens there, so either `up` may be the one that fails, and a node that is down can lose its port. The tester's script, which leaves 2 ms between the starts, still fails on a busy machine; when it waits for the first claim instead, 12 pairs of 12 start. `test_a_port_that_another_up_picked_is_refused_while_its_node_is_down` is the expected failure.

Two ways to notice it earlier were considered and not tried. To refuse every port of another's group would refuse free ports, such as those of an `up` that restarts. To claim each picked port by its number would take two more open files for each node.
