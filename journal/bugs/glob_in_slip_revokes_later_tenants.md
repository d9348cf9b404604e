# One slip revoked every later tenant

**Found by** an independent test (by a model) of an earlier fix, before any release had it.

**How it showed.** `models = [org/*]` without its quotes gave every tenant below it 401.

**Cause.** [The reader of a bad file](bad_file_keeps_renamed_keys.md) took `/*` anywhere in a word for the start of a comment, and one with no end took the rest of the file.

**Fix.** The mark counts only at a word's start or after a number, and not in a line's comment. One with no end stops at the next tenant's heading.

**Test.** Four more cases in `a_slip_revokes_no_key_that_is_still_there`.

**Cost.** An entry below a `/*` that is never closed keeps its keys. The file is reported as bad.
