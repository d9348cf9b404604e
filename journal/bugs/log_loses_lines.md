# A failing disk cost answered requests their lines

**Found by** review.

**How it showed.** Once 64 MiB of lines waited for the request log's disk, the router went on answering and dropped the new ones.

**Cause.** The bound was on lines, and nothing held back the requests that make them.

**Fix.** Past that bound, new requests get 503. Those that were let in keep their lines, and only lines with nothing to bill are dropped.

Lines that wait are also copied to the router's own folder, before their answers end. A router that starts adds those that the log lacks, since a write that hung may have been made after all.

**Given up** for a router that can write to neither place, and then ends. No place is left for a line, so only withholding the ends of accepted answers would keep the log whole, and the work would still go unbilled.

**Test.** `tests/tenants/test_full_log.py`. Its case in which both fail is expected to fail.

**Cost.** A router whose log's disk stays broken stops serving. One that starts with copies reads its whole log once. It repeats a line that was written at the last moment, if the log is a pipe or was rotated since.

## A second attempt

The argument above overlooked two things. The usual way for both places to fail is one full disk, and room can be claimed before that. And the router went on taking requests for 64 MiB of lines, about 130,000, all of which a restart lost. A restart is just what an operator tries when a disk is full.

| Option | Outcome |
|---|---|
| Claim 8 MiB at the start, in a file that stays open | Built. On a full file system that held both the log and the spool, no line was lost through a kill. Before, all were |
| Refuse new requests as soon as a line is kept nowhere | Built. With every write failing, one request of three was answered, where all had been |
| Claim the whole 64 MiB | Not built. Half of 8 MiB covers 8,000 open requests, which is about what a busy router has |
| End accepted answers in an error until their lines are kept | Not built. A stream's tokens have been delivered by then, so the bill gains nothing, and a disk that hangs for two seconds would break every stream |
| Write a line as each request begins, and refuse it if that fails | Not built. The tokens to bill are known only at its end, when no disk takes them. Every request would wait for a write, to save a line with no counts |
| Copy lines to another node | Not built. It needs a second spool, on the wire, and does nothing for a lone router |

**What remains** is the lines of the requests that are open at the moment when every disk dies or hangs, if the router ends before one recovers. Any kill loses as many lines, those of its open streams. The difference is that these answers were whole. No place is left on that machine to keep them.

**Cost.** A router whose disks all hang for over a second now answers 503 meanwhile. On a full disk it stops after 4 MiB of lines, where it went on for 64.

**Tests.** `test_a_full_disk_with_both_the_log_and_the_spool_loses_no_line` and `test_a_router_that_can_keep_no_line_takes_no_new_request_until_it_can`. The earlier expected failure now passes, and `test_a_request_that_was_open_as_every_disk_died_keeps_its_line_through_a_kill` has taken its place.
