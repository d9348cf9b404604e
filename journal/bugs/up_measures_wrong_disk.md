# `up` sized its stores by the wrong disk

**Found by** an independent test (by a model), as a lead.

**How it showed.** With `stores/store-0` as a link to a large disk, `up` refused a size that did not fit the disk of `stores`. Its default size came from that disk too, and the blocks behind the link did not count as room that the store has already.

**Cause.** It measured `stores` alone, and followed no link within it.

**Fix.** It measures each store's folder, and divides each disk among the stores that are on it. All get the smallest of those shares.

**Test.** `test_up_measures_the_disk_that_a_stores_link_leads_to`.

**Cost.** None. Volumes that share one pool count as separate disks. A store that finds its disk short stops growing, as before.
