# A damaged record was read as an empty one

**Found by** an independent test (by a model).

**How it showed.** After one flipped bit in ledger.json, or re-indenting it, a removed key got 200. With claims.json damaged too, an engine's cache went to another tenant. The files were then written over.

**Cause.** `StateFile::load` gave the default for a file that failed its checksum, on the assumption that other nodes had a copy.

**Fix.** It returns an error, so a router or bridge exits and leaves the file alone. A caller must ask to go on without a file, which is then kept as `NAME.damaged`. A store does so, since routers give it a sound ledger before any work. So do the last minute's usage, and founder.json, whose absence already means "unknown".

**Tests.** tests/clusters/test_records.py.

**Cost.** A router with a damaged ledger stays down until the operator acts, even if others have a sound copy. To wait for one, it would have to tell such a copy from an empty one of a node that has just started.
