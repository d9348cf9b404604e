# A full cell refuses a stream that its client resumes there

**Found by** [the loss of a region](../cells.md#measurements) under load, in which nine streams were refused so.

**Cause.** A request has an accepted answer's priority once its router has sent a token, or if another cell's router vouches for it (`Head::is_accepted`).
When the first router dies too, only the client is left to say so, and its `Last-Event-ID` proves nothing: an id has no date, and can be used again and again.
So the request goes ahead only to be tokenised, and then meets the door as new work. In a cell that lacks its prompt it is cold, and an overload sheds those first. A single cluster that has lost the prompt does the same.

**Fix.** A resumed stream counts as a conversation's turn, however little of it is cached. So it goes ahead of new work, and is still charged to its tenant's share.
An accepted answer's priority would put any client that replays old ids ahead of every tenant. A turn's standing is only what a client can get anyway, by sending a cached prefix.

**Test.** `test_a_stream_that_its_client_resumes_where_it_is_cold_goes_ahead_of_new_work` in `tests/overload/test_fairness.py`.

**Cost.** A client can have a cold prompt counted as a turn. Where turns alone overload the fleet, a resumed stream can be shed as they are.
