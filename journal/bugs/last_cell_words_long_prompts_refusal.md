# A prompt that was too long got another cell's reason

**Found by** an independent test (by a model). 0.2.0 has it too.

**How it showed.** One cell's only engine served another tenant, or another version. Of 20 prompts that fitted no window, 3 got that cell's 403, and 4 its list of versions. Agents shorten their history when a prompt is too long, and stop at those errors.

**Cause.** The first router drops each refusal that another cell might not give, so the client got that of the last cell tried.

**Fix.** It keeps the latest refusal that was for the prompt's length, and gives that if no cell suits the request. It knows one by the same words as a home does, so nothing new passes between cells.

**Test.** `test_a_long_prompt_is_refused_for_its_length_whichever_cell_is_asked_last`.

**Cost.** The first router waits up to 0.25 s for such a refusal's body before it asks the next cell, and does not keep one that comes later. The request log has the last cell's cause. Among several cells that refuse for length, the window that the error names is [still the last one's](refusal_names_smaller_window.md).
