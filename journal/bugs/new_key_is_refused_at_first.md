# A key that has just been printed gets a 401 for up to half a second (open)

**Found by** an independent test (by a model) of 0.3.0.

**How it showed.** The key from `rotate` or `add-key` got a 401 in 29 of 30 tries, and in none 0.6 s later.

**Cause.** `Tenants::fresh` accepts a reading of up to 0.5 s ago for an unknown key too.

**Next step.** No fix has been tried. An unknown key could await `Tenants::next_reading`, but then every wrong key holds a connection for up to 0.25 s, which needs a bound.

**Test.** `test_a_key_works_as_soon_as_it_is_printed` is an expected failure in `tests/operations/test_orders.py`.
