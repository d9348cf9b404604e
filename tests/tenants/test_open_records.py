"""Engines' records beside lost routers, and what `up` says of engines."""

import contextlib
import itertools
import subprocess

import pytest
from cluster import binary, eventually
from fleet import ask, known_bug, promise
from tenancy import forget
from test_engine_owners import LLAMA
from test_isolation import owner
from test_up_engines import urls
from test_windows import Bounded


def beside_control(name, control, trigger, mark):
    return pytest.mark.parametrize(name, [control, pytest.param(trigger, marks=mark)])


def two_routers(nodes, owned_by=None):
    nodes.list_tenants("acme", "globex")
    first = nodes.router()
    second = nodes.router("--join", first.listen)
    nodes.bridge(nodes.engine(**LLAMA), *owner(nodes, owned_by) if owned_by else ())
    nodes.ready()
    return first, second


@beside_control("loss", "none", "stop", known_bug("lost_router_holds_up_engines_record"))
def test_llama_cpp_without_an_owner_serves_a_second_key_while_a_router_is_down(nodes, loss):
    """It gives no hits, and nothing that a router knows can add to `Several`."""
    router, other = two_routers(nodes)
    assert ask(router, [1], "acme", max_tokens=1).status == 200
    if loss != "none":
        getattr(other, loss)()
    answer = ask(router, [1], "globex", max_tokens=1)
    promise(answer.status == 200, answer.body)


@beside_control("is_gone", False, True, known_bug("lost_router_holds_up_engines_record"))
def test_a_forgotten_router_holds_up_no_engine(nodes, is_gone):
    router, other = two_routers(nodes, "acme")
    if is_gone:
        other.kill()
        eventually(lambda: forget(router, other.name) == 0, "the router to be forgotten")
    answer = ask(router, [1], "acme", max_tokens=1)
    promise(answer.status == 200, answer.body)


@pytest.mark.parametrize("is_frozen", [False, True])
def test_first_requests_beside_a_silent_router_learn_its_name(nodes, pool, is_frozen):
    router, other = two_routers(nodes, "acme")
    with other.paused() if is_frozen else contextlib.nullcontext(other.kill()):
        sent = [pool.submit(ask, router, [n], "acme", max_tokens=1) for n in range(1, 9)]
        answers = [it.result() for it in sent]
    promise(all(it.status == 200 or other.listen in it.body for it in answers))


@pytest.mark.parametrize("window", [2048, 1024])
def test_up_does_not_say_that_a_turned_away_engine_serves_beside_another(nodes, window):
    def summary(*engines):
        flags = ["--dir", nodes.folder / "up", "--port=0", "--engines", urls(*engines)]
        with subprocess.Popen([binary(), "up", *flags], stdout=subprocess.PIPE, text=True) as run:
            lines = [*itertools.takewhile(lambda it: "Ctrl-C" not in it, run.stdout)]
            run.terminate()
        return "".join(lines)

    first, second = nodes.engine(Bounded, window=2048), nodes.engine(Bounded, window=window)
    assert f"{first.address} serves" in summary(first)
    promise((f"{second.address} serves" in summary(first, second)) == (window == 2048))
