# A first host that had lost its disk began a second cluster

**Found by** an independent test (by a model).

**How it showed.** With its secrets put back, its usual `up` minted a new id and turned the other host away. A removed key got 200, a purge succeeded with the blocks still on the other host, and `status` was healthy.

**Cause.** `up` began a cluster wherever it found no `cluster.id`, and a refused node left only a line in the log.

**Fix.** There are three parts.

- `up` drafts its id before it makes a secret. So a secret with no id beside it is an earlier cluster's, and `up` refuses. A migration and an added cell may still mint one.
- With a secret that a flag gives, it first listens for 2 s at its router's address, and refuses if a node proves the secret and names an id.
- If the cluster splits all the same, as when the other hosts were down, their nodes make `status` degraded and commands fail once they dial. [Another cell's nodes](shifted_cell_is_called_a_rival.md) do not count, and [a router that joins](rival_router_goes_unnoticed.md) is still missed.

**Cost.** A first start with `--cluster-secret-file` or `--cell-peers` takes 2 s more. A stray node with the secret and another id holds up commands until 10 s after it stops. In the third case the new router still serves: it cannot tell a forerunner from a stray node, and one of those must not stop a cluster.

**Test.** `test_up_begins_no_cluster_beside_the_secret_of_an_earlier_one`, `test_up_with_a_given_secret_listens_before_it_begins_a_cluster` and `test_status_names_the_nodes_of_another_id_that_dial_this_cluster` in tests/clusters/test_second_lives.py.

**Still open.** The third case is `rebuilt_router_serves_beside_rivals` in the known issues. `test_a_router_that_is_founded_anew_takes_no_removed_key_once_the_old_nodes_dial_it` is expected to fail.
