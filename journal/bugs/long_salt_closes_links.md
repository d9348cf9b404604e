# One request closed a bridge's link again and again

**Found by** an independent test (by a model).

**How it showed.** An embedding with a salt of 16 MB closed a link 170 times in 15 s, and 23 of another tenant's 50 requests were refused.

**Cause.** Only completions bounded the salt. An order's weight left it out, as it did the headers, the stop strings and a moved stream's trail. A link closes if it cannot encode a message, and the order was sent again on each new link.

**Fix.** Every endpoint bounds the salt. The weight counts all those fields, and the one place that sends orders gives a link none that is too heavy.

**Test.** `test_every_endpoint_refuses_a_huge_salt`. No test grows a trail past a frame.

**Cost.** A sum over a few strings for each order. A stream whose request and trail pass 31.5 MiB cannot move.

**What failed, or was rejected.** Letting the link drop the message. Both ends count a job's updates, so the job would hang, or go on with a gap.
