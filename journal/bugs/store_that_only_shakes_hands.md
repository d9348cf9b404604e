# A store that workers could dial, and not reach, counted as healthy

**Found by** trying what [the earlier fix](foreign_certificate_store_joins.md) had left out (by a model).

**How it showed.** A store advertised a worker's or a router's address, or a proxy before it went silent and kept its connections. Nothing could be saved, and the cluster was healthy.

**Cause.** Any node's handshake counted as the store's, and a store that had once been dialled was not tried again until a link closed.

**Fix.** A worker makes an empty offer and waits 5 s for the answer. Every ten seconds it also asks one store in turn against which nothing is known.

**Tests.** `test_a_store_that_advertises_another_nodes_address_is_reported` and `test_a_store_whose_open_links_go_silent_is_reported`.

**Cost.** One more dial for each worker every ten seconds.

**Since then.** A store that advertised another store's address was still not reported, since that one answered. The question now names the store, and is put to each one that joins. `test_a_store_that_advertises_another_stores_address_is_reported` shows it.
