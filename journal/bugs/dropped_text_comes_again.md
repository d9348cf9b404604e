# A dropped text was missed if its words came again

**Found by** an earlier check (by a model).

**How it showed.** A template printed only the first of two messages from the user. The second's words came again in later reasoning, and the status was 200.

**Cause.** A quick check searched the prompt for each text in order, and the exact one, with marks, ran only if that failed.

**Fix.** The quick check is gone.

**Test.** `a_text_that_is_dropped_is_missed_even_if_its_words_come_again`. Four agents' sessions on `trl`'s templates gave no false refusal.

**Cost.** A converted request runs its template twice, the second time on short marks. `dropped_text_unseen_without_tokenizer.md` covers routers that have no template.
