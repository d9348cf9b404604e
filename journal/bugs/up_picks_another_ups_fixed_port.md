# `up` picked a port that another `up` had been given

**Found by** an independent test (by a model). 0.2.0 has it too.

**How it showed.** `up --port 12000` started just before an `up --port 0` whose range had 12000. One exited with "Address already in use", although the range had room.

**Cause.** A given port is claimed by its number, and picked ones by their group of 16, so the two claims never met. A port looks free until its node listens.

**Fix.** An `up` that picks passes over each port that is claimed by its number.

**Test.** `a_port_that_one_launcher_fixed_is_not_picked_by_another_while_nothing_listens`.

**The other order.** If `--port` names a port that another `up` has already picked, both cannot have it. That was noticed only when a node listened there, so either `up` could be the one that failed, and a node that was down could lose its port. The tester's script, which leaves 2 ms between the starts, still failed on a busy machine; when it waits for the first claim instead, 12 pairs of 12 started.

Two ways to notice it earlier were first set aside. To refuse every port of another's group would refuse free ports, such as those of an `up` that restarts. To claim each picked port by its number would take two more open files for each node.

**Fix of the other order.** An `up` claims each port that it picks by its number. If it takes all 16 of a group, it trades their claims for one on the whole group, so a large cluster needs two files for each 16 ports. `--port` claims its number first and then looks for such a claim, which leaves no moment in which both succeed. That claim is a datagram socket, since others can look for one by connecting, without taking it or filling a backlog.

**Tests.** `test_a_port_that_another_up_picked_is_refused_while_its_node_is_down` and `no_port_that_one_launcher_picked_can_be_fixed_by_another_while_nothing_listens`.
