# What a fresh operator ran into

Every documented command was tried on 0.1.0, with odd but legal input. The API gave no wrong answer. The
faults were all around it, and none had shown in a test, because each test set one thing at a time.

## The format of `/metrics`

It was always OpenMetrics. Prometheus reads that, so the guess was that everything does. But
`curl | promtool check metrics` failed on every counter: the older parser looks for `# TYPE x_total`, and
OpenMetrics writes `# TYPE x`.

| Option | Cost |
|---|---|
| Keep it | The usual check fails, and plain parsers see untyped series |
| Plain text only when `Accept` names it | Breaks nobody, but `curl` sends `*/*`, so the check still fails |
| OpenMetrics only when `Accept` names it (chosen) | A strict OpenMetrics parser that sends no `Accept` must add one |

## Variables

clap counts a variable as a flag that was given. So `QUILLPATH_DIR` silently beat `status --admin`, and
`QUILLPATH_WORKLOAD` made `load --trace` an error. Asking each value's source where it is used would have
to be repeated for every pair. Instead the command line is parsed once without variables, and a variable is
attached only if no typed flag excludes its own.

`demo` parsed its flags without variables, but its nodes inherited them, so `QUILLPATH_TENANTS` gave a 401.
A process cannot safely change its own environment, and a switch for `up` would have had to reach both
the children and the check of their command lines. The demo starts itself again without them.

## Kubernetes without a container engine

A real API server and controller manager need no containers, and they found what schemas could not: the pods
broke the `restricted` standard. Reading the pods as made also showed that a router's default
`--request-mib` follows the host's memory, not the pod's. The pods' commands then ran in network namespaces
and bare roots, and all twelve were replaced in turn: 1,200 of 1,200 requests were answered. A new worker
took 3 s to become ready while it still heard of a router whose address had vanished.

## A search with no ceiling

A trace that only repeats its warm-up has no never-seen tokens, so its ceiling is endless, and the search
began at 80% of that. A workload whose step was too short to hold a request did the same, and made requests
until memory ran out. Climbing from the default rate instead would also have worked, but ten short steps
reach only ten times their start, so the user is asked for `--ramp-from`.

## Two limits on one response

The router allowed an engine's unstreamed response 64 MiB, and then gave a 400. But a bridge stopped reading at
16 MiB and failed the job, which sent it to the next engine. Each had its own page in the docs, and only
checking both against the code showed it. The bridge now gives the 400. Raising its limit would have meant
cutting a response into frames, for a client that can ask for a stream.

## Credit that came back

A test of an engine's restart failed once. A failed health check had ended the engine's credit, and the new
process passed the next one while the old process's proof had time left. Waiting for the credit to end before
restarting made a test that catches it. Voiding the proof whenever credit lapses would also have delayed credit
after every long prefill, so only a failed health check does.

## Left alone

`load` reads the tenants file and `cluster.json` with a few lines of its own. Sharing the server's readers
would make the simulator, which uses `load`, build SQLite, TLS and ZeroMQ.
