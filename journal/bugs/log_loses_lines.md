# A failing disk cost answered requests their lines

**Found by** review.

**How it showed.** Once 64 MiB of lines waited for the request log's disk, the router went on answering and dropped the new ones.

**Cause.** The bound was on lines, and nothing held back the requests that make them.

**Fix.** Past that bound, new requests get 503. Those that were let in keep their lines, and only lines with nothing to bill are dropped. Lines that wait are still lost if the router ends before its disk is back.

**Test.** `tests/test_full_log.py`.

**Cost.** A router whose log's disk stays broken stops serving.
