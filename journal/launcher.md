# Starting clusters

`quillpath up` starts a process a node. Two needs shaped it: a node's `argv` must start it again at the
same addresses, and tests start several clusters at once.

## Ports

| Option | Why not, or why |
|---|---|
| Let each node bind port 0 and report it | The port is ephemeral. While the node is down, any outgoing connection may take it, and 1,000 workers make over 4,000 |
| Probe for free ports below that range | Two launchers can pick the same ones between the probe and the bind. Worse, one can pick the port of another's killed node, whose routers then dial a stranger |
| Lock files in a shared folder | They have the scope of a file system, not of a network namespace, and need cleaning and permissions |
| **Claim groups of 16 ports with abstract Unix sockets, then probe** | A claim has a port's own scope, lasts while the node is down, and ends with the launcher however that ends. 1,000 workers take 126 files |

Only the last was built. It costs portability, but the lease's clock already needs Linux.

## Leaving nothing behind

Dropping the launcher's list of children kills and reaps them, which covers errors and cancellation. For
SIGKILL of the launcher, each node asks the kernel to kill it when its parent dies. That request is made by
the node itself, on seeing a variable, and not by a flag: the `argv` stays clean, so a restarted node is not
tied to whoever ran it. Doing it between fork and exec would have needed `unsafe`.

## Ready

A node's own `/ready` is not enough. A router is ready once it has caught up with the nodes that have dialled
it, which during start-up may be half of them. So `up` also waits until each router's `/status` credits every
node by name.

## What only real tools showed

The router's histogram passed its unit test and looked right as text, yet every quantile was NaN in Prometheus.
We had ended the buckets with `f64::MAX`, as older versions of the metrics library wanted, so there was no
`+Inf` bucket. It came to light when the dashboard's queries were run against a live cluster. The same
check found a labelled counter that did not exist until its first event, which `rate()` then misses.

## The rules in detail

Before it starts anything, `up` checks its flags, the tenants file, the tokeniser, the free disk and the limit on open files.

It refuses a folder with data under another name prefix, since no purge would reach that data. For the same reason it starts every store that has data in the folder, even with a smaller `--stores`. Those extra stores keep what they hold, and take nothing from the size that is given.

A node that is restarted from its `argv` still ends with `up`, for which it keeps a small process, `quillpath watch-up`. One that is started with other flags, or while no `up` runs, does not.
