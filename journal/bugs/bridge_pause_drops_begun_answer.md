# A bridge's short pause dropped an unstreamed answer

**Found by** an independent test (by a model).

**How it showed.** The only bridge was paused for 3 s, 11 s into an unstreamed answer. The client got 503 after 2 s, while a stream beside it went on.

**Cause.** A router gives up a silent job if it has no worker and the answer has no head. An engine's unstreamed answer has none until its end. A bridge that woke also blamed its engine for the silence.

**Fix.** A job for which an engine has reported time of its own has begun, and waits until its deadline. A bridge counts an engine's silence from its own waking, except for credit.

**Test.** `test_an_unstreamed_answer_outlives_a_pause_of_the_only_bridge`.

**Cost.** Such a request at a router that is cut off gets its 503 after 9 s, and not 2.
