# One legal request closed the link to every bridge

**Found by** an independent test of the formats (by a model).

**How it showed.** A Messages body of just under 16 MiB, 35 KB when compressed, had a past call full of backslashes. It cut all of another tenant's streams on four engines.

**Cause.** A call's input is written out again as JSON inside a string, which doubles its escapes. The order passed the 32 MiB of a message, for which a link closes. The router then tried the next bridge.

**Fix.** The router weighs the converted body and its blocks' hashes before routing, and answers 413 past 31 MiB. Two other messages could grow without bound: a prompt's tokens for a bridge are now left unsent if they do not fit, since the bridge goes on without them, and limits' replicas go one tenant at a time.

**Test.** `test_a_request_that_outgrows_a_message_is_refused_by_itself`. The other two messages have no test.

**Cost.** Such a request is refused, although an engine might have taken it.
