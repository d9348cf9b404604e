"""No alias stands for a name that an engine lists and its bridge does not offer."""

import pytest
from cluster import eventually
from fleet import ask


@pytest.mark.parametrize(
    ("offered", "withheld"), [("coder", "sql"), ("sql", "coder")], ids=["an adapter", "its base"]
)
@pytest.mark.parametrize("pattern", ["*", "{withheld}"])
def test_a_withheld_name_gets_an_error_that_says_why(nodes, offered, withheld, pattern):
    aliases = [f"{pattern.format(withheld=withheld)}={offered}", f"other={offered}"]
    router = nodes.router(*(f"--model-alias={it}" for it in aliases))
    engine = nodes.engine(adapters=["sql"], block=128)
    nodes.bridge(engine, f"--model={offered}")
    nodes.ready()
    eventually(lambda: ask(router, [1], model="other").is_whole, "service")
    engine.seen.clear()
    answer = ask(router, [1], model=withheld)
    assert answer.status == 404 and "withholds" in answer.body and not engine.seen


def test_a_withheld_name_falls_to_no_pattern_while_its_bridge_is_away(nodes):
    router = nodes.router("--model-alias=*=coder")
    bridge = nodes.bridge(nodes.engine(adapters=["sql"], block=128))
    nodes.bridge(engine := nodes.engine())
    nodes.ready()
    eventually(lambda: "withholds" in ask(router, [1], model="sql").body, "the name to be known")
    bridge.stop()
    router.restart()
    eventually(lambda: ask(router, [1], model="other").is_whole, "service")
    engine.seen.clear()
    assert ask(router, [1], model="sql").status in (404, 503) and not engine.seen
