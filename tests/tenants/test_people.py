"""People share their tenant's cache, and each has an identity, limits and a budget."""

import contextlib
import hmac
import json
import re
import signal
import ssl
import subprocess
import time
import urllib.error
import urllib.parse
import urllib.request

import anthropic
import openai
import pytest
from clients import prompt_of, quillpath
from cluster import ROOT, eventually
from fleet import known_bug, metric, promise, repeating, status_of
from signer import Signer, encoded, openssl
from tenancy import cached, list_keys, send, show, takes, tenant
from test_limits import open_stream
from test_usage import usage
from world import cell_of

PROMPT = prompt_of("people", 200)
PACKAGES = ROOT / "target/oidc"
DAY = 86_400


@pytest.fixture
def signer(tmp_path):
    with Signer(tmp_path) as signer:
        yield signer


@pytest.fixture
def noon(fast_clock, monkeypatch):
    """No day ends at the nodes that are started next."""
    for name, value in clock_at(fast_clock, DAY // 2).items():
        monkeypatch.setenv(name, value)
    return int(time.time()) + 2 * DAY


def clock_at(fast_clock, second_of_day):
    return fast_clock | {"SKEW_MS": str(int((second_of_day - time.time()) % DAY * 1000))}


def serve(nodes, routers=1, **entries):
    list_keys(nodes, **entries)
    started = [nodes.router() for _ in range(routers)]
    nodes.worker("--decode-tokens-per-s", 100), nodes.ready()
    return started if routers > 1 else started[0]


def status(router, key):
    return send(router, key, PROMPT).status


def named(*people):
    return ", ".join(f'{{ key = "sk-{it}", name = "{it}" }}' for it in people)


@contextlib.contextmanager
def real_provider(address, algorithm):
    argv = ["node", ROOT / "tests/provider.mjs", PACKAGES, address, algorithm]
    with subprocess.Popen(argv) as process:
        try:
            eventually(lambda: status_of(f"http://{address}/jwks") == 200, "the provider", 60)
            yield
        finally:
            process.kill()


def sign_in(issuer, login):
    """Fills in the provider's forms, as a browser would, and gives the tokens."""
    cookies, direct = urllib.request.HTTPCookieProcessor(), urllib.request.ProxyHandler({})

    def visit(url, **form):
        opener = urllib.request.build_opener(cookies, direct)
        return opener.open(url, urllib.parse.urlencode(form).encode() or None)

    client = {"client_id": "quillpath", "redirect_uri": f"{issuer}/done"}
    query = urllib.parse.urlencode(client | {"response_type": "code", "scope": "openid chat"})
    page = visit(visit(f"{issuer}/auth?{query}").url, prompt="login", login=login, password="x")
    with pytest.raises(urllib.error.HTTPError) as landing:
        visit(page.url, prompt="consent")
    code = re.search("code=([^&]+)", landing.value.url)[1]
    grant = {"grant_type": "authorization_code", "code": code, "client_secret": "secret"}
    return json.load(visit(f"{issuer}/token", **client, **grant))


@pytest.mark.skipif(not PACKAGES.exists(), reason="`.ci/run` installs oidc-provider")
@pytest.mark.parametrize("algorithm", ["RS256", "PS256", "ES256", "EdDSA"])
def test_people_sign_in_at_a_real_provider_through_its_outage_and_new_key(nodes, algorithm):
    issuer = f"http://{(address := nodes.address())}"
    rule = f'issuer = "{issuer}", audience = "quillpath", person = "email", claims.groups = "ml"'
    chat = {"model": "stand-in", "max_tokens": 2}
    chat["messages"] = [{"role": "user", "content": "word " * 200}]

    def hits(token):
        client = openai.OpenAI(base_url=f"{router.url}/v1", api_key=token, max_retries=0)
        return client.chat.completions.create(**chat).usage.prompt_tokens_details.cached_tokens

    with real_provider(address, algorithm):
        router = serve(nodes, acme=f"keys = [{{ {rule} }}]")
        ann, bob, cy = (sign_in(issuer, it) for it in ("ann", "bob", "cy"))
        assert hits(ann["access_token"]) == 0 and hits(bob["id_token"]) > 0
    router.restart(how=signal.SIGKILL), nodes.ready()
    client = anthropic.Anthropic(base_url=router.url, auth_token=cy["access_token"], max_retries=0)
    assert client.messages.create(**chat).usage.output_tokens == 2
    with real_provider(address, algorithm):
        assert hits(sign_in(issuer, "ann")["access_token"]) > 0
        with pytest.raises(openai.AuthenticationError):
            hits(cy["access_token"])
    rows = usage("--by", "person", nodes.folder / f"{router.name}.requests")[0]
    assert [it[:2] for it in rows] == [
        ["ann@acme.test", "2"],
        ["bob@acme.test", "1"],
        ["cy@acme.test", "1"],
    ]


def test_a_token_that_is_not_valid_gets_a_401_that_says_why(nodes, signer):
    signer.key("other")
    signer.published.append({"kty": "oct", "kid": "shared", "k": encoded(b"secret")})
    by_mail = signer.rule(', person = "email"').replace("quillpath", "mail")
    router = serve(nodes, acme=f"keys = [{signer.rule()}, {by_mail}]")
    now, (header, claims, signature) = int(time.time()), signer.token().split(".")

    def with_secret(kid, secret):
        text = f"{encoded({'alg': 'HS256', 'kid': kid})}.{claims}"
        return f"{text}.{encoded(hmac.digest(secret, text.encode(), 'sha256'))}"

    assert status(router, f"{header}.{claims}.{signature}") == 200
    for token, why in [
        (signer.token(exp=now - 1), "has expired"),
        (signer.token(exp=None), "no expiry"),
        (signer.token(nbf=now + 600), "not valid yet"),
        (signer.token(iss=f"{signer.issuer}/other"), "no tenant's"),
        (signer.token(iss=None), "no tenant's"),
        (signer.token(aud="other"), "no tenant's"),
        (signer.token(aud=None), "no tenant's"),
        (signer.token(sub=None), "its person"),
        (signer.token(aud="mail", email="ann@acme.test", email_verified=False), "not verified"),
        (signer.token(aud="mail", email="ann@acme.test", email_verified=0), "not verified"),
        (signer.token(aud="mail", email="ann@acme.test", email_verified="False"), "not verified"),
        (signer.token(key="other"), "not signed"),
        (signer.token(key="other", kid="first"), "not signed"),
        (f"{header}.{signer.token('bob').split('.')[1]}.{signature}", "not signed"),
        (f"{header}.{claims}.", "not signed"),
        (f"{encoded({'alg': 'none'})}.{claims}.", "not a signed"),
        (with_secret("first", signer.published[0]["n"].encode()), "not signed"),
        (with_secret("shared", b"secret"), "not signed"),
        ("ey.not.a.token", "not a signed"),
    ]:
        answer = send(router, token, PROMPT)
        assert answer.status == 401 and why in str(answer.body), (why, answer)
    assert status(router, signer.token(aud=["other", "quillpath"], nbf=now + 30)) == 200
    for mark in (True, "true", None):
        assert status(router, signer.token(aud="mail", email="a@b", email_verified=mark)) == 200


def test_a_provider_is_believed_only_with_a_trusted_certificate(nodes, tmp_path):
    certificate, key = tmp_path / "tls.crt", tmp_path / "tls.key"
    words = "req -x509 -newkey rsa:2048 -nodes -subj /CN=login -addext subjectAltName=IP:127.0.0.1"
    words += " -addext basicConstraints=CA:false"
    openssl(*words.split(), "-out", certificate, "-keyout", key)
    (tls := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(certificate, key)
    with Signer(tmp_path, tls) as signer:
        router = serve(nodes, acme=f"keys = [{signer.rule()}]")
        token = signer.token(groups=[f"{it:036}" for it in range(200)])
        assert status(router, token) == 503
        router.stop()
        router.start(env={"SSL_CERT_FILE": str(certificate)}), nodes.ready()
        assert status(router, token) == 200


def test_a_token_that_has_worked_stops_when_it_expires(nodes, signer):
    router = serve(nodes, acme=f"keys = [{signer.rule()}]")

    def accepted():
        token = signer.token(exp=(expiry := time.time() + 2))
        return takes(router, token) and (token, expiry)

    token, expiry = eventually(accepted, "a brief token to work")
    time.sleep(max(0, expiry - time.time()))
    assert status(router, token) == 401


def test_claims_choose_the_tenant_and_tenants_share_nothing(nodes, signer):
    rules = {it: signer.rule(f', claims."org.names" = "{it}"') for it in ("acme", "globex")}
    router = serve(nodes, **{name: f"keys = [{it}, 'sk-{name}']" for name, it in rules.items()})
    ann, bob, cy, di = (
        signer.token(org={"names": it}) for it in ("acme", ["globex", "acme"], "globex", "initech")
    )
    hits = [cached(router, it, PROMPT) > 0 for it in (ann, bob, "sk-acme", cy)]
    assert hits == [False, True, True, False] and status(router, di) == 401
    good = nodes.tenants.read_text()
    nodes.tenants.write_text(good.replace(f"[{rules['globex']},", f"[ # {rules['globex']}\n") + "?")
    eventually(lambda: not takes(router, cy), "the rule that a bad file lacks")
    assert [status(router, it) for it in (ann, "sk-globex")] == [200, 200]


def test_a_mistake_keeps_no_provider_alive_by_the_words_of_another(nodes, signer):
    narrow = signer.rule(', claims.team = "Équipe"')
    router = serve(nodes, acme=f"keys = [{narrow}]", rest=f"keys = [{signer.rule()}, 'sk-a']")
    tokens = [signer.token(team=it) for it in ("Équipe", "sales")]
    assert [status(router, it) for it in tokens] == [200, 200]
    list_keys(nodes, acme=f"keys = [{narrow}]\nwieght = 2")
    eventually(lambda: not takes(router, "sk-a"), "the bad file to be read")
    assert [status(router, it) for it in tokens] == [200, 401]


def test_commands_keep_a_provider_and_its_cache_until_it_is_revoked(nodes, signer):
    router, ann = serve(nodes, acme=["sk-a"]), signer.token()
    assert cached(router, "sk-a", PROMPT) == 0
    tenant(nodes, "keep", "acme")
    rule = signer.rule(', name = "login"')
    nodes.tenants.write_text(nodes.tenants.read_text().replace("'sk-a'", f"'sk-a', {rule}"))
    tenant(nodes, "keep", "acme"), tenant(nodes, "hash")
    key = tenant(nodes, "rotate", "acme")
    eventually(lambda: takes(router, key), "the new key")
    assert cached(router, ann, PROMPT) > 0 and status(router, "sk-a") == 401
    assert quillpath("tenant", "rotate", "acme", "--only=login", TENANTS=nodes.tenants).returncode
    tenant(nodes, "revoke", "acme", "login")
    eventually(lambda: not takes(router, ann), "the provider's revocation")
    assert cached(router, key, PROMPT) > 0


def test_a_name_that_is_given_to_another_provider_gets_no_cache(nodes, signer):
    router = serve(nodes, acme=f"keys = [{signer.rule()}]")
    assert cached(router, signer.token(), PROMPT) == 0
    show(router, nodes.tenants, nodes.tenants.read_text().replace("quillpath", "other"))
    assert cached(router, signer.token(aud="other"), PROMPT) == 0


def test_unknown_keys_neither_flood_the_provider_nor_keep_a_new_key_out(nodes, signer, pool):
    router = serve(nodes, acme=f"keys = [{signer.rule()}]")
    assert status(router, old := signer.token()) == 200
    strangers = [signer.token(kid=f"unknown-{it}") for it in range(30)]
    began, before = time.monotonic(), signer.fetches
    assert set(pool.map(lambda it: status(router, it), strangers)) == {401}
    assert signer.fetches - before <= 2 + time.monotonic() - began
    signer.published = [signer.key("second")]
    assert status(router, signer.token(key="second")) == 200
    eventually(lambda: status(router, old) == 401, "the withdrawn key's end")


@pytest.mark.parametrize("outage", ["errors", "hangs", "sends no list"])
def test_an_outage_locks_nobody_out_and_lets_nobody_in_across_a_restart(nodes, signer, outage):
    router, second = serve(nodes, acme=f"keys = [{signer.rule()}, 'sk-a']"), signer.key("second")
    assert status(router, signer.token()) == 200
    signer.is_down = outage == "errors"
    signer.published = None if outage == "sends no list" else signer.published
    if outage == "hangs":
        signer.awake.clear()
    router.restart(how=signal.SIGKILL), nodes.ready()
    if outage == "hangs":
        # It may only be slow, and have withdrawn the saved keys.
        assert status(router, signer.token()) == 503
        eventually(lambda: metric(router, "unreached_providers"), "the router to give up")
    keys = [signer.token("bob"), "sk-a", signer.token(key="second", kid="first")]
    assert [status(router, it) for it in [*keys, signer.token(key="second")]] == [
        200,
        200,
        401,
        503,
    ]
    eventually(lambda: "signing keys of" in router.call("/status").text, "a notice")
    assert metric(router, "unreached_providers") == 1
    signer.is_down, signer.published = False, [second]
    signer.awake.set()
    eventually(lambda: status(router, signer.token(key="second")) == 200, "the new key")
    eventually(lambda: metric(router, "unreached_providers") == 0, "the alert's end")


@known_bug("unchecked_tokens_blame_workers")
def test_status_does_not_blame_workers_for_a_providers_outage(nodes, signer):
    def problems():
        return str(router.call("/status").json()["health"]["problems"])

    signer.is_down = True
    router = serve(nodes, acme=f"keys = [{signer.rule()}]")
    assert status(router, signer.token()) == 503
    with repeating(lambda: status(router, signer.token())):
        text = eventually(lambda: "are refused" in (it := problems()) and it, "the refusals")
    promise("no worker" not in text)


def test_a_requests_story_names_its_person(nodes, signer):
    router = serve(nodes, acme=f"keys = [{signer.rule()}]")
    request = send(router, signer.token("bob"), PROMPT).headers["x-request-id"]
    story = quillpath("request", request, nodes.folder / f"{router.name}.requests").stdout
    assert "tenant acme, person bob," in story, story


def test_saved_keys_yield_to_the_provider_and_last_only_a_day(nodes, signer, fast_clock):
    router, far = serve(nodes, acme=f"keys = [{signer.rule()}]"), time.time() + 9 * DAY
    assert status(router, old := signer.token(exp=far)) == 200
    router.kill()
    signer.published = [signer.key("second")]
    router.start().answers("/live"), nodes.ready()
    new = signer.token(key="second", exp=far)
    assert [status(router, it) for it in (old, new)] == [401, 200]
    router.kill()
    signer.is_down = True
    router.start(env=fast_clock | {"SKEW_MS": str(2000 * DAY)}).answers("/live"), nodes.ready()
    assert status(router, new) == 503


def test_each_person_has_limits_of_their_own_within_the_tenants(nodes, signer, pool):
    entry = f"""keys = [{signer.rule()}, {named("ann", "ci")}, "sk-nobody"]
        requests_per_minute = 14
        each_person = {{ requests_per_minute = 3, open_requests = 50 }}
        people.ci.requests_per_minute = 5"""
    routers = serve(nodes, 3, acme=entry)

    def burst(*keys):
        answers = list(
            pool.map(lambda at: send(routers[at % 3], keys[at % len(keys)], [1]), range(18))
        )
        assert {it.status for it in answers} == {200, 429}
        refusal = next(it for it in answers if it.status == 429)
        return sum(it.status == 200 for it in answers), json.loads(refusal.body)["error"]["message"]

    own = "this person has reached their limit: requests_per_minute ="
    assert burst(signer.token("ann"), "sk-ann") == (3, f"{own} 3")
    assert burst("sk-ci") == (5, f"{own} 5")
    headers = send(routers[0], signer.token("bob"), [1]).headers
    assert [headers[f"x-ratelimit-{it}-requests"] for it in ("limit", "remaining")] == ["3", "2"]
    assert burst("sk-nobody") == (5, "this tenant has reached its limit: requests_per_minute = 14")
    # What the tenant's limit refuses costs its person nothing.
    cy = signer.token("cy")
    assert {status(routers[0], cy) for _ in range(5)} == {429}
    show(routers[0], nodes.tenants, nodes.tenants.read_text().replace("= 14", "= 99"))
    assert [status(routers[0], cy) for _ in range(4)] == [200, 200, 200, 429]


def test_a_persons_open_requests_hold_up_no_colleague(nodes):
    routers = serve(nodes, 2, acme=f"keys = [{named('ann', 'bob')}]\neach_person.open_requests = 1")
    with contextlib.ExitStack() as stack:
        statuses = [open_stream(stack, it, key) for key in ("sk-ann", "sk-bob") for it in routers]
        assert statuses == [200, 429, 200, 429]
    eventually(lambda: status(routers[1], "sk-ann") == 200, "room")


def test_a_budget_outlasts_restarts_and_ends_at_midnight(nodes, fast_clock, noon):
    entry = (
        f"keys = [{named('ann', 'bob')}]\n[tenants.acme.each_person]\noutput_tokens_per_day = 30"
    )
    routers = serve(nodes, 2, acme=entry)
    answers = [send(routers[it % 2], "sk-ann", [1], 10) for it in range(4)]
    left = [(it.status, it.headers["x-ratelimit-remaining-output-tokens-day"]) for it in answers]
    assert left == [(200, "20"), (200, "10"), (200, "0"), (429, "0")]
    assert (
        "per_day = 30" in str(answers[3].body) and answers[3].headers["x-should-retry"] == "false"
    )
    assert [it.stop() for it in routers] == [0, 0]
    evening = clock_at(fast_clock, DAY - 20)
    [it.start(env=evening) for it in routers], nodes.ready()
    statuses = [send(routers[0], it, [1], 30).status for it in ("sk-ann", "sk-bob", "sk-bob")]
    assert statuses == [429, 200, 429]
    eventually(lambda: status(routers[0], "sk-bob") == 200, "the next day", 60)


def in_cells(world, entry):
    world.start("ab", regions={"a": "east", "b": "east"})
    for name in "ab":
        show(world[name], world.cells[name].tenants, f"[tenants.acme]\n{entry}")


def test_a_person_keeps_name_and_budget_in_another_cell(world, signer, noon):
    in_cells(world, f"keys = [{signer.rule()}]\neach_person.requests_per_day = 24")
    ann = signer.token(exp=noon)
    answers = [send(world["ab"[it > 20]], ann, prompt_of(it, 200)) for it in range(26)]
    assert [it.status for it in answers] == [200] * 24 + [429] * 2
    assert {cell_of(it) for it in answers[:21]} == {"a", "b"}
    assert {line["person"] for lines in world.logged().values() for line in lines} == {"ann"}
    assert status(world["a"], signer.token("bob", exp=noon)) == 200


@pytest.mark.lasting
def test_a_budget_outlasts_a_minute_and_the_cell_where_it_was_spent(world, noon):
    in_cells(world, f"keys = [{named('ann')}]\neach_person.requests_per_day = 10")
    assert {send(world["b"], "sk-ann", prompt_of(it, 200)).status for it in range(10)} == {200}
    time.sleep(5)
    world.kill("b")
    time.sleep(65)
    assert status(world["a"], "sk-ann") == 429


def test_a_removal_bars_tokens_in_every_cell_whatever_their_files_say(world, signer):
    in_cells(world, f"keys = [{signer.rule()}]")
    used = signer.token()
    assert [status(world[it], used) for it in "ab"] == [200, 200]
    tenant(world.cells["a"], "remove", "acme", "--keep-entry", "--admin", world["a"].admin)
    for token in (used, signer.token("bob")):
        answers = [send(world[it], token, PROMPT) for it in "ab"]
        assert all(it.status == 401 and "was removed" in str(it.body) for it in answers), answers


@pytest.mark.parametrize(
    ("entry", "cause"),
    [
        ('keys = [{ issuer = "https://a.test" }]', "needs an `audience`"),
        ('keys = [{ issuer = "http://a.test", audience = "a" }]', "https://"),
        ('keys = [{ issuer = "https://a.test", audience = "a", claim.x = "y" }]', "unknown"),
        ('keys = [{ issuer = "https://a.test", audience = "a", claims.x = ["y"] }]', "one string"),
        ("each_person = 5", "a person's limits"),
        ("each_person.open_requests = 0", "from 1"),
        ("people.ann.lee = { open_requests = 1 }", "needs quotes"),
    ],
)
def test_a_mistake_is_named_with_its_line(tmp_path, entry, cause):
    (file := tmp_path / "tenants.toml").write_text(f"[tenants.acme]\n{entry}\n")
    done = quillpath("tenant", "check", "--tenants", file)
    assert done.returncode == 1 and "line 2: " in done.stderr and cause in done.stderr, done
