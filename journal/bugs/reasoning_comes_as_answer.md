# A moved stream gave reasoning as its answer

**Found by** an independent test (by a model).

**How it showed.** Under `granite`, after a cut just before a bracket.

**Cause.** Any bracket was taken for the reasoning's closing tag.

**Fix.** A join may leave the reasoning at once only if the engine, allowed to write just the last word again, gives that as reasoning.

**Test.** `tests/bridges/test_seams.py`.

**Cost.** One more short request at such a cut.
