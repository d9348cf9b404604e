# Cells refuse a tenant that is within its `open_requests`

**Found by** an independent test (by a model). 0.2.0 has it too.

**How it showed.** A tenant with `open_requests = 4` ran four clients in three cells, each with one request at a time. Between 1 and 2 of 1,000 quick requests got a 429. One cell refused none.

**Cause.** A cell adds up counts of different moments. A client whose request was open in one cell as that answered, and whose next is open in another, counts twice. The cell asked the others again only after its first refusal.

**Fix.** While other cells' open requests are part of a refusal, it asks again, for up to four tries or a second. It admits nothing that a first try with the same counts would not. The case had no refusal in 12,000 requests.

**Still open.** That makes it rarer, and does not remove the cause. With two clients, half of whose prompts were too long and so visited every cell, refusals fell only from 140 to 54 of 6,000. We did not trace those. Where a round trip takes over a second there is no time to ask again. An exact count needs cells to name their open requests, or an answer's last byte to wait for all cells. Neither was tried.

**Tests.** `test_a_request_that_ends_while_another_cell_asks_for_its_count_makes_room`. `test_a_client_that_moves_on_from_a_far_cell_to_a_near_one_counts_once` is the expected failure.

**Cost.** A tenant that really is at this limit waits for up to two more round trips between cells before its 429.
