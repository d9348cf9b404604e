# A restarted node that is paused outlives a killed `up`

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** A node was restarted by its `argv` and then got SIGSTOP. When `up` got SIGKILL, the node stayed, with its ports.

**Cause.** Such a node is not `up`'s child, so the kernel does not end it. A thread of its own does, and that thread is paused too. The node ends as soon as it is continued.

**Fix.** None yet.

**Considered, and not built.** `F_SETSIG` has the kernel send SIGKILL when a descriptor's other end closes. That needs something which only `up` holds. A named pipe in the folder would hang a backup that reads every file. Any local user can take an abstract socket's name. A watch on `up.lock` also fires when a second `up` is refused.

**Test.** The expected failure `test_so_it_does_if_it_is_paused_when_up_is_killed` in `tests/test_monitoring.py`.
