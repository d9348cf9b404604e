# A restarted node that was paused outlived a killed `up`

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** A node was restarted by its `argv` and then got SIGSTOP. When `up` got SIGKILL, the node stayed, with its ports.

**Cause.** Such a node is not `up`'s child, so the kernel does not end it. A thread of its own did, and that thread was paused too.

**Fix.** The node starts a watcher, `quillpath watch-up`, in a process group of its own. That waits for `up`'s lock, and then kills the node. The kernel ends the watcher with the node, so it cannot kill a later holder of the pid. If the watcher is killed or cannot start, the thread takes its place.

**Considered, and not built.** `F_SETSIG` has the kernel send SIGKILL when a descriptor's other end closes. That needs something which only `up` holds. A named pipe in the folder would hang a backup that reads every file. Any local user can take an abstract socket's name. A watch on `up.lock` also fires when a second `up` is refused.

**Failed at first.** The watcher of a node that could not start said that `up` was gone, on the node's standard error (`watcher_blames_up`, found by a model). It now has none.

**Test.** `test_so_it_does_if_it_is_paused_when_up_is_killed` and the next test, in `tests/operations/test_monitoring.py`.

**Cost.** A sleeping process beside each restarted node. A frozen cgroup stops both, and they end when it thaws.
