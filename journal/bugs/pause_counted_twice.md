# A router's pause put a deadline off twice

**How it showed.** After a pause of 3 s, one of twelve requests at a frozen engine outlived the others, in 3 runs of 30.

**A wrong guess.** In just those runs the bridge logged that its engine answered again, and the test's engine did go on decoding while it was said to be frozen. We froze it properly, and 3 runs of 60 still failed. The request was now exactly one pause late.

**Cause.** Two threads notice the same pause, and give it ends a moment apart. A request that stepped between the two took the second for a new pause.

**Fix.** A request counts only the part of a pause that is after the last end that it saw.

**A second cause.** In 90 further runs no single request was late. But with 45 at once beside a build, all twelve were 5 s late in three runs. There the bridge took its engine for alive as it woke, probably from a reply that had waited in its socket through the pause.

A reply to a question from before the bridge's last pause is now no sign of life. Nor is an event or a token that is read within 0.5 s of waking. The test is `what_waited_through_a_pause_of_the_bridge_is_no_sign_of_life`.

With 30 runs at once on four cores, the late refusals came in 1 of 60 before, and in none of 60 after, which alone proves little. That load also broke the test's set-up in 13 and 7 runs, mostly because the test's own process took 1.5 s to send its requests.
