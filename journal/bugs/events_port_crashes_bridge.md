# 73 bytes on the events port aborted a bridge

**Found by** an independent test of tenants (by a model).

**How it showed.** ZeroMQ's greeting and the head of a frame of 2^50 bytes ended the process. That port could also be bound on any address, with no guard.

**Cause.** The `zeromq` crate reserves the length that it is told, and a failed allocation aborts. The replay socket had the same flaw. Nothing checked the address.

**Fix.** `bridge/events/zmtp.rs` speaks the little of ZMTP that a subscriber and a dealer need. A message has at most 32 MiB and eight frames, memory is taken as bytes arrive, a greeting has one
second, and four publishers are served at once. A bridge refuses to listen beyond loopback, since no engine can prove who it is.

**Tests.** The last three of `tests/tenants/test_isolation.py`. The other tests of bridges run this code against libzmq and the `zeromq` crate.

**Cost.** An engine on another host must listen, and its bridge connect.

**Rejected.** `zeromq` 0.7.2 has no limit either. Binding libzmq would add a C++ build and blocking sockets. A relay that checks lengths in front of the crate is as much code as the protocol.
