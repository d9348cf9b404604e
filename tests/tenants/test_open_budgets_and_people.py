"""Known bugs of one cluster's budgets and bills, and of who a person is."""

import json
import time

import pytest
from clients import prompt_of, quillpath
from cluster import eventually
from fleet import Fleet, ask, known_bug, promise, promise_soon
from signer import Signer, encoded, openssl
from tenancy import list_keys, send
from test_people import DAY, clock_at, noon, serve, status  # noqa: F401

AT_NOON = pytest.mark.usefixtures("noon")


@AT_NOON
@known_bug("oversized_request_passes_day_budget")
def test_a_days_first_request_is_refused_if_it_is_larger_than_the_budget(nodes):
    router = serve(nodes, acme="keys = ['sk-a']\noutput_tokens_per_day = 20")
    answer = send(router, "sk-a", [1], 50)
    promise(answer.status in (400, 429) and "per_day" in answer.body, answer)


@known_bug("old_day_refuses_after_midnight")
def test_a_spent_budget_is_new_at_midnight(tmp_path, fast_clock):
    # A start that outlasts its day, or a request that is late, shows nothing and is tried again.
    for seconds in (5, 10, 20, 40):
        (folder := tmp_path / str(seconds)).mkdir()
        # Routers count in whole seconds of this clock, and midnight comes just after one begins.
        now = time.clock_gettime(time.CLOCK_BOOTTIME)
        ahead = int(now) + seconds + 0.05 - now
        midnight, evening = time.monotonic() + ahead, clock_at(fast_clock, DAY - ahead)
        with Fleet(folder) as nodes:
            list_keys(nodes, acme="keys = ['sk-a']\nrequests_per_day = 1")
            router = nodes.router(env=evening)
            nodes.worker(), nodes.ready()
            if status(router, "sk-a") == 200 and time.monotonic() < midnight:
                time.sleep(max(0, midnight + 0.1 - time.monotonic()))
                promise(status(router, "sk-a") == 200)
                if time.monotonic() < midnight + 0.7:
                    return
    promise(False, "no request came in time")


def promise_a_minute(refusal, began):
    """The request that was sent then counts for a minute, and a little for rounding."""
    promise(refusal.status == 429, refusal)
    left = int(refusal.headers["x-ratelimit-reset-requests"].removesuffix("s"))
    promise((minute := time.monotonic() - began + left) < 64, minute)


@known_bug("dead_routers_counts_are_redated")
def test_a_pause_does_not_lengthen_the_minute_of_a_router_that_died_in_it(nodes):
    dying, paused = serve(nodes, 2, acme="keys = ['sk-a']\nrequests_per_minute = 1")
    began = time.monotonic()
    eventually(lambda: status(dying, "sk-a") == 200, "an answer")
    eventually(lambda: status(paused, "sk-a") == 429, "the other router to hear")
    with paused.paused():
        time.sleep(2), dying.kill(), time.sleep(10)
    for _ in range(6):
        time.sleep(0.5)
        promise_a_minute(send(paused, "sk-a", [1]), began)


@known_bug("killed_router_loses_open_bills")
def test_a_stream_that_is_open_when_its_router_is_killed_is_billed(nodes):
    def on_event(answer):
        if is_time := answer.events[-1][0] - answer.events[0][0] > 3:
            router.kill()
        return is_time

    router = serve(nodes, acme=["sk-a"])
    answer = send(router, "sk-a", prompt_of("bill", 2000), 10_000, stream=True, on_event=on_event)
    promise(answer.status == 200, answer)
    router.kill(), router.start(), nodes.ready()
    promise_soon(lambda: any(it["output_tokens"] for it in nodes.logged(router)), "its bill", 3)


@known_bug("mended_request_is_logged_twice")
def test_a_request_that_is_sent_again_without_a_refused_image_counts_once(nodes):
    def refuse_images(handler, body):
        if "image_url" in json.dumps(body):
            return handler.reply({"error": {"message": "cannot identify image file"}}, 400)

    nodes.list_tenants("acme")
    router = nodes.router()
    nodes.bridge(nodes.engine(on_request=refuse_images)), nodes.tried()
    image = {"type": "input_image", "image_url": "data:image/png;base64,AAAA"}
    turns = [{"role": "user", "content": it} for it in ([image], "Go on without it.")]
    fields = {"path": "/v1/responses", "headers": {"originator": "codex_exec"}, "input": turns}
    answer = ask(router, None, "acme", model="coder", max_output_tokens=16, **fields)
    router.stop()
    promise(answer.status == 200 and len(nodes.logged(router)) == 1, nodes.logged(router))


@AT_NOON
@known_bug("hidden_key_name_escapes_limits")
def test_a_key_has_its_persons_limits_though_its_name_holds_another_key(nodes):
    entry = "keys = [{ key = 'sk-a', name = 'internal-ci' }]\neach_person.requests_per_day = 3"
    router = serve(nodes, acme=entry, lab=["internal"])
    promise((count := sum(status(router, "sk-a") == 200 for _ in range(20))) == 3, count)


@AT_NOON
@known_bug("two_providers_share_a_person")
def test_two_providers_people_with_one_sub_have_a_budget_each(nodes, tmp_path):
    expiry = int(time.time()) + 2 * DAY
    (tmp_path / "guests").mkdir()
    with Signer(tmp_path) as staff, Signer(tmp_path / "guests") as guests:
        entry = f"keys = [{staff.rule()}, {guests.rule()}]\neach_person.requests_per_day = 1"
        router = serve(nodes, acme=entry)
        ann, bob = staff.token("17", exp=expiry), guests.token("17", exp=expiry)
        eventually(lambda: status(router, ann) == 200, "an answer")
        promise(status(router, bob) == 200)


@known_bug("es512_token_is_refused")
def test_a_token_that_is_signed_with_es512_is_taken(nodes, tmp_path):
    alg, curve, size, digest = "ES512", "P-521", 66, "-sha512"
    path = tmp_path / "ec.pem"
    openssl("genpkey", "-algorithm", "EC", "-pkeyopt", f"ec_paramgen_curve:{curve}", "-out", path)
    point = openssl("pkey", "-in", path, "-pubout", "-outform", "DER")[-2 * size :]
    public = {"kty": "EC", "crv": curve, "x": encoded(point[:size]), "y": encoded(point[size:])}
    with Signer(tmp_path) as signer:
        signer.published = [public | {"kid": "ec", "alg": alg}]
        text = f"{encoded({'alg': alg, 'kid': 'ec'})}.{signer.token().split('.')[1]}"
        der = openssl("dgst", digest, "-sign", path, data=text.encode())
        lines = openssl("asn1parse", "-inform", "DER", data=der).decode().splitlines()
        halves = (int(it.rpartition(":")[2], 16).to_bytes(size) for it in lines if "INTEGER" in it)
        router = serve(nodes, acme=f"keys = [{signer.rule()}]")
        answer = send(router, f"{text}.{encoded(b''.join(halves))}", [1])
        promise(answer.status == 200, answer)


@known_bug("key_edit_drops_comment")
def test_a_new_key_leaves_the_comment_under_a_providers_claims(tmp_path):
    note = "# Never widen this.\n"
    (file := tmp_path / "tenants.toml").write_text(
        '[[tenants.acme.keys]]\nissuer = "https://login.acme.test"\naudience = "quillpath"\n'
        f'[tenants.acme.keys.claims]\n{note}groups = "ml"\n'
    )
    assert quillpath("tenant", "add-key", "acme", "--tenants", file).returncode == 0
    promise(note in file.read_text(), file.read_text())
