# From a chat's bytes to its keys

**The problem.** Reading, parsing, rendering, tokenising and HTTP were 35 to 47% of a router's CPU for a streamed chat. The floor is one read and one hash of the bytes, and the work on new text.

Figures are from builds without link-time optimisation, on a shared 2.8 GHz Xeon whose load average was 50 to 300. Times there vary by a third, so builds ran side by side on one core, or are compared by their shares of a profile.
The commit "Try each change to a router's intake by itself, behind a switch" has the switches and scripts.

## Where it went

This is a2ddcd25 at 200 chats a second on a thread, over HTTP/1.1, with 131 KB and 200 tokens each. A chat cost 2,650 µs.

| Pass | Share | Now |
|---|--:|---|
| The kernel's copy, in pieces of 32 KiB | 2.1% | The floor |
| hyper's pieces into one buffer | 0.9% | The same. Over HTTP/2 it is a copy from the thread's own buffer |
| Looking for a salt | 0.9% | Gone |
| Unescaping, and checking UTF-8 | 2.7% | A little less |
| The copy into a template's string | 0.8% | The same |
| The template's output | 0.8% | Gone, but for pages that lie across two strings |
| Naming pages, finding them and copying their keys | 2.5% | The same. Naming, at 1.1%, is the floor |
| Tokenising and keying new text | 3.8% | The same. It was about 7% at full size, where a router sees fewer of a session's turns |
| Running the template, and reading the chat's fields | 3% | The same |
| Moving the request's future of 16 KB | 0.6% | Less |

**So the passes over the body were 9% in all, and not a third.** The rest of that third is hyper, `h2`, and code that runs once on cold caches.

## Each change by itself

| Change | Gain | How we know |
|---|---|---|
| An HTTP/2 connection of our own | **0.87** (0.87 to 0.95) of a chat, at eight streams on a connection | Side by side, five windows |
| Waking every 2 ms | **0.84 to 0.92** | 600 workers and two threads at 180 chats a second, in the four quieter of six runs on another machine |
| The salt is sought only before the list and in the last 4 KiB | 3.2% of a turn of 620 KB, and 3.9% of a chat of 530 KB | Profiles |
| A rendering shares the request's long strings | 2.7% of that chat, less 1.6% for hashing text that is then colder | Profiles |
| It shares a history's text, and that keeps its pages' names | 2.6% of that turn for the copy, and 0.4% for the hash | Profiles |
| Unescaping by two tables, into a slice | About half of the instructions, and a tenth of the time | Profiles |
| The last four, with the smaller future | 0.96 (0.95 to 0.98) of a streamed chat. Workers, which did not change, read 0.97 | Side by side |
| The memo has the room that histories do not use | A quarter more keys for editors' traffic. [memo](memo.md)'s table puts that at 5% of a request | Not timed |

Answers of one token on real source code, which we had not tuned to, could not tell the passes' gain from the noise. These are CPU-µs in three runs in turn (`bench/run router --parts request_costs`).

| | a2ddcd25 | Now |
|---|--:|--:|
| Seen chat | 737 (708 to 893) | 801 (772 to 827) |
| Over TLS | 980 (936 to 1,077) | 991 (953 to 1,005) |
| Chat of 530 KB | 2,425 (1,913 to 2,448) | 2,292 (2,140 to 2,518) |
| Turn as a chat | 1,919 (1,700 to 2,259) | 1,690 (1,685 to 2,256) |
| As Messages | 2,397 (2,310 to 2,418) | 2,271 (2,153 to 2,753) |
| As Messages over TLS | 2,806 (2,694 to 2,950) | 2,639 (2,577 to 2,792) |
| As Responses | 2,313 (2,145 to 2,695) | 2,500 (2,448 to 2,500) |
| As Messages, with 700 to 900 calls and 620 KB | 3,478 (3,184 to 4,074) | 3,229 (2,923 to 3,571) |

## HTTP/2

