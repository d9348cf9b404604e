# One state machine for a request

## The problem

Failover was written in the server and again in the simulator, and the two had drifted: the simulator ignored a worker's delays, and
restarted the deadline at every token. Six files kept a deadline. The router guessed how much of a wait was the request's own compute, from
the prompt's length, so a large prompt that sat in a queue was refused after 18.6 s with almost nothing computed.

## The deadline

| Option | Why not |
|---|---|
| The router estimates the compute, as before | Every guess had a hole ([failover.md](failover.md)), and time in a queue looks the same as compute |
| The worker keeps the deadline | It cannot count the time on earlier workers, or on a slow link |
| **The worker reports the compute that it has really done, and the router keeps the one deadline** | |

Progress carries the time in which blocks that the job needs were computed, at a healthy pace. That includes another job's work on the same prefix,
here or at the peer that it copies from. The worker also knows whether the prompt is small enough to be promised a first token regardless, and a bridge knows when its
engine has the request. So the router needs no rule for either, and its guess at an engine's hidden decoding is gone. The report lags by up to 0.5 s, which errs towards refusing early.

Workers used to report delays of up to 250 ms each, which counted as decoding. Under a CPU quota that let a 5 s answer take 51 s. Those delays now count as waiting.

## Moving a job

A job moves for silence or for slowness, and in both cases only once a better worker has been found. Until then the attempt goes on. Cancelling first
is what multiplied work on a congested network.

A worker that has lost a second of a job's time to want of CPU says so, with the delay that it expects. The router moves the job if another worker is
a quarter faster and would be done sooner. A fleet that is slow all over therefore moves nothing. With its worker running for 20 ms in every 500, a 2 s job was
refused after 9.3 s. It is now answered in 5.7 s.

I first judged slowness by the worker's present efficiency alone. On paper, one pause of half a second would then have moved every long answer on it, so the
trigger is time that this job has really lost.

## Accepted answers

An answer that has begun and lost its worker goes ahead of all new work, is taken at any predicted wait, and may use memory that new jobs may not. That
opens a way to jump the queue: leave a stream unread until the router drops it, and read again. Such an answer goes on in its tenant's own class instead ([why not the lowest](bugs/slow_reader_is_cut_behind_new_work.md)).

## Refusing only after a full search

A short job is weighed on its holders and four other workers. If none has room, the router now searches the whole fleet before it [holds the request](door.md). That search is limited to
about a tenth of a core, or a flood's refusals would cost a router more than its answers.

## Moves in 0.2.0

The router moves a job when its worker is lost, when the worker has said nothing about it for 2 s,
or when 2 s of work of more urgent classes has come before it. A job that has computed nothing also moves after 4 s behind its own class. If the worker answers its probes, the 2 s of silence begin only after the round trips that the prompt needs to reach it.
Unless its worker is lost, the job stays where it is until a better worker is found, so that a fleet which is slow all over
does not multiply its own work. The router prefers a worker that has answered its latest probes, since workers tend to fail together.
A stream also keeps its place on a silent stand-in until the next one sends a token, and goes on there if that wakes first.
A job on a stand-in that is short of CPU stays there, and also starts on a faster one. The client gets each token from whichever has it first, and pays once.
A router spends at most 5% of the fleet's time on such races.
A request at which two engines have failed is not sent to a third.

A stand-in is lost when its link closes. A bridge may link again: both ends count each job's updates, and the router begins the new link with its counts for the jobs that it still wants. The bridge sends the rest of those, and cancels all others.
