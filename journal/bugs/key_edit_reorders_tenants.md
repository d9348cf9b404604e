# `add-key` passed a tenant's people to another tenant

**Found by** an independent test (by a model).

**How it showed.** An entry was written only as `[[tenants.ml.keys]]`, and an earlier tenant had a table at the file's end. `add-key` moved `ml` behind a tenant that admits everyone. An outsider then hit 2,000 tokens of its people's prompts.

**Cause.** The edit turns those tables into a list, so the entry gains a heading. That had no position, and the library printed it after the last table that it had visited.

**Fix.** The heading takes the position of the entry's first table. Besides, no draft is written unless the providers that it keeps are in their old order, as a router reads them. So any other layout with that effect is refused.

**Cost.** None.

**Test.** `test_an_edit_of_keys_leaves_each_token_with_its_tenant` in tests/tenants/test_tokens.py.
