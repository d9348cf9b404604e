# The page and the load report misled

**Found by** an independent test in a browser (by a model).

**How it showed.** A fleet whose clients nearly all timed out was healthy. A flood was blamed on lost cache. Two routers called each other lost for 11 s after one woke. The prompt box found nothing for JSON with a slip, or for CRLF. The report drew waits through an outage, and did not say that a search had sustained nothing.

**Cause.** In that order: cancelled requests were left out of the verdict; evictions always counted as a loss; the sender of summaries never read its link, and so missed that the other end had closed it; bad JSON was silently plain text, and a text area turns CRLF into LF; and a line joined whatever points there were.

**Fix.** A client that leaves after a long wait for its first token counts as unserved, in the verdict and in saturation. Evictions are no loss while three quarters of what is computed again is that of a tenant with most of the compute, which is a rule of thumb. The sender reads its link. The box names the slip and keeps the last paste. Lines break, and the report says so.

**Tried.** The first rule for floods asked for three quarters of all compute. In a browser, a flood beside tenants that used 40% of the fleet was still called lost cache. So each tenant's evicted tokens are now counted. Asking only that the tenant be the heaviest then named one whose cache three others had evicted (`victim_named`, found by a model).

**Test.** `test_clients_that_time_out_make_an_outage` and `test_routers_hear_each_other_soon_after_one_wakes` in `tests/operations/test_monitoring.py`. `tests/operations/test_page.py` has each of the five in Chromium, with real nodes and traffic.

**Cost.** Users who cancel slow requests now count against health.

## Nine more

Another such test found these. `tests/operations/test_page.py` and `tests/operations/test_figures.py` have them, and `metrics/waits.rs` the long waits.

| How it showed | Cause | Fix |
|---|---|---|
| Healthy while the only router drained | The verdict asked only for workers | It is an outage |
| Waits over 20 s read "20 s" | The last bucket had no bound, and the chart ended at 16 s | That bucket is divided, and the axis follows |
| A dead cell's page "knew of no other router" | It looked only in its own cell | It names the other cells |
| A cell that only forwards read "outage" | The same | It is degraded while another cell serves |
| A thawed router listed itself as lost | It judged itself by its last summary | It uses its present state |
| Selected text froze the banner | The banner was held like the panels | It is never held |
| Cancelled requests had no key, and their tokens were not in "Computed/s" | They were only in a panel of their own | Both have them |
| "Filled" read as load | The word | "Takes 50% of its conversations" |
| The degraded badge had a contrast of 3:1 | It had the charts' colour | Every badge has 4.5:1 or more |
