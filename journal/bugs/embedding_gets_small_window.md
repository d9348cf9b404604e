# An embedding went to an engine whose window was too small

**Found by** an independent test (by a model).

**How it showed.** A third of the texts of 2,000 tokens got a 400 from an engine of 512, beside an idle one of 8,192.

**Cause.** These endpoints asked for no window, since a batch may be longer than any.

**Fix.** They ask for a token for each byte of the longest input, with its query. An infill does so for its body and its answer.

**Test.** `test_a_request_goes_to_an_engine_whose_window_holds_it`, for every endpoint.

**Cost.** Some texts that would fit the smaller window go to the larger.
