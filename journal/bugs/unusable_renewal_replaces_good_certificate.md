# A certificate outside its dates replaced one that worked

**Found by** an independent test (by a model).

**How it showed.** A second after `--tls-cert` was replaced by an expired certificate, or one that was not valid yet, every handshake failed.

**Cause.** Nothing checked the dates of the clients' certificate when it was read again.

**Fix.** Such a certificate is refused while the one in use is within its dates, and is tried again every second.

**Test.** `test_a_certificate_outside_its_dates_does_not_replace_one_that_works`.

**Cost.** None.
