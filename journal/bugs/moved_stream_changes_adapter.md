# A moved stream changed its adapter

**Found by** an independent test (by a model).

**How it showed.** It ended whole, with words of each.

**Cause.** Only the base model's path was compared.

**Fix.** A ticket or a trail carries the [print](same_path_other_weights.md) of its request's adapter, and the other bridge compares its own. One short prompt before the request shows whether the adapter has been replaced since its print was taken.
A split SGLang gives no prints, so its adapters need the same version and path.

**Test.** The cases for adapters in `tests/models/test_weights.py`.

**Cost.** A streamed or split request for an adapter waits for one more step. The first at each engine waits for the print for up to 3 s, and is not split if that takes longer.
