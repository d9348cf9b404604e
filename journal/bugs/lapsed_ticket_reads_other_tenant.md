# A split request was answered from another tenant's prompt

**Found by** an independent test (by a model), on vLLM 0.32.

**How it showed.** A prefiller and a decoder lost their packets for 40 s. One tenant's answer then had a word that only another had sent.

**Cause.** A ticket's age was checked only when it was sent. The read hung, the lease ended, the prefiller reused the blocks, and the read finished when the link healed. vLLM 0.36 begins no late read, but by its own design note it still finishes one.

**Fix.** The ticket goes with a request for one token. Only if that is answered within half of the lease does the client's request follow, and hit the copied blocks. Both have a salt that is never used again, so a late copy is out of reach even if the bridge has died. The time in which the prefiller's reply may have been delayed counts against the lease.

**Rejected.** Cancelling at the lease's end, and changing the tenant's salt after a doubtful copy, would keep the decoder's cache. But a frozen or cut-off bridge can do neither, and its successor would not know.

**Tests.** tests/models/test_split_leases.py. The scripted pair requires a salt of its own of every copy. On vLLM 0.32 the same cut now gives the right answer after 17 s, streamed or not.

**Cost.** A decoder reuses no copied block, so each turn of a split session goes through a prefiller and copies its whole prompt, and concurrent requests share no memory there. It also reads each request twice. A prompt that takes a prefiller a whole lease is computed again. The figures in docs/split-prefill.md were measured before this.

**Left.** Before 0.36 a ticket does not give its lease, so the bridge relies on the documented 30 s or more.
