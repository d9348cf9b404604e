"""The commands catch an operator's slip, and take any name that the tenants file does."""

import pytest
from clients import prompt_of, quillpath
from cluster import eventually
from tenancy import cached, list_keys, purge

PROMPT = prompt_of(1, 1025)


@pytest.mark.parametrize("has_file", [True, False])
def test_a_purge_refuses_an_empty_name_and_a_key_with_the_rest_of_its_line(has_file, nodes):
    if has_file:
        list_keys(nodes, acme=["sk-secret"])
    router, _ = nodes.router(), nodes.worker()
    nodes.ready()
    cached(router, "sk-secret", PROMPT)
    for slip in ["", "sk-secret\r", " sk-secret", "\ufeffsk-secret", "acme\r"]:
        ended = purge(router, slip)
        assert ended.returncode == 1 and "white space" in ended.stderr, (slip, ended)
        assert "sk-secret" not in ended.stdout + ended.stderr
    assert cached(router, "sk-secret", PROMPT)


def test_a_name_that_really_ends_in_a_space_is_purged(nodes):
    list_keys(nodes, **{'"acme "': ["a"], "acme": ["b"]})
    router, _ = nodes.router(), nodes.worker()
    nodes.ready()
    cached(router, "a", PROMPT), cached(router, "b", PROMPT)
    assert purge(router, "acme ").returncode == 0
    assert not cached(router, "a", PROMPT) and cached(router, "b", PROMPT)


def test_status_shows_a_tenant_with_a_very_long_name(nodes):
    name = "n" * 70_000
    list_keys(nodes, **{name: ["a"]})
    router, _ = nodes.router(), nodes.worker()
    nodes.ready()

    def is_shown():
        cached(router, "a", PROMPT)
        ended = quillpath("status", "--admin", router.admin)
        assert ended.returncode == 0, ended.stderr
        return name in ended.stdout

    eventually(is_shown, "the tenant's row")


@pytest.mark.parametrize(
    "command", [["status", "--admin"], ["load", "--url"], ["bridge", "--routers=a:1", "--engine"]]
)
def test_a_port_that_is_out_of_range_is_refused_and_not_taken_for_80(command):
    ended = quillpath(*command, "http://127.0.0.1:80000")
    assert ended.returncode and "the port must be" in ended.stderr, ended
