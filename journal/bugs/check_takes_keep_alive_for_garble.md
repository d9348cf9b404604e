# The fault check took a keep-alive for a garbled stream

**Found by** `bench/run faults --bridged --only worker,router`, once in 95,473 requests.

**How it showed.** A stream whose bridge had lost its answers was moved. After a pause of 4.6 s the check's client failed to parse an event, and counted a wrong response and a refusal with room.

**Cause.** The check's. A bridge sends the comment `:` while another engine repeats the answer so far, as it did in 0.2.0, and the client took every line for a field. The record does not keep the bytes, so this rests on the parser's error and on the code.

**Fix.** The client passes over exactly that comment, and only in an engine's stream that has begun, as a second reader (a model) asked. A keep-alive ends no wait, so the limits still count from token to token, and one after the stream's end is still a breach.

**Test.** `test_a_keep_alive_is_no_token_and_no_garble`.
