# A kill tore the request log's last line, and spoilt the next

**Found by** an independent test of the operator's tools (by a model), as a lead: once in 56 kills.

**How it showed.** The log ended in half a line. The next line, of a restarted router or of another that shares the file, continued it. So an answered request's line could not be parsed.

**Cause.** Linux looks for a fatal signal between the pages of one `write`. A bare loop that appends three lines at a time was torn by 18 of 300 kills.

**Fix.** After each write the router reads the byte before it. Half a line there is turned into spaces: its request had no whole answer. A whole line that lacks only its end, as after an editor, is kept, and the router's own first line moves.

**Failed at first.** Only a line at whose end the parser wanted more counted as half. One that was cut after a decimal point is "an invalid number", and stayed (`torn_number`, found by a model).

**Considered.** Looking before the write cannot tell a torn line from one that another router is writing. A lock would let one paused router stop every log.

**Test.** `test_a_line_that_a_kill_cut_short_does_not_spoil_the_next` in `tests/tenants/test_accounts.py`. It writes the torn line itself, since a kill seldom does.

**Cost.** Five more system calls for each batch of lines, on the log's own thread. A file that the router may not read is not mended.
