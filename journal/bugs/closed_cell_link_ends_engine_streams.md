# A closed connection between cells ended every engine's stream on it

**Found by** an independent test (by a model).

**How it showed.** The connections between two cells were reset once, and could be dialled again at once. All six forwarded streams ended in an error, and their home logged them as `cancelled`.

**Cause.** A call lived and died with its link. Only a silent cut was waited out.

**Fix.** A home names an engine's stream before its first byte, and keeps what the first router has not yet acknowledged. If the link closes, the first router asks for the rest on its next link to that router, by its count of bytes. A router that passes a stream on does the same on each side. A home that loses its caller logs `failed`, with the cause `cell_link_lost`.

**Rejected.** Keeping every call. The others can begin again anywhere, and would then be computed twice.

**Tests.** `tests/cells/test_cell_relinking.py`.

**Cost.** A home holds a copy of up to one window of each such stream. If either router has died, the other finds that out after 9 s: the client gets its error that much later, or the engine goes on that much longer. Both routers must be newer than 0.2.0.