| Option | Verdict |
|---|---|
| Tune `h2`'s windows and frames | Not built. Its queues for each frame remain, and so do our 700 lines that scanned its bytes to pace, gather and protect it |
| Use `h2` without hyper | Not built. It cannot grant one stream a window, or take a write from a link's reader |
| All our own | Not built. HPACK and the checks on heads are where the dangers lie |
| **Our own streams, windows and frames of data, and `h2`'s codec for all other frames** | Chosen. The codec is exported only as an unstable feature, so its version is pinned. Heads [have since left it](decoding-heads.md) |

A thread reads into one buffer of 64 KiB, and copies from there to each body. Reading straight into a body would take a system call for each frame, and most gateways send 16 KiB.
Responses use no table of headers, so there is no encoder. An idle connection frees its buffers, so the rule that closed all but 64 grown ones is gone.

Three property tests hold it to the library: as a decoder, as a server, and from the library's client. Longer runs of the first two, on requests with a flipped bit, found four differences within 12,000 cases.
One was ours: we stopped serving at a client's `GOAWAY`. In three the library is more lenient than the protocol, and the tests say so. It forgets a malformed head that has not ended, takes a request with no path, and overlooks an even stream's number in a malformed head.
They missed that Python's client dies at a window below zero ([router-shedding](router-shedding.md)).

Over HTTP/2, one core's most good chats went from 445 a second with c50942ea to 1,722. That includes the writes from links' readers, and the changes to shedding.

## Waking

At full size a router's largest item was waking, at 15%. A slice of 24 workers hides that, since each of its links carries many streams in a packet. With 2,400 workers nearly every batch comes alone.
So a thread that passes on over 2,000 batches a second now sleeps to the next beat when it runs out of work.

| CPU-µs a chat, at 180 a second | No beat | 1 ms | 2 ms |
|---|--:|--:|--:|
| The four quieter runs | 3,917, 3,395, 3,701, 3,011 | 3,817, 3,069, 3,530, 2,911 | 3,609, 2,851, 3,281, 2,654 |
| The two in which the host withheld most | 3,616, 3,825 | 3,618, 3,922 | 3,547, 3,689 |
| Median first token in the three quietest, ms | 6.9, 6.5, 5.5 | 6.2, 7.2, 6.2 | 7.9, 9.0, 7.1 |

Those prompts were short, so a long chat gains a smaller share. At 400 a second the gain was 3 to 6%, but the workers' cores were then full.
On the shared machine, whose cores never sleep, we saw no gain, and a beat of 1 ms cost 1.4% with 100 workers. It has not been timed at full size.

**Not built:** napping whenever events come close together. One client that waits for each answer looks just like that, and would be slowed several times over.

## Wrong guesses

- We took unescaping to be bound by its stores to a cold buffer, and planned to write straight into the final string. Its samples were spread over 75 instructions, so we halved those. Then half of its samples fell on the one load. A body that has waited, or is long, has left the cache.
- We expected the copies to be worth a tenth, since a cold copy of 130 KB takes 33 µs. Each is worth under 1%.

## What stands between us and the floor

| What | Share of a2ddcd25's chat | Why it stays |
|---|--:|---|
| Unescaping text that the memo knows, and its copy | 3.5% | A template may look inside any string. Opaque values could catch most looks, but not a comparison, and a missed one is a wrong answer |
| hyper's buffers and state over HTTP/1.1 | About 3% | It would take a parser of our own for bodies' lengths, where mistakes let requests be smuggled |
| Finding about 20 pages, and copying 31 KB of keys | 1.6% | Routing takes the keys as one slice |
| An agent's tools, which are rendered twice in every turn | A tenth of a turn | Not tried. Histories could keep them |
| New text | 4 to 7% | Affinity by conversation removes most of it |

The memo's default stays at 1,600 MiB up to 32 GB, which the full-size routers have, since we freed little of their other memory. Beyond that it is a twentieth, up to 4 GiB, where [memo](memo.md)'s table is flat.
