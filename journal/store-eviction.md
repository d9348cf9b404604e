# What the store evicts, and how large it is

## The problem

One tenant's prompts, each sent once, pushed another's much-used repositories out of a store that went by age alone. And at four times fast memory, the store could not hold agents' contexts.

We played recorded Claude Code conversations for six hours through the real catalog, as two workers' load of 240 sessions each. Every turn read its prompt and wrote what was missing. That marks blocks as reused sooner than a real fleet does, where the store hears of it when a worker evicts them. Figures are the extra compute against an endless store, at 8 / 16 times fast memory.

## Shares

| Rule | 20 equal tenants | One tenant with half of the sessions, and ten small | 50 tenants, Zipf |
|---|---|---|---|
| No shares | 21% / 6% | 19% / 5% | 20% / 6% |
| Always evict from the largest tenant | | 192% / 48% | |
| Nobody loses below an equal share | 22% / 6% | 191% / 47% | 70% / 9% |
| The same, but a tenant whose blocks are mostly reused may take half of it | | 19% / 5% | 23% / 6% |
| The same, three quarters of it | | 19% / 5% | 21% / 5% |

We first landed the plain equal share (4be0a28), guessing that it would cost far less than evicting from the largest. With equal tenants it did look free. With uneven ones it was as bad: small tenants filled their shares with conversations that had ended, and the large tenant lived in an eleventh of the store.

So the share now depends on who asks for the room. A flood of new prompts takes nothing from anybody's equal share. A tenant that shows reuse may take half. The price is that a flood which sends each prompt twice can take that half too. Three quarters gained little more.

A tenant's share ends after a day without use, by the clock. Counting turnovers instead would let a flood hurry it.

That still let idle tenants lock out an active one. 1,950 tenants that had sent one request each left it a 1,951st of the store, so its blocks were evicted before their second use, and it could never show reuse: it got no hits at all. The evidence was already there, in the table of evicted runs. A write that brings back an evicted run now counts as a reuse, and may take half of any share, or all from a tenant that has been idle for a turnover. A flood of new prompts never makes such a write, even if it sends each twice. The active tenant pays one extra computation of its contexts. The price is that a loop over more prompts than the store holds can empty idle tenants without gaining anything.

We reasoned about two simpler rules and built neither. Halving every share would let any flood take that half. Judging reuse by such misses alone would make a large tenant pay with a miss for each block that a small one writes.

## Used once

Blocks that were used once go first only while they fill over half of the store. On Mooncake's hour of chat traffic, with stores of 0.2 / 0.5 / 1 million blocks, the extra compute was:

| Used-once blocks keep | |
|---|---|
| No special treatment | 39% / 19% / 7% |
| Half | 44% / 19% / 8% |
| A quarter | 48% / 32% / 13% |

So this rule is insurance against floods, and no gain on ordinary traffic: a conversation's second turn needs blocks that were used once. At a half it costs little.

The half was at first of the whole store. But other tenants' shares cannot be evicted, so once those filled half of it with blocks used once, a tenant's new blocks only evicted each other, while its stale reused ones stayed for good. In a unit test it now keeps 60 of 200 new chunks, which is half of its room.
The half is now of the tenants that are over their shares. The long fault check led us here: after its floods, stores kept 134,000 of 880,000 new blocks, where a later step needs 220,000 to begin. They keep 652,000 when fresh, and 412,000 after one flood of five tenants.
With the fix, two runs that made all of the floods first kept 264,000 and 269,000, so the step is unchanged. We had feared that eleven tenants' shares would leave the check's four only 145,000.
But five of the floods last 12 s, in which they can compute 225,000 blocks together, and one tenant is purged before the step. That leaves the four about 495,000 blocks, and half of those are for new ones.

## Size

At 240 sessions a worker, 4, 8, 16 and 32 times fast memory cost 85%, 21%, 6% and 2% more compute. At 500 sessions, where compute is the limit, each figure needs twice the size. The default is 32 times. Disk and memory are used only as blocks arrive, so a generous bound costs a small cluster nothing. The catalog is in memory, so the default is bounded by that too.

To show when size costs compute, the catalog remembers evicted runs in a lossy table of half a byte a block, and counts the reads that ask for them. In these plays the count was 76 to 100% of the truth. The age of evicted blocks would be cheaper to export, but does not say whether anybody wanted them.

## The rules in 0.2.0

1. Each tenant that has used the node within a day has an equal share of it. A write may evict other tenants' blocks that exceed their shares. Whether it may also take a part of their shares depends on the write:

   | The write | The part of another tenant's share that it may take |
   |---|---|
   | Is from a tenant whose blocks are mostly used once | Nothing |
   | Is from a tenant whose blocks are mostly reused | Half, in blocks that have not been used for an hour or two |
   | Brings back blocks that were evicted | Half. It may take all if the other tenant has been idle while the node took in as many new blocks as it holds |

2. Of the blocks that may be evicted, those that only one request has used go first, as long as such blocks fill over half of the node.
3. Otherwise the least recently used go first. A read, a write and a worker's eviction each count as a use.

When short writes fill a node's memory before its size, a tenant that holds fewer than an equal share of the writes loses none.

[Provisional blocks](../docs/store.md#adding-removing-and-restarting-stores) go before any of these. After a restart, blocks are in the order in which they were written, and most count as used once.

A default size never makes a store drop blocks: if its folder holds more, it keeps that many. `up` passes its default to each store as `--default-blocks`. A smaller `--store-blocks` takes effect a few seconds after the start, once the store has sent away what belongs on others. If the store then holds no more than a fifth above its size, it evicts nothing at once, and each new block evicts two old ones until it fits.

A node's *disk allowance* is the most disk that it may use, and follows from `--store-blocks`. The blocks that it holds may fill four fifths of that, and it holds fewer than its size if they do so first, which can happen with the records of a larger profile or with writes of under five blocks. It also holds fewer if its writes average under four blocks, as with prompts of under 64 tokens, because each write takes memory. `up` refuses a size that does not fit the free disk. A node by itself refuses one that exceeds its whole disk. It starts on a disk that is only short of free space, and warns.
