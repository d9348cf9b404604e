# A bridge that started early missed some of SGLang's ranks for good

**Found by** a reading of the source (by a model), and repeated with a scripted engine only.

**How it showed.** If `/v1/loads` listed one rank of three when the bridge started, only one was ever used.

**Cause.** The ranks were read once, from that page.

**Fix.** There are at least as many as `dp_size` in `/server_info`.

**Test.** `test_ranks_that_sglang_has_yet_to_report_are_bridged_too`.

**Cost.** None. While the page is partial, a rank may still read another's gauges, which only steers.
