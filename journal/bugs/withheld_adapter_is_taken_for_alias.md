# An alias took the name of a withheld adapter

**Found by** an independent test (by a model) of 0.3.0.

**How it showed.** A vLLM listed the adapter `sql`, which its bridge withheld since nothing ruled out a CPU. Under `--model-alias '*=coder'`, the base model answered every request for `sql`.

**Cause.** The bridge simply left the name out of its offer, so routers had never heard of it. The same held for the base model beside `--model ADAPTER`, and for a server's other models.

**Fix.** An offer names all that the engine lists for other weights. No alias matches those, and the 404 says why. Routers also put each in the ledger as a withdrawn name, so no pattern takes it while its bridge is away, in another cell, or at a router of 0.3.0.

**Cost.** An alias that spells out such a name stops working. It still applies where no bridge that withholds the name is linked, as it does for any withdrawn name.

**Test.** `tests/models/test_withheld_names.py`.
