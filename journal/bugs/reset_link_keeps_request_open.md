# A request stayed open for good after a link was reset

**Found by** an independent test of the earlier fixes to accounts (by a model).

**How it showed.** Streams of over a minute ended as a link was reset on one side. Their tenants were then refused for `open_requests` with nothing open.

**Cause.** The end was lost with the link. The new link replaced the old one without giving back its open requests, and the sender's replica had nothing on a tenant whose minute had expired.

**Fix.** Every new link gives back its router's open requests, as the end of a link does. The replicas then say which are still open.

**Test.** `a_request_whose_end_was_lost_with_a_link_is_not_open_on_the_next` in `crates/server/src/router/quota/links.rs`.

**Cost.** For one round trip after a reset, that router's open requests do not count.
