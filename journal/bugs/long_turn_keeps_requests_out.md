# A long turn of an adapter keeps new requests out

This is what remains of [moved_stream_dies_awaiting_shift](moved_stream_dies_awaiting_shift.md), whose page has its finder, cause and test.

**Closed.** [Nothing takes turns](../adapters.md). An engine that may be on a CPU offers no adapter beside its base model. The tests are in tests/models/test_adapters.py.
