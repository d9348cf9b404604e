# A router's pause put a deadline off twice

**How it showed.** After a pause of 3 s, one of twelve requests at a frozen engine outlived the others, in 3 runs of 30.

**A wrong guess.** In just those runs the bridge logged that its engine answered again, and the test's engine did go on decoding while it was said to be frozen. We froze it properly, and 3 runs of 60 still failed. The request was now exactly one pause late.

**Cause.** Two threads notice the same pause, and give it ends a moment apart. A request that stepped between the two took the second for a new pause.

**Fix.** A request counts only the part of a pause that is after the last end that it saw.

**Left.** In 90 further runs no single request was late. But with 45 at once beside a build, all twelve were 5 s late in three runs. There the bridge took its engine for alive as it woke, probably from a reply that had waited in its socket through the pause. Dating a reply by its question should cure that, and is untried.
