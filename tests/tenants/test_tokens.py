"""Only a token that is meant for signing in, and that a provider still vouches for, gets in."""

import time
from types import SimpleNamespace

import pytest
from cluster import eventually
from signer import Signer, encoded, openssl
from tenancy import send, tenant
from test_people import PROMPT, serve, status


@pytest.fixture
def signer(tmp_path):
    with Signer(tmp_path) as signer:
        # A router hangs up on a slow one.
        signer.handle_error = lambda *_: None
        yield signer


def slow_down(signer, seconds):
    signer.awake = SimpleNamespace(wait=lambda: time.sleep(seconds), set=lambda: None)


def tenant_of(nodes, router, token):
    before = len(nodes.logged(router))
    assert status(router, token) == 200
    return eventually(lambda: nodes.logged(router)[before:], "its line")[0]["tenant"]


@pytest.mark.parametrize(
    ("claim", "mark"),
    [
        ("email", "email_verified"),
        ("email", "xms_edov"),
        ("https://acme.test/email", "email_verified"),
        ("phone_number", "phone_number_verified"),
    ],
)
def test_a_claim_that_is_marked_unverified_admits_to_no_tenant(nodes, signer, claim, mark):
    own, rest = signer.rule(f', claims."{claim}" = "a"'), signer.rule(', claims.team = "all"')
    router = serve(nodes, ann=f"keys = [{own}]", rest=f"keys = [{rest}]")
    ann, eve = (signer.token(team="all", **{claim: "a", mark: it}) for it in (True, False))
    assert [tenant_of(nodes, router, it) for it in (ann, eve)] == ["ann", "rest"]
    answer = send(router, signer.token(**{claim: "a", mark: "false"}), PROMPT)
    assert answer.status == 401 and "not verified" in answer.body


def test_a_token_for_another_purpose_signs_nobody_in(nodes, signer):
    def typed(kind, **claims):
        header = {"alg": "RS256", "kid": "first", "typ": kind}
        text = f"{encoded(header)}.{signer.token(**claims).split('.')[1]}"
        signature = openssl(
            "dgst", "-sha256", "-sign", signer.folder / "first.pem", data=text.encode()
        )
        return status(router, f"{text}.{encoded(signature)}")

    router = serve(nodes, acme=f"keys = [{signer.rule()}]")
    assert {typed(it) for it in ("JWT", "at+jwt", "application/at+JWT")} == {200}
    assert {typed(it) for it in ("logout+jwt", "application/secevent+jwt")} == {401}
    assert typed("JWT", events={"http://schemas.openid.net/event/backchannel-logout": {}}) == 401


def test_a_slow_provider_is_heard(nodes, signer):
    router = serve(nodes, acme=f"keys = [{signer.rule()}]")
    assert status(router, old := signer.token()) == 200
    slow_down(signer, 3)
    signer.published = [signer.key("second")]
    new = signer.token(key="second")
    eventually(lambda: status(router, new) == 200, "the new key")
    # Its key is now unknown. Whether that is final takes the provider too long to say.
    assert status(router, old) in (401, 503)


def test_a_providers_only_key_can_be_withdrawn(nodes, signer):
    router = serve(nodes, acme=f"keys = [{signer.rule()}]")
    assert status(router, old := signer.token()) == 200
    signer.published = []
    # An unknown key has the router ask at once.
    stranger = signer.token(kid="unknown")
    eventually(lambda: status(router, stranger) == 401, "the provider's answer", 15)
    assert status(router, old) == 401
    signer.is_down = True
    router.kill(), router.start(), nodes.ready()
    assert status(router, old) == 503


@pytest.mark.lasting
def test_a_router_that_was_frozen_asks_the_provider_before_it_takes_a_token(nodes, signer, pool):
    router = serve(nodes, acme=f"keys = [{signer.rule()}]")
    tokens = [signer.token(it) for it in ("ann", "bob")]
    assert status(router, tokens[0]) == 200
    with router.paused():
        slow_down(signer, 0.5)
        signer.published = [signer.key("second")]
        time.sleep(60)
        answers = [pool.submit(status, router, it) for it in tokens]
        time.sleep(1)
    assert {it.result() for it in answers} <= {401, 503}
    eventually(lambda: status(router, tokens[0]) == 401, "the provider's answer")


@pytest.mark.parametrize("command", [["add-key", "ml"], ["rotate", "ml"], ["keep", "ml"], ["hash"]])
def test_an_edit_of_keys_leaves_each_token_with_its_tenant(nodes, signer, command):
    provider = f'issuer = "{signer.issuer}"\naudience = "quillpath"\n'
    nodes.tenants.write_text(
        '[tenants.ops]\nkeys = [{ key = "sk-ops", name = "ci" }]\n'
        f'[[tenants.ml.keys]]\n{provider}claims.groups = "ml"\n'
        f"[[tenants.everyone.keys]]\n{provider}"
        "[tenants.ops.people.ci]\nrequests_per_day = 500\n"
    )
    tenant(nodes, *command)
    text = nodes.tenants.read_text()
    assert text.index("tenants.ml") < text.index("tenants.everyone"), text
    router, _ = nodes.router(), nodes.worker()
    nodes.ready()
    assert tenant_of(nodes, router, signer.token(groups=["ml"])) == "ml"
