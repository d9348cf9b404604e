# The benchmark's engine recognised our own slices

**Found by** an earlier check.

**How it showed.** In the source. A request for one token whose prompt ended on a multiple of 256 tokens did not count as a use of its blocks. That is how a bridge slices prompts, and no real engine knows it. It spared Quillpath, and no peer, a worse order of eviction.

**Fix.** The switch is gone, and so are the rows that were measured with it. They were not measured again. For the record, on eight workers through bridges, against the best peer: stock workers held 189 requests/s or more against 71, and 400 sessions against under 160; improved ones 202 against 204, and 400 sessions against 480. The batching engines, on which the README's comparison rests, never had the switch.

**Test.** None, since nothing is left to test. An expected failure looked for the switch in the source until it went.

**Cost.** One table.
