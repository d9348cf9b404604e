# A failing disk cost answered requests their lines

**Found by** review.

**How it showed.** Once 64 MiB of lines waited for the request log's disk, the router went on answering and dropped the new ones.

**Cause.** The bound was on lines, and nothing held back the requests that make them.

**Fix.** Past that bound, new requests get 503. Those that were let in keep their lines, and only lines with nothing to bill are dropped.

Lines that wait are also copied to the router's own folder, before their answers end. A router that starts adds those that the log lacks, since a write that hung may have been made after all.

**Given up** for a router that can write to neither place, and then ends. No place is left for a line, so only withholding the ends of accepted answers would keep the log whole, and the work would still go unbilled.

**Test.** `tests/test_full_log.py`. Its case in which both fail is expected to fail.

**Cost.** A router whose log's disk stays broken stops serving. One that starts with copies reads its whole log once. It repeats a line that was written at the last moment, if the log is a pipe or was rotated since.
