# Moving engines' blocks

A stand-in's block has 256 bytes and an engine's has megabytes, so the store's log and the links' frames did not suit them. The aim was twice the
bytes a second of the better of LMCache and Mooncake, with verification on. We did not reach it. [The figures](results/kv.md) have their
own page, and [the plug-in](kv-plugin.md) has its own entry.

## The design

- An engine's block is one run in the stand-ins' catalog, so shares, purges, handover and credit needed no second version.
- Its record is a file. Many can be written at once, `sendfile` reads one with no copy, and deleting one moves nothing.
- Links for these blocks use blocking calls on a thread each, and receive straight into the engine's shared memory.
- The digest is an HMAC over GMAC tags of 256 KiB pieces. SHA-256 of the bytes would cost several times as much as moving them.

## The roofline

Over loopback everything is bound by CPU, so the measure is CPU seconds a GB. On six cores, a profile of reads gave about 0.14 for the one copy,
0.07 for the hash and 0.06 for the TCP stack and page references. A write also has one copy and one hash, and pays the file system besides. So six
cores cannot pass 29 GB/s even with a free stack, and they read 22. In the same minute LMCache over six Redis servers wrote 14.0 and read 13.0 with one client,
which is within a tenth of plain TCP. Twice that needs nearly all that the copy and the hash leave, from a single client. Only RDMA or shared memory would give it, and
neither is TCP.

## What each change gained

The first three were measured as they were made. The others are one run each on six pinned cores of a busy machine, where runs differ by a tenth. Blocks have 2.9 MB.

| Change | Gain by itself | Kept |
|---|---|---|
| Write over an evicted block's file, and rename nothing | Writes 1.5 times as fast, and small ones 3 times | Yes |
| CUBIC in place of BBR | BBR's timers had taken a third of the CPU | Yes |
| One chunk's blocks on several links | One client with 8 MB blocks: 3.3 to 7.6 GB/s | Yes |
| The same only for writes of under four chunks | Eight writers 11.0 to 13.2, one writer 10.1 to 9.5 | Yes |
| `vmsplice` at the writer | One writer 9.5 to 11.9, eight 13.2 to 16.9 | See below |
| The same with a round trip for each block | 8.6 to 10.4, and 11.3 to 13.4 (two runs) | Yes |
| `splice` from socket to file | 9.5 to 9.9, and 13.2 to 12.0 | No |
| `splice` on top of `vmsplice` | 11.9 to 12.3, and 16.9 to 18.0 | No |
| Socket buffers of 512 KiB | 9.5 to 9.6, and 13.2 to 14.9. It would throttle a real network | No |
| A low-water mark for reads | Within the noise | No |
| A link for each core, up to 32 | On 32 cores, one reader 12.1 to 10.5, and eight 24.3 to 10.8 (medians of three) | No |

8ee52c1 has the trials behind variables. The commit "Go back to eight links a call" takes out the last.

**We dismissed `vmsplice` too early.** Its first trial showed nothing, probably because BBR and new files then cost far more. It is also unsafe as it
comes. The socket keeps the pages after a call has timed out, the bridge gives that memory to another tenant, and a store that thaws then files those bytes under the first
tenant's name. No reader would accept them, but a purge would miss them. So the digest follows only when the store has said that it has read the block, and an unfinished
file is erased. That round trip is why blocks under 1 MiB are still copied.

**More links were a wrong guess.** LMCache's one client does well on 32 cores because it has 32 servers, so we tried as many links. Eight clients then want 256, which is
all the threads that a store gives out, and only ten cores were busy. One writer went from 7.5 to 9.6 GB/s in those runs, but they also had `vmsplice`.

**What is left.** Small blocks pay for a file's opening and the catalog's lock each, about 0.1 ms with eight writers. Several blocks to a file would spare that, at the price of
moving data to free space.

## Agents' conversations on batching engines

The aim was twice the sessions of the best tuned peer, when both have a shared store. [We are level](../docs/benchmarks/peers.md#on-batching-engines-with-a-shared-store).

The simulated engine's blocks are tiny, so something had to pace them. Pacing in the engine would have hidden the speeds that bridges measure and routers price. Shaping the
network cannot give one link two paces. So `Transfer` paces itself behind a test hook, and the peers' engines use the same code.

The first runs, of 480 sessions, had Quillpath behind. In one of 60 s it computed 1.59 times the never-seen tokens and refused 3 requests of 197, where Dynamo computed 1.00 times and refused none.
We found two causes, and changed both at once, so we do not know what each gains by itself.

- **A load was cut off after 2.5 s**, which is 187,000 tokens from the store. The rest of a long context was then computed, ten times more slowly. The limit was there for
  frozen holders. Those are now known by 1.25 s of silence, and a load may take 6 s.
- **Engines count a request that is loading as waiting.** Its bridge could take that for a lack of seats, and the router then moved the request, which loaded again. That happened five
  times in one run of 150 s, and in none after the change.

The evidence for both is thin. Before them, another seed held 480 sessions with no such move, and failed 400 for two refusals. After them, 640 held on three seeds with none.
Past that, requests that pass their ten seconds are tried again and refused, and we have not traced why.

**Why routing cannot double it.** A turn is late if over 37,000 tokens come from the store, and an engine evicts whole sessions in order of use, whoever routes. Quillpath's own workers
hold more than twice as many sessions, because they choose what to evict, pass store reads through idle peers at twice the pace, and compute a new tail while the rest loads. An engine does none of
these. The plug-in can reach vLLM's list of free blocks, so the next thing to try is evicting long contexts' last 37,000 tokens before anyone's head.
