# A woken cell's slow trial gets its model refused

**Found by** an independent test (by a model).

**How it shows.** Every router and bridge stands still for 3 s. One cell's engine then takes 1 s over each request of its bridge's new trial. In the other cell, 8 of 8 requests for that model got a 503 after 2.5 s, with 7 s left. One cell with both engines answers them.

**Cause.** [The earlier fix](woken_host_refuses_other_cells_model.md) holds requests for at most 2.5 s after waking.

**Fix.** That hold stops all of a router's requests, so lengthening it would delay every model for one that may never return. A second hold applies only to a name that another cell served before the pause, while that cell is heard and no cell serves the name. It lasts for 9.3 s after waking, and for at most 8 s of a request's time. The request's key is checked again after it.

**Cost.** If a name's last engine was really lost during the router's pause, its requests wait that long for their 503.

**Test.** `test_another_cells_model_is_served_though_its_woken_bridges_trial_is_slow`.
