# An adapter's first request waited for its probes, and was not split

**Found by** an independent test (by a model), on live vLLM 0.32.

**How it showed.** The request took 9.3 s, and the decoder computed its prompt again.

**Cause.** An adapter's [print](adapter_versions_mixed.md) was taken at its first use. Each side waited 3 s for its own in vain, and the prefiller computed a ticket that no decoder could take.

**Fix.** The bridge of an idle prefiller or decoder takes the prints of its first eight adapters beforehand. A prefiller that knows nothing of a request's weights hands it on at once.

**Test.** `test_an_adapters_first_request_is_split_without_waiting_for_a_whole_print`.

**Cost.** Those adapters are loaded at each start. A request that comes before its print is still not split.
