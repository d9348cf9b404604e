# A client with no key took all the places for refusals

**Found by** an independent test of the fix for HTTP/2 refusals (by a model).

**How it showed.** One client left 10,000 responses of 401 unread. Of a tenant's 100 refusals, 42 then became resets with no retry signal.

**Cause.** The 8,192 places went to whoever came first.

**Fix.** They are divided as memory and connections are, by `share.rs`. All clients with no valid key are one owner. A response also says now whether it holds a claim. Subtracting a connection's claims let requests still in flight cover for unread errors, so the bound of 16 was not exact.

**Test.** `unread_errors_wait_for_their_window_but_do_not_pile_up_without_end`, which the same tester found too weak. It now demands exactly 16 on a connection, exactly each owner's part of the 8,192, and that all places come back.

**Cost.** A tenant alone gets 7,168 places. Without a tenants file each key is a tenant, so a client with many keys can still take nearly all.
