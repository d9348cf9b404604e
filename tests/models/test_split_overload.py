"""An overload of engines that split requests."""

import time

from clients import prompt_of
from fleet import ask, known_bug, promise
from pairs import Exchange, Paired


@known_bug("split_flood_delays_others")
def test_a_quiet_tenant_does_not_wait_behind_a_flood(nodes, pool):
    """The flood asks for three times the prefiller's compute, and the other for a sixth of it."""
    nodes.list_tenants("quiet", "flood")
    router, exchange, quiet = nodes.router(), Exchange(), []
    for role in ("prefill", "decode"):
        nodes.bridge(nodes.engine(Paired, role=role, exchange=exchange, pace=4000))
    nodes.ready()
    for number in range(30):
        pool.submit(ask, router, prompt_of(number, 4000), "flood", stream=True)
        if number % 3 == 0:
            prompt = prompt_of(f"quiet {number}", 600)
            quiet.append(pool.submit(ask, router, prompt, "quiet", stream=True))
        time.sleep(0.3)
    answers = [(it.result().status, it.result().began) for it in quiet]
    promise(all(status != 429 and began < 3 for status, began in answers), answers)
    assert all(status == 200 for status, _ in answers), answers
