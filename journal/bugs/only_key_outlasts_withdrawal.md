# A provider's last key worked after it was withdrawn

**Found by** an independent test (by a model).

**How it showed.** A provider withdrew its only key, and listed none. That key's tokens were still taken 66 s later, and would have been for a day.

**Cause.** An empty list counted as an outage, on purpose, so that one bad reply would lock nobody out.

**Fix.** A list is an answer, even an empty one, and is saved like any other. Only a page with no list is a failure.

**Cost.** A provider that lists no key by mistake has its people refused until it mends that. The next token then has the router ask again.

**Test.** `test_a_providers_only_key_can_be_withdrawn` in tests/tenants/test_tokens.py.
