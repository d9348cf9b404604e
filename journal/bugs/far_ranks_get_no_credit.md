# A rank on another host gets no credit

**Found by** a reading of the source (by a model), and repeated with a scripted engine only.

**How it shows.** One server fronts two data-parallel ranks, and the second publishes its events from another address. Both ranks answer, but the second is never credited, so its sessions are scattered.
The bridge warns that it has no replay from that rank. No answer is wrong.

**Cause.** A bridge has one host for events, and adds each rank's number to the port. An engine does not say where its ranks run.

**Tried: one name for all the hosts.** A bridge tries each address of a name in turn, and each rank has ports of its own. With such a name in `--engine-events` and `--engine-replay`, both scripted ranks had full credit, with no change to the bridge.
The other hosts must refuse those ports, and neither drop the packets nor publish another engine's events there. No test covers this, since it needs a hosts file of its own.

**Fix.** Given one address, a bridge cannot find the others, so it is told them with `--rank-hosts`. Without that the rank still has no credit. Crediting it with what it has served would [outlast five seconds](credit_without_events.md), and a cold cache is the safer failure.

**Test.** `test_a_rank_on_another_host_is_credited_with_what_it_holds`.
