# A tenant's only request is refused as a flood of long prompts begins (open)

**Found by** an independent test of floods (by a model). 9bb35fe has it too.

**How it shows.** On four stand-ins, one tenant sends cold prompts of 100,000 tokens at twice the fleet's pace. Two others each send one of 45,000 at a time, which is under their share.
In 4 runs of 4, one or two of those got 429 after 9.3 s. All were sent 4 to 12 s after the flood began. Prompts of 30,000 tokens were not refused.

**Cause** (from reading). Jobs are labelled when they are sent, so the flood's first ones carry little usage and no backlog, while this tenant's last prompt counts against it. It cannot pass them in a worker's queue.

**Fix.** None has been tried.

**Test.** `test_a_tenants_only_request_is_answered_as_a_flood_of_long_prompts_begins` in `tests/test_shares.py`. It is expected to fail, but may pass.
