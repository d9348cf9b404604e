"""Open bugs in what is known of an engine's past."""

import shutil

from fleet import ask, known_bug, promise
from test_engine_history import LEAKY, await_hits, hits, use_directly
from test_isolation import serve


@known_bug("killed_bridge_misses_other_users")
def test_nobody_hits_what_an_engine_cached_after_its_bridge_was_killed(nodes):
    engine = nodes.engine(**LEAKY)
    router, bridge = serve(nodes, engine)
    await_hits(router, "acme")
    bridge.kill()
    secret = use_directly(engine)
    bridge.start(), nodes.ready()
    promise(not hits(router, secret, "acme"))


@known_bug("cache_behind_outlives_every_record")
def test_a_cache_behind_an_engine_keeps_its_tenant_when_every_folder_is_lost(nodes):
    router, bridge = serve(nodes, engine := nodes.engine(is_backed=True))
    assert ask(router, [1], "acme").status == 200
    for node in (router, bridge):
        node.kill(), shutil.rmtree(nodes.folder / node.name)
    engine.stop(), engine.start(), router.start(), bridge.start(), nodes.ready()
    promise(ask(router, [1], "globex").status != 200)
