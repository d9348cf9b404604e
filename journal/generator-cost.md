# The generator's cost

**The problem.** A streamed chat cost `quillpath load` about 1 ms, which is 40% of a router, on the router's own machine at full size. A profile put 56% of it outside the kernel, spread thinly: hyper passes each chunk from a connection's task to the request's through a channel, and each of a chat's 45 batches was copied three times into buffers that had left the cache.

| Change | Why |
|---|---|
| HTTP/1.1 goes through [the bridge's client](bridge-tokens.md), which reads in the request's own task | It was there already. We had begun to plan a third HTTP client before we found it |
| All streams of a thread read into one buffer, and whole events are matched where they lie | Only the text and the last id are kept. A seeded test compares this with reading a byte at a time |
| An interruption drops the threads, in place of a token that each stream polled at every batch | It is also less code |

They were timed only together, old beside new on the same three cores against one router: at 250 chats a second each, 1,140 to 1,190 µs fell to 890 to 990, or 0.8. **That misses the aim of a large cut.**

What is left is 56% kernel. Each batch is a poll, a read and an acknowledgement, whose receipt on loopback is charged to the reader too. Over HTTP/2 the kernel's part halves and `h2` takes it back: on machines of the full-size kind, at 2,500 a second, a chat cost 0.6 ms either way.

| Not done | Why |
|---|---|
| Read most streams only at their end, and time tokens' ages on a sample | It would remove most of the cost, but changes what an age means, and what routers pay to wake their clients |
| Longer naps between polls | They count in every wait that is measured |

At full size a collapse also spent 13% of the generator in searching for free ports. It now calls its own router on loopback, from many addresses.
