# A job outlives its link

**The problem.** A job belonged to one TCP connection. Any worker can go on with a stand-in's answer, but no engine can be asked to repeat a stream, so whatever ended a link cut every stream on it. Four known bugs were of this kind: [a long pause](bugs/long_pause_cuts_engine_streams.md), [a cut on an older kernel](bugs/cut_ends_engine_streams.md), [a cut after a delay](bugs/delay_before_cut_ends_streams.md) and [a brief loss](bugs/brief_loss_after_longer_route_kills_links.md). Each earlier fix had tuned a timer to keep the old connection alive, and two of the four came from such fixes. A proxy that merely closed its connections cut all streams too.

## The design

Both ends count each job's updates, so a token carries no number. The bridge keeps them, and twice a second asks for the receipt that links already had. A new link begins with one message from the router: the jobs that it still wants, and how many updates it has taken of each. The bridge sends the rest, cancels every job that is not named, and answers `Lost` for one that it does not have.

That one message covers three cases: lost updates, lost cancels and lost orders. Jobs are filed under both processes' incarnations, so a restarted node has nothing to adopt. Usage is charged once because the updates that carry it arrive once.

| Option | Verdict |
|---|---|
| One count for the whole link, as in TCP | Large updates wait in a fair line and are passed by others, so the order on the wire is not known when they are sent. A cancelled job's bytes would have to be kept too |
| Acknowledgements by job from the router | A message that grows with the jobs, and a timer in the router. A receipt is four bytes |
| One bound on the bytes for each router | A tenant with large responses would fill it and hold up others' tokens, outside the link's fair line. So each job has 2 MiB |
| Failing a job at that bound | Waiting loses nothing, and is what a full link already caused |
| The same for stand-ins | They have more than a hundred times the tokens, and any other worker can finish their answers |

## Telling a dead bridge from a broken link

A killed bridge and a proxy's reset look the same to a router: both connections close. The aim was to fail a dead bridge's jobs as fast as before, and that cannot be met exactly.

| Option | Verdict |
|---|---|
| Wait until each request's deadline | A dead bridge's requests would fail over 2 s late, and its streams end 9 s late |
| The bridge says goodbye before it closes a link | A proxy says nothing, and a goodbye to a paused router lies behind the bytes that it has not read |
| The router dials the bridge's address | Most bridges listen on nothing, and routers need no route to them |
| Ask another engine at once, and keep the first attempt as a spare | No delay, but every reset would compute and charge each prompt twice |
| Wait only as long as a live bridge needs to dial | Chosen: 0.3 s and ten round trips |

That wait is longer in two cases. After a gap in the bridge's reports it has 2 s more. In the test of a brief loss, the router got the old link's reset as soon as the network healed, while the bridge's SYN waited for TCP's next try. And a link that the router's own kernel gives up early keeps the ten seconds that any silent link has.

In the other direction, a bridge keeps a silent router's jobs for 20 s after the link's end. Once the router's address answers without that router, it keeps them for 1 s.

## Figures

Debug builds on loopback, three runs each.

| | 92908b1b | Now |
|---|---|---|
| A stream whose proxy closes its link | Cut | Whole, with a gap of 0.04 to 0.06 s |
| From a bridge's kill to its stream's error | 0.01 s or less | 0.33 to 0.35 s |
| From a router's kill to a free seat | 0.05 to 0.06 s | 1.16 s |

A token costs the bridge a lookup and an entry in a queue, and the router an addition. That was not timed.

Both builds went through one bridged fault run with kills, a cut, and pauses of a router for 6.5 and 13 s. Eight streams ended in an error before, and four now. Each build refused two requests with room, when an engine was killed just after the burst that followed the long pause.

## A proxy that restarts

An independent test (by a model) found that a proxy which was down for 0.5 or 5 s cut every stream: the router gave up after 0.3 s, and the bridge took a refused connection for a dead router. Both were guesses that can be checked. Each greeting now carries the address that its sender sees, so both ends know whether a proxy lies between them. The router then dials that proxy itself, and the bridge's time runs only while those links pass. A bridge that is refused by a proxy's address keeps its jobs for 10 s. Direct links are as before.

