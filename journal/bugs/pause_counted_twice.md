# A router's pause put a deadline off twice

**How it showed.** After a pause of 3 s, one of twelve requests at a frozen engine outlived the others, in 3 runs of 30.

**A wrong guess.** In just those runs the bridge logged that its engine answered again, and the test's engine did go on decoding while it was said to be frozen. We froze it properly, and 3 runs of 60 still failed. The request was now exactly one pause late.

**Cause.** Two threads notice the same pause, and give it ends a moment apart. A request that stepped between the two took the second for a new pause.

**Fix.** A request counts only the part of a pause that is after the last end that it saw.
