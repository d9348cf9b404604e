# A canary got its share of an adapter's sessions, and of long prompts, a 503

**Found by** an independent test of clients' records (by a model).

**How it showed.** With no fault, sessions that fell to a version without the adapter, or with a small window, were refused for good.

**Cause.** The version was drawn among all engines, and one engine then had to meet that and every other need.

**Fix.** The draw is among the engines that list the name, and a session leaves a version that has no window large enough.

**Tests.** `a_session_leaves_its_version_for_an_adapter_or_a_window_that_only_another_has`, and `tests/routing/test_mixed_fleet.py`.

**Cost.** A session that outgrows its version's window changes weights, and starts with a cold cache.