| Option | Verdict |
|---|---|
| The bridge dials the router's own address | That is often the proxy, or out of reach |
| Every stream behind a proxy waits until its deadline | It would also cover a bridge that is held up, but a dead bridge's streams would end 9 s later |
| The router tries the proxy | Chosen. If the router cannot reach it, as with a sidecar, a dead bridge's streams wait until their deadline and its other requests move after 2 s |

Two cases remained. A bridge that was held up for over 0.3 s just when a proxy reset its link still looked dead. And a proxy that took connections and closed them for over a second looked to the bridge like a dead router.

## What a proxy does is no evidence

Both cases came from reading a proxy's behaviour as its peer's, and the router's tries of the proxy only narrowed the first. The mistake under it was to have one moment for two decisions: when to look elsewhere, and when to give up. Looking elsewhere should be early, and costs little if it is wrong. Giving up gains nothing but an earlier error.

So a bridge behind a proxy is now *overdue* after the 0.3 s. Its requests move if they can and if a sound engine takes them, and all others wait until their own deadlines. The router's tries of the proxy are deleted. The price is that a dead bridge's unmovable stream ends after 9.3 s behind a proxy, where it took 0.35 s. On a direct link, the bridge's own host closed the connection, and nothing has changed.

The bridge likewise keeps its jobs until their deadline whatever its proxy does. That alone would let a dead router's requests hold seats for 9.3 s behind any balancer. So while a proxy takes and closes connections, the bridge connects to the router's advertised address twice a second, and a refusal there ends the jobs in a second as before. No answer, or any other, changes nothing. At first a router behind a tunnel had to advertise the tunnel. An independent test (by a model) found that one which did not worked until its tunnel faltered, and was then taken for dead. So a bridge now also tries that address as it links, and one that refuses a live router's connections proves nothing later.

## Breaks in quick succession

With six fleets on four busy cores, 6 of 12 runs that broke a four-worker bridge's links again and again lost answers. The router had three faults. It missed a reset that fell between two of its tries of a proxy, so it now holds each try's link until the next. It gave a bridge that had only just come back no more than 0.3 s, and now gives 2 s more. And a request whose bridge came back without its job was refused before that bridge had reported, so the second of grace now starts again at the new link.

That left 2 of 24 runs, in which the resets kept a bridge away for over a second. That was the second case above.

## What went wrong on the way

- **A response that was sent again fell silent.** Its job had ended, so nothing reported on it while it waited in the new link's line. Three of four large responses were then computed again elsewhere. The line now repeats the job's last report.
- **The round trip was first read from the latest echo.** An echo waits for the node's next report, for up to 0.5 s in a large fleet, so ten of them could have been 5 s. The shortest of the last eight was still too long: in the fault check a killed bridge's stream ended after 0.71 s. It now comes from pings on the job link, which are answered at once.
- **Two of the four tests still failed, and the fault was theirs.** Their network's route had no source address, so a new connection left from 0.0.0.0 and was never answered, even with nothing cut. With an address, 92908b1b still cut 48 of 48 streams, and this design none of 48. The longest gaps were 8.0 s for a cut of 7 s, and 3.1 s for one of 2 s.
- **The fault check's tap took a receipt's header for a length of 4 GiB,** and swallowed all that followed. Only stopping nodes had asked for receipts before. The usual bridged check passed all the same, because routers avoided the tapped bridge as silent. A run with a pause of 13 s showed it, as six streams that ended with no cause.
- **A node has two links, and judged its router by one.** After a cut, the stream link can come back while the job link still backs off. A bridge with jobs now wants a receipt on the job link too before it stops looking for a new path.

## What went, and what stayed

The router no longer counts its waking time to read a closed link's last updates, and a stopping bridge no longer waits on one link without a limit. A bridge with jobs does not wait for TCP to resend once new connections pass.

The limit on TCP's back-off and the 12 s of silence stay. They spare stand-ins their jobs, and every node a snapshot.

Behind a proxy a bridge is overdue after 0.6 s. With 0.3 s, a test of broken links once saw two requests computed twice, probably because a busy proxy took longer than that to pass the new link on.
