# Another model answered after a silent outage

**Found by** an independent test (by a model) of 0.3.0.

**How it showed.** An SGLang or llama.cpp came back from 3 to 8 s of dropped packets with another model. Both answer to any name, and about 50 requests in a run got that model's text with status 200.

**Cause.** Only the health check compared the model, and it could be stuck for 5 s. Any gauge marked the engine as up meanwhile, and requests that were still dialling reached it unchecked.

**Fix.** [The engine gets no request until it has been listed again](../strangers.md), and none over a connection that was made after its run had ended.

**Cost.** See that page.

**Test.** `test_another_model_answers_nothing_after_a_silence`. A dial that outlasts the silence needs dropped packets, and was checked only with the tester's script.
