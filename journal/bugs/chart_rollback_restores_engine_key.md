# A rollback gave bridges a revoked engine key

**Found by** an independent test (by a model).

**How it showed.** After `keySecret` had changed, `helm rollback` replaced every bridge with one that sent the earlier key, and clients got 503.

**Cause.** The key had a fixed path, which an argument named.

**Fix.** The path depends on the Secret's name, and comes from the pool's ConfigMap, which outlasts a rollback. A bridge with an earlier Secret does not start, and the running ones stay.

**Test.** `test_no_rollback_lets_a_bridge_start_with_an_earlier_engine_key`.

**Cost.** Such a rollback stops until the next upgrade.

**Left.** Every Secret that a node reads is now covered. Others read the rest, whose names roll back with the revision: `image.pullSecrets`, any in `plugin.env` or `plugin.volumes`, and the ServiceMonitor's token.
