# An answer that was cut was logged as answered

**Found by** an independent test of 0.3.0 (by a model).

**How it showed.** The 79 answers that [a steady reader lost](steady_reader_loses_streams.md) were all `answered` in the log.

**Cause.** A whole response's line was written before its first byte, and a stream's before its last events, which can be long.

**Fix.** The last 4 KiB of a response are held back until all before them is in the socket. Then the line is written, and then they are sent. A client that leaves sooner gives `cancelled`, with the same tokens.

| Option | Outcome |
|---|---|
| Write the line after the last byte | A router that is killed between the two has given an answer that nobody is billed for. The manual promises that it cannot |
| Hold back only the last byte | Clients that read lines would leave at `[DONE]`, and be logged as cancelled |
| Correct the line with a second one | Every reader of the log would have to merge lines |
| **Hold back 4 KiB** | Chosen. A socket that has taken the rest takes that in one write |

**What remains.** A client that stops within the last 4 KiB is logged as answered, as is one that never reads what its kernel was sent. In cells the line is written by the request's home, which does not see the client's connection.

**Cost.** One more write for a whole response of over 4 KiB, and for a stream whose last events are as long.

**Test.** `test_an_answer_that_its_client_never_took_is_not_logged_as_answered`.

**Still open.** What remains is `cut_answer_is_logged_as_answered` in the known issues. `test_another_cells_answer_that_its_client_never_took_is_not_logged_as_answered` is expected to fail. It shows the case of cells.
