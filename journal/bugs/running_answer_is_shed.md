# An overload sheds unstreamed answers that are being decoded

**Found by** a model's random load on scripted engines, while another fix was checked.

**How it showed.** Six unstreamed answers in two engines got 429 at the same moment, after 3 to 18 s of decoding.

**Cause.** Once an overload comes to light, a router sheds what its tenant had sent before and what has waited over 0.7 s, unless it has a head. An unstreamed answer has none until it ends.

**Fix.** One that has time set aside may be running, and is not shed. A bridge takes that time back if it proves to be waiting.

**Test.** `an_overload_sheds_an_unstreamed_request_that_waits_in_an_engine_and_none_that_may_run`.

**Cost.** One whose place is in doubt is left to its deadline.
