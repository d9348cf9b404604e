# Four leads on waits

An independent test (by a model) listed these as untried. They were tried after the other fixes.

| Lead | Result |
|---|---|
| A long job gets the top priority by sharing a block with a moved stream | It repeated, and [is fixed](moved_stream_promotes_batch_job.md) |
| Requests that wait for memory have no order | It repeated. The oldest now [claims a worker](long_prompt_starved_of_memory.md), and the rest still take what comes free |
| 503s go on for 4 s after a cut has healed | It did not repeat. After cuts of 2 s and 5 s, all 164 requests of the next 5 s were answered, within 0.35 s and 0.71 s. For those 4 s, a request that is refused anyway gets 503 and not 429 |
| A crowd with no stall left 20 of 900 unanswered | Not settled. On a shared, overloaded machine one run answered all 900, and two refused all 900, one of them before these fixes. The cause was not established: the prompt needs 17 s of real CPU, and time lost for want of it counts as waiting |
