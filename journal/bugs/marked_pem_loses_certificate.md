# A certificate after a byte-order mark was skipped

**Found by** an independent test (by a model).

**How it showed.** A file with two authorities lost the one after the mark, with no message, and its nodes could not link. An indent or a missing line end did the same.

**Cause.** The PEM parser passes over any line that does not begin with its dashes.

**Fix.** One reader, for links and for clients, removes marks and indents and parts joined sections first.

**Test.** `no_certificate_is_lost_to_a_mark_an_indent_or_a_missing_line_end`.

**Cost.** None.
