# A long turn of an adapter keeps new requests out (open)

This is what remains of [moved_stream_dies_awaiting_shift](moved_stream_dies_awaiting_shift.md), whose page has its finder, cause and test.
