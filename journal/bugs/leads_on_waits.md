# Four leads on waits

An independent test (by a model) listed these as untried. They were tried after the other fixes.

| Lead | Result |
|---|---|
| A long job gets the top priority by sharing a block with a moved stream | It repeated, and [is fixed](moved_stream_promotes_batch_job.md) |
| Requests that wait for memory have no order | It repeated. The oldest now [claims a worker](long_prompt_starved_of_memory.md), and the rest still take what comes free |
| 503s go on for 4 s after a cut has healed | It repeated later with a cut of 7.5 s, and [is fixed](healed_cut_still_ends_streams.md). After cuts of 2 s and 5 s, all 164 requests of the next 5 s were answered, within 0.35 s and 0.71 s. For those 4 s, a request that is refused anyway gets 503 and not 429 |
| A crowd with no stall left 20 of 900 unanswered | The crowd is not the cause of what repeats. On a busy machine a full worker computed 8,200 tokens a second with a whole core, against its pace of 15,000. One request alone was then refused, as were all 900, since time lost for want of CPU counts as waiting. With light workers, and with full ones at `--speed 0.4`, all 900 were answered within 5 s of the first. The 20 were not seen again, and may have been the end of that spread on a worker that was less slow |
