# Two workers with one name and address replaced each other without end

**Found by** an independent test of losses (by a model).

**How it showed.** After a unit file was copied to a second host, each worker's link closed the other's, and no request finished.

**Cause.** A node with the old one's address was taken for its restart, even while the old link answered.

**Fix.** Another process gets a name only once the old link has closed or lost its lease.

**Test.** `test_of_two_live_workers_with_one_name_and_address_the_first_stays`.

**Cost.** A node that restarts while its old link still seems open waits up to 2.5 s.
