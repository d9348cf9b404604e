# A full cell refuses a stream that its client resumes there

**Found by** [the loss of a region](../cells.md#measurements) under load, in which nine streams were refused so.

**Cause.** A request has an accepted answer's priority once its router has sent a token, or if another cell's router vouches for it (`Head::is_accepted`).
When the first router dies too, only the client is left to say so, and its `Last-Event-ID` proves nothing: an id has no date, and can be used again and again.
So the request goes ahead only to be tokenised, and then meets the door as new work. In a cell that lacks its prompt it is cold, and an overload sheds those first. A single cluster that has lost the prompt does the same.

**Fix.** Open. Trusting the header would put any client that replays old ids ahead of every tenant. Ids would need a signed date, and their priority a budget for each tenant.

**Test.** `test_a_stream_that_its_client_resumes_where_it_is_cold_goes_ahead_of_new_work` in `tests/test_open_fairness.py` is expected to fail.
