# The client API's cost

    bench/run api [--quick] [--only PATTERN]

One router with two I/O threads and the embedded vocabulary serves four light workers. CPU includes kernel time, and each
client's last answer is checked. The figures are from one run on a 32-core AMD EPYC virtual machine that was **busy, with a load
average of 65 to 100**. Repeats differed by up to 40%, so trust only large ratios. Apart from the flood's, they date from commit 6b42e9f.
[A router's CPU](../../docs/benchmarks/router.md) has figures from a quieter machine.

## Requests

Eight clients repeat one request for 16 tokens. A "never seen" request has a new salt each time.

| Request | Router CPU, ms | Worker CPU, ms |
|---|--:|--:|
| 100-token chat | 0.06 | 0.04 |
| 36,000-token chat (134 KB) | 0.22 | 0.30 |
| The same, over TLS | 0.36 | 0.37 |
| The same, never seen | 1.1 | 5.5 |
| 36,000 token ids | 0.22 | 0.31 |
| 260,000-token chat | 0.85 | 2.3 |
| The same, never seen | 6.5 | 40 |

The Messages and Responses formats cost within about 10% of a chat. Compression saves 70% of a body of source code, but costs the
router more CPU.

## One tenant's flood

One tenant floods a router that has `--request-mib 1024`. The times are of another tenant's tiny `/tokenize` requests.
Unlike the figures above, these are medians of three runs with `--quick` on an idle machine.

| Flood | p99, ms | Router's memory, MB |
|---|--:|--:|
| 32 connections with 64 stop strings | 4.0 | 123 |
| 500 connections with 200 tool calls | 3.9 | 195 |
| 500 streams of 131,072 tokens | 1.0 | 270 |
| 3,000 unread answers | 1.0 | 633 |

## Tenants' limits

For each limit, 16 clients send as fast as they can for 125 s, to four routers in the ratio 6:2:1:1. No limit was ever exceeded. On average
the clients got 94% of `open_requests` and 100% of the others, even when a router was killed.

## Real coding agents

Claude Code 2.1 and Codex 0.177 each took three turns through a router and a bridge, with [these settings](../../docs/coding-agents.md). The engine was
vLLM 0.32 on a CPU, with SmolLM2-135M-Instruct made to stop after a sentence. That model cannot choose a tool, so a proxy
added one call to its second answer, which each agent ran. In the third turn, 14,080 of Claude Code's 14,423 prompt tokens were cached, and 9,344 of Codex's 9,369.
