# A router that stood still just after reading a request refused it late

**Found by** the quick fault check, in "stall before the deadline". Of four requests that were sent as a router stopped for 0.78 s, three were refused after 9.3 s, and one after 10.1 s.

**Cause.** That one was sent 0.7 ms after the signal, which had not yet stopped every thread. Its bytes were read, so the kernel said that they had lain in the socket for no time.
The router then stood still before it noted the request's arrival, and took "no time" to count from there. This is inferred from the times, since the window is a few microseconds wide. 92908b1b has the same code.

**Fix.** The time in the socket now counts from the read that brought the bytes, as it already did on HTTP/2.

**Cost.** One uncontended lock for each read. After a stall, a request may be aged by the time that its preparation took, and never by more than the stall.

**Test.** `a_stall_just_after_a_request_was_read_counts_as_its_wait` in `crates/node`.
