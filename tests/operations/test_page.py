"""The live page, in a real browser."""

import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from clients import KEYS, bearer, complete, prompt_of, quillpath
from cluster import binary, eventually, request, up
from fleet import ask, repeating
from playwright.sync_api import expect, sync_playwright
from world import answered, prompt_at

CHROMIUM = shutil.which("chromium") or shutil.which("google-chrome")
MARKUP = "<img src=x onerror=alert(1)>"
pytestmark = pytest.mark.skipif(not CHROMIUM, reason="needs Chromium on PATH")
expect.set_options(timeout=30_000)


@pytest.fixture(scope="module")
def browser():
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=CHROMIUM)


@pytest.fixture
def page(browser):
    page = browser.new_page(viewport={"width": 1366, "height": 768})
    errors, urls = [], []
    page.on("pageerror", lambda error: errors.append(error))
    page.on("request", lambda request: urls.append(request.url))
    yield page
    assert errors == []
    assert [url for url in urls if not url.startswith(page.url)] == []
    page.close()


def explain(page, tenant, prompt):
    page.fill("#prompt", prompt)
    page.fill("#tenant", tenant)
    page.get_by_role("button", name="Explain").click()


def test_it_shows_traffic_and_who_would_win_a_prompt(page, router):
    prompt = prompt_of("page", 3000)
    worker = complete(router, prompt).headers["x-quillpath-worker"]
    eventually(lambda: any(h["node"] == worker for h in router.holders("acme", prompt)), "credit")
    page.goto(router.admin)
    expect(page.locator("#health")).to_have_text("healthy")
    expect(page.locator("#heat div")).to_have_count(3)
    expect(page.locator("#tenants")).to_contain_text("acme")
    expect(page.locator("#stream-figures")).to_contain_text("5 / 5")

    explain(page, "acme", json.dumps(prompt))
    expect(page.locator("#holders")).to_contain_text(f"{worker}fast, 187 blocks")
    expect(page.locator("#verdict")).to_contain_text("it would compute 8 tokens")
    expect(page.locator("#candidates")).to_contain_text(f"{worker}2,992")
    explain(page, "globex", json.dumps(prompt))
    expect(page.locator("#verdict")).to_contain_text("held by 0 nodes")
    explain(page, "acme", "[-1]")
    expect(page.locator("#verdict")).to_contain_text("token id -1")


def test_it_names_the_setting_that_would_gain_most(page, nodes):
    router = nodes.router()
    page.goto(router.answers("/live").admin)
    expect(page.locator("#health")).to_have_text("outage")
    expect(page.locator("#advice")).to_be_hidden()
    nodes.bridge(nodes.engine())
    expect(page.locator("#advice")).to_contain_text("To gain most: Give routers --model-tokenizer")


LONG = " ".join(map(str, range(300)))
ASKED = f'"messages": [{{"role": "user", "content": "{LONG}"}}], "max_tokens": 1'
# A browser that wrote this out again would put "1" first and drop the ".0".
SCHEMA = '{"type": "object", "properties": {"z": {"default": 1.0}, "1": {}}}'


@pytest.mark.parametrize(
    ("path", "fields", "kind"),
    [
        ("chat/completions", ASKED, "chat"),
        ("messages", f'"system": "Be brief.", {ASKED}', "Messages"),
        ("messages", f'"tools": [{{"name": "f", "input_schema": {SCHEMA}}}], {ASKED}', "Messages"),
        ("responses", f'"instructions": "Be kind.", "input": "{LONG}"', "Responses"),
    ],
    ids=["chat", "system", "tools", "responses"],
)
def test_the_prompt_box_finds_a_body_of_any_api_by_a_tenants_key(page, cluster, path, fields, kind):
    router, body = cluster.routers[0], f'{{"model": "stand-in", {fields}}}'
    response = request(f"{router.url}/v1/{path}", body.encode(), bearer())
    assert response.status == 200, response
    worker, usage = response.headers["x-quillpath-worker"], response.json()["usage"]
    tokens = usage.get("prompt_tokens") or (
        usage["input_tokens"] + usage.get("cache_read_input_tokens", 0)
    )
    question = json.loads(body) | {"tenant": "acme"}
    held = {"node": worker, "tier": "fast", "from_block": 0, "to_block": tokens // 16}
    for node in [cluster[worker], router]:
        eventually(
            lambda it=node: held in it.call("/explain", question).json()["holders"], "credit"
        )

    page.goto(router.admin)

    def is_shown():
        # The box is not refreshed, and a busy machine may cost a worker its credit for a moment.
        with page.expect_response("**/explain"):
            explain(page, KEYS["acme"], body)
        return f"{worker}fast, {tokens // 16} blocks" in page.text_content("#holders")

    eventually(is_shown, "the box to show the holder")
    expect(page.locator("#asked")).to_contain_text(f"Read as a {kind} request of the tenant acme,")


def incident(router):
    """A real status, changed to show an overload that followed a loss of cache."""
    complete(router, prompt_of("page", 100))

    def sampled():
        status = router.call("/status").json()
        return status["cluster"]["tenants"] and status

    status = eventually(sampled, "a sample")
    cluster = status["cluster"]

    def tokens(fast):
        return {"fast": fast, "peer": 0, "store": 0, "computed": 100 - fast}

    cluster["recent"] |= {"prompt_tokens": tokens(25), "refusals": {"over_share": 5}}
    cluster["history"] = [cluster["recent"] | {"prompt_tokens": tokens(n)} for n in (100, 50, 0)]
    cluster |= {"held": 37, "cache_loss": {"share": 0.8, "cause": "lost_with_node"}}
    counts = {"prompt_tokens": tokens(99), "recent_prompt_tokens": tokens(12)}
    cluster["tenants"] = [cluster["tenants"][0] | counts | {"name": "a-long-name" * 6}]
    status["gone"] = [status["nodes"][0] | {"name": "a-long-name" * 6, "state": "lost"}]
    return status


def test_the_prompt_box_names_a_slip_in_json_and_keeps_pasted_line_ends(page, router):
    prompt = "".join(f"line {number}\r\n" for number in range(200))
    worker = complete(router, prompt).headers["x-quillpath-worker"]
    eventually(lambda: any(h["node"] == worker for h in router.holders("acme", prompt)), "credit")
    page.goto(router.admin)
    explain(page, "acme", '{"prompt": "a",}')
    expect(page.locator("#verdict")).to_contain_text("it is not JSON")
    page.context.grant_permissions(["clipboard-read", "clipboard-write"])
    page.evaluate("text => navigator.clipboard.writeText(text)", prompt)
    page.fill("#prompt", "")
    page.press("#prompt", "ControlOrMeta+V")
    page.get_by_role("button", name="Explain").click()
    expect(page.locator("#holders")).to_contain_text(f"{worker}fast")


def test_it_plots_the_hit_rate_and_names_lost_cache_and_not_a_tenant(page, router):
    status = incident(router)
    page.route("**/status", lambda route: route.fulfill(json=status))
    page.goto(router.admin)
    expect(page.locator("#hits-figures")).to_contain_text("25%")
    path = page.locator("#hits-chart path").get_attribute("d")
    assert re.findall(r" ([\d.]+)h0", path) == ["8", "60", "112"]
    expect(page.locator("#door-figures")).to_contain_text("37of them held")
    expect(page.locator("#refusals")).to_contain_text("Lost cache: lost with node, 80%")
    expect(page.locator("#refusals")).not_to_contain_text("Heaviest")
    expect(page.locator("#tenants td[data-label=Cached]")).to_have_text("12%")


@pytest.mark.parametrize("width", [320, 390, 768, 1024, 1366])
def test_no_column_of_any_table_is_out_of_view(page, router, width):
    status = incident(router)
    page.route("**/status", lambda route: route.fulfill(json=status))
    page.set_viewport_size({"width": width, "height": 740})
    page.goto(router.admin)
    page.get_by_text("Event streams").click()
    scored = {"node": "a-long-name" * 6, "first_token_seconds": 0.1, "score": 1, "admits": True}
    answer = router.call("/explain", {"tenant": "acme", "prompt": "hello"}).json()
    answer["candidates"] = [scored | {"tokens": status["cluster"]["recent"]["prompt_tokens"]}]
    page.route("**/explain", lambda route: route.fulfill(json=answer))
    explain(page, "acme", "hello")
    for table in ["routers", "trouble", "streams", "models", "tenants", "candidates"]:
        expect(page.locator(f"#{table} td").last).to_be_visible()
    hidden = "all => all.filter(it => it.scrollWidth > it.clientWidth).map(it => it.firstChild.id)"
    assert page.locator(".scroll, .quarter").evaluate_all(hidden) == []
    assert page.evaluate("document.documentElement.scrollWidth") == width


def test_2400_workers_fit_one_screen_and_names_stay_text(page, router):
    complete(router, prompt_of("page", 100))
    eventually(lambda: router.call("/status").json()["cluster"]["tenants"], "a sample")
    status = router.call("/status").json()
    worker = next(node for node in status["nodes"] if node["role"] == "worker")
    status["nodes"] = [worker | {"name": f"worker-{number}"} for number in range(2399)]
    status["nodes"].append(worker | {"name": MARKUP, "credited": False, "state": "silent"})
    status["cluster"]["tenants"][0]["name"] = status["cluster"]["routers"][0]["name"] = MARKUP
    status["misconfigured"] = {"odd-worker": MARKUP}
    status["health"] = {"level": "degraded", "problems": [MARKUP]}
    page.route("**/status", lambda route: route.fulfill(json=status))
    page.goto(router.admin)

    cells = page.locator("#heat div")
    expect(cells).to_have_count(2400)
    last = cells.last.bounding_box()
    assert last["width"] >= 7 and last["y"] + last["height"] < 768
    cells.last.hover()
    expect(page.locator("#heat-detail")).to_contain_text("worker-2398 at")
    expect(page.locator("#heat-legend")).to_contain_text("silent (1)")
    expect(page.locator("#trouble")).to_contain_text("odd-workermisconfigured")
    for panel in ["problems", "routers", "trouble", "streams", "tenants"]:
        expect(page.locator(f"#{panel}")).to_contain_text(MARKUP)
    expect(page.locator("img")).to_have_count(0)


def test_it_asks_for_the_token_and_says_when_the_router_is_gone(page, tmp_path):
    token = tmp_path / "token"
    token.write_text("an-admin-token-for-tests")
    with up("--workers", 1, "--stores", 0, "--admin-token-file", token) as cluster:
        page.goto(cluster.routers[0].admin)
        page.fill("#token", "a wrong token")
        page.keyboard.press("Enter")
        expect(page.locator("#login-problem")).to_have_text("That is not the token.")
        page.fill("#token", token.read_text())
        page.keyboard.press("Enter")
        expect(page.locator("#health")).to_have_text("healthy")
    expect(page.locator("#health")).to_have_text("not answering")


def test_the_prompt_box_dates_its_result_and_says_what_would_be_refused(page):
    with up("--profile", "light", "--workers", 1, "--stores", 0, tenants=KEYS) as cluster:
        page.goto(cluster.routers[0].admin)
        explain(page, "initech", "hello")
        expect(page.locator("#verdict")).to_contain_text("not in the tenants file")
        expect(page.locator("#asked")).to_contain_text(re.compile(r"initech, as of \d\d:\d\d:\d\d"))

        os.kill(cluster.workers[0].pid, signal.SIGKILL)
        expect(page.locator("#health")).to_have_text("outage")
        expect(page.locator("#trouble")).to_contain_text(re.compile(r"worker-0lost.*since \d\d:"))
        explain(page, "acme", "hello")
        expect(page.locator("#verdict")).to_contain_text("It would be refused: no worker")


@pytest.mark.parametrize("is_phone", [False, True])
def test_details_stay_open_and_text_stays_selected_through_refreshes(browser, router, is_phone):
    size = {"width": 360, "height": 740} if is_phone else {"width": 1366, "height": 768}
    with browser.new_context(viewport=size, has_touch=is_phone, is_mobile=is_phone) as context:
        page = context.new_page()
        press = (lambda it: it.tap()) if is_phone else (lambda it: it.click())
        complete(router, prompt_of("selected", 100))
        page.goto(router.admin)
        expect(page.locator("#tenants")).to_contain_text("acme")
        press(page.locator("#heat div").nth(1))
        press(page.get_by_text("Event streams"))
        page.evaluate(
            "getSelection().selectAllChildren(document.querySelector('#tenants tr + tr'))"
        )
        selected = page.evaluate("getSelection().toString()")

        for number in range(3):
            complete(router, prompt_of(f"selected {number}", 1000))
            with page.expect_response("**/status"):
                pass
        assert selected and page.evaluate("getSelection().toString()") == selected
        expect(page.locator("#heat-detail")).to_contain_text("worker-1 at")
        expect(page.locator("#streams")).to_be_visible()
        assert page.evaluate("document.documentElement.scrollWidth") == size["width"]


def test_a_fleet_whose_clients_time_out_is_not_called_healthy(page, nodes):
    # Otherwise so many may be shed at once that none waits until its client leaves.
    nodes.list_tenants(**{f"t{number}": "max_wait_s = 60" for number in range(12)})
    router, seeds = nodes.router(), itertools.count()
    for _ in range(4):
        nodes.worker()
    nodes.ready()
    page.goto(router.admin)
    expect(page.locator("#health")).to_have_text("healthy")

    def client(tenant):
        return lambda: ask(router, prompt_of(next(seeds), 12_000), tenant, max_tokens=1, timeout=5)

    with repeating(*[client(f"t{number}") for number in range(12)] * 4):
        expect(page.locator("#problems")).to_contain_text("time out before a first token")
        expect(page.locator("#health")).to_have_text("outage")
        expect(page.locator("#saturation")).to_contain_text(re.compile(r"[1-9]\d\d(\.\d)?%"))


@pytest.mark.parametrize("others_tokens", [200, 1000], ids=["idle", "busy"])
def test_a_flood_of_repeating_documents_is_named_and_is_no_lost_cache(page, nodes, others_tokens):
    others, documents = [f"t{it}" for it in range(6)], [prompt_of(it, 2048) for it in range(110)]
    nodes.list_tenants("flood", *others)
    router, turns, seeds = nodes.router(), itertools.count(), itertools.count(110)
    for _ in range(2):
        nodes.worker("--blocks-per-worker", 2000)
    nodes.ready()
    with ThreadPoolExecutor(4) as pool:
        pool.map(lambda it: ask(router, it, "flood", max_tokens=1), documents)

    def flood():
        if ask(router, documents[next(turns) % 110], "flood", max_tokens=1).status != 200:
            time.sleep(0.5)

    def client(tenant):
        def send():
            ask(router, prompt_of(next(seeds), others_tokens), tenant, max_tokens=1)
            time.sleep(0.4)

        return send

    def shows_refusals_and_misses():
        with page.expect_response("**/status") as shown:
            pass
        recent = shown.value.json()["cluster"]["recent"]
        misses = recent["computed_tokens"]
        return recent["refusals"] and misses["evicted"] > 0.35 * sum(misses.values())

    page.goto(router.admin)
    with repeating(*[flood] * 200, *map(client, others)):
        eventually(shows_refusals_and_misses, "the documents to come round", 120)
        for _ in range(10):
            shows_refusals_and_misses()
            assert "cache was lost" not in page.text_content("#problems")
            assert "Heaviest: flood" in page.text_content("#refusals")


def test_after_a_routers_pause_both_pages_show_both_routers_and_their_traffic(browser, nodes):
    routers = [nodes.router(), nodes.router()]
    nodes.worker()
    nodes.ready()

    def client(router):
        return lambda: ask(router, [1], max_tokens=1) and time.sleep(0.05)

    with browser.new_context() as context, repeating(*map(client, routers)):
        pages = [context.new_page() for _ in routers]
        states = [page.locator("#routers td[data-label=State]") for page in pages]
        for page, router, state in zip(pages, routers, states, strict=True):
            page.goto(router.admin)
            expect(state).to_have_text(["live"] * 2)
        with routers[0].paused():
            time.sleep(12)
            expect(pages[1].locator("#problems")).to_contain_text(routers[0].name)
        # What was sent during the pause is read first, and is fresh for 4 s.
        time.sleep(5)
        for page, state in zip(pages, states, strict=True):
            expect(state).to_have_text(["live"] * 2, timeout=2000)
            rates = page.locator('#routers td[data-label="Answered/s"]')
            expect(rates).to_have_text([re.compile("[1-9]")] * 2, timeout=2000)


def test_a_routers_stop_is_no_outage_and_its_last_requests_still_count(page, nodes):
    stopped, other = nodes.router(), nodes.router()
    nodes.bridge(nodes.engine())
    nodes.ready()
    page.goto(stopped.admin)
    expect(page.locator("#routers td[data-label=State]")).to_have_text(["live"] * 2)
    began = time.monotonic()
    assert [ask(stopped, [1], max_tokens=1).status for _ in range(10)] == [200] * 10
    stopped.stop()
    expect(page.locator("#problems")).to_contain_text(f"may well be serving: ask {other.name}")
    expect(page.locator(".outage")).to_have_count(0)

    def once_it_has_left():
        cluster = other.call("/status").json()["cluster"]
        return cluster["routers"][0]["state"] == "left" and cluster["recent"]["requests"]

    answered = eventually(once_it_has_left, "the news")["answered"]
    assert answered == 10 or time.monotonic() - began > 9


def test_a_tenants_own_limit_is_not_blamed_on_the_heaviest(page, nodes):
    nodes.list_tenants("heavy", limited="requests_per_minute = 1")
    router = nodes.router()
    nodes.bridge(nodes.engine())
    nodes.ready()
    page.goto(router.admin)

    def send():
        [ask(router, prompt_of(time.time(), 500), it) for it in ("heavy", "limited")]

    with repeating(send):
        expect(page.locator("#refusals")).to_contain_text("Refused most: limited")
        expect(page.locator("#tenants")).to_contain_text("heavy")
        assert "Heaviest" not in page.text_content("#refusals")


def test_a_fall_in_hits_that_doubles_the_compute_stands_out(page, router):
    status = incident(router)
    cluster = status["cluster"]

    def second(computed):
        tokens = {"fast": 1000 - computed, "peer": 0, "store": 0, "computed": computed}
        return cluster["recent"] | {"prompt_tokens": tokens}

    history = [second(1000), *[second(15)] * 100, *[second(30)] * 10]
    cluster |= {"recent": second(30), "history": history}
    page.route("**/status", lambda route: route.fulfill(json=status))
    page.goto(router.admin)
    expect(page.locator("#hits-figures")).to_contain_text("3%computed")
    heights = re.findall(r" ([\d.]+)h0", page.locator("#hits-chart path").get_attribute("d"))
    assert float(heights[-1]) - float(heights[1]) > 30
    del history[0]
    expect(page.locator("#hits-figures .bad")).to_contain_text("2.0")


def test_a_canary_that_stalls_or_is_slow_unstreamed_looks_worse(page, nodes):
    router, slow = nodes.router(), nodes.engine(on_request=lambda it, body: it.answer(body, 6))
    nodes.bridge(nodes.engine(), "--weights-version=v1")
    nodes.bridge(slow, "--weights-version=v2", "--session-percent=0")
    nodes.ready()
    for version, client in [("v1", {}), ("v2", {}), ("v2", {"stream": True, "timeout": 3})]:
        ask(router, [1], headers={"x-quillpath-version": version}, **client)
    page.goto(router.admin)
    expect(page.locator("#versions td[data-label=Abandoned]")).to_have_text(["0%", "50%"])
    stable, canary = page.locator('#versions td[data-label="Unstreamed p99"]').all()
    seconds = re.compile(r"^([5-9]|\d\d)(\.\d+)?\ss$")
    expect(canary).to_have_text(seconds)
    expect(stable).not_to_have_text(seconds)


def test_versions_cancellations_cells_and_scores_of_bridges(page, nodes):
    def fails(handler, body):
        return handler.reply({"error": {"message": "broken"}}, 500)

    nodes.list_tenants("acme", "hasty")
    router = nodes.router()
    nodes.bridge(nodes.engine(pace=20_000), "--weights-version", "v1")
    nodes.bridge(nodes.engine(on_request=fails), "--weights-version", "v2", "--session-percent", 0)
    nodes.ready()
    for version in ("v1", "v2"):
        ask(router, [1] * 40, "acme", headers={"x-quillpath-version": version}, stream=True)
    page.goto(router.admin)
    for label, cells in [("Sessions", ["the rest", "0%"]), ("Failed", ["0%", "100%"])]:
        expect(page.locator(f"#versions td[data-label={label}]")).to_have_text(cells)
    expect(page.locator('#versions td[data-label="Between tokens"]').first).to_contain_text("s")

    page.focus("#sorted")
    for keys, name in [(["Tab", "ArrowRight"], "bridge-0"), (["End"], "bridge-1")]:
        [page.keyboard.press(it) for it in keys]
        expect(page.locator("#heat-detail")).to_contain_text(f"{name} at")
        expect(page.get_by_role("option", name=name, selected=True)).to_be_visible()

    expect(page.locator("#scores")).to_be_hidden()
    explain(page, "acme", "[1, 2, 3]")
    expect(page.locator("#candidates td[data-label=Score]").first).to_have_text(
        re.compile(r"\d s$")
    )
    expect(page.locator("#scores")).to_be_visible()

    with repeating(lambda: ask(router, prompt_of(time.time(), 20_000), "hasty", timeout=0.5)):
        expect(page.locator("#cancelled")).to_contain_text("Cancels most: hasty")
        expect(page.locator("#cancelled")).to_contain_text(re.compile(r"coder, [\d.]+% of compute"))


def test_a_load_report_draws_no_wait_through_an_outage(page, tmp_path):
    report = tmp_path / "report.html"
    with up("--profile", "light", "--workers", 1, "--stores", 0, "--speed", 10) as cluster:
        (router,), (worker,) = cluster.routers, cluster.workers
        flags = ["--cluster", cluster.folder, "--no-fill", "--rate", 10, "--duration", 30]
        argv = [binary(), "load", *map(str, flags), "--report", report]

        def answers():
            return router.call("/status").json()["traffic"]["since_start"]["requests"]["answered"]

        with subprocess.Popen(argv, stderr=subprocess.PIPE, text=True) as load:
            assert any(line.startswith("warmed up") for line in load.stderr)
            before = answers()
            eventually(lambda: answers() > before + 30, "the timed step")
            os.kill(worker.pid, signal.SIGSTOP)
            time.sleep(16)
            os.kill(worker.pid, signal.SIGCONT)
            load.communicate()
    page.goto(report.as_uri())
    lines = page.locator("svg", has_text="Seconds").first.locator('polyline[stroke-width="2"]')
    spans = lines.evaluate_all("all => all.map(it => it.getBBox()).map(it => [it.x, it.width])")
    (start, width), *_, (resumed, _) = sorted(spans)
    assert resumed - (start + width) > 100, spans


def test_a_load_report_says_that_its_search_sustained_no_rate(page, tmp_path):
    report = tmp_path / "report.html"
    with up("--profile", "light", "--workers", 1, "--stores", 0, "--speed", 10) as cluster:
        flags = ["--cluster", cluster.folder, "--no-fill", "--search", "--duration", 1]
        assert quillpath("load", *flags, "--rate", 300, "--report", report).returncode == 0
    page.goto(report.as_uri())
    expect(page.locator("body")).to_contain_text("none of the rates that were tried")


def test_it_lists_the_cells_and_marks_a_lost_one(page, world):
    world.start("ab")
    page.goto(world["a"].admin)
    expect(page.locator("#cells")).to_contain_text("a (this one)")
    world.kill("b")
    expect(page.locator("#cells .bad")).to_have_text("lost")


def test_the_table_of_cells_gives_each_ones_load_and_page(page, world):
    world.start("ab")
    prompt = prompt_at(world["a"], "b")
    page.goto(world["a"].admin)
    own, other = (page.locator("#cells tr").nth(it) for it in (1, 2))
    some = re.compile(r"^(?!0/s)[\d.]+K?/s$")
    with repeating(lambda: answered(world["a"], prompt)):
        expect(own.locator("[data-label=Forwards]")).to_have_text(some)
        expect(other.locator("[data-label=Requests]")).to_have_text(some)
        expect(other.locator("[data-label=Refused]")).to_have_text("0%")
    page.fill("#prompt", json.dumps(prompt))
    page.fill("#tenant", "acme")
    page.click("#explain button")
    expect(page.locator("#verdict")).to_contain_text("were not asked, and it may go to b.")
    expect(other.get_by_role("link")).to_have_attribute("href", f"{world['b'].admin}/")
    explain(page, "acme", json.dumps({"model": "only-in-b", "prompt": [1]}))
    expect(page.locator("#verdict")).to_contain_text("for this cell alone: ask b too.")


def test_a_cell_that_refuses_a_third_of_its_requests_is_not_called_live(page, world):
    world.start("ab")
    status = world["a"].call("/status").json()
    status["cells"][1]["load"]["refused_share"] = 0.33
    page.route("**/status", lambda route: route.fulfill(json=status))
    page.goto(world["a"].admin)
    expect(page.locator("#cells td[data-label=State]")).to_have_text(["live", "refusing"])


def test_the_verdict_follows_a_drain_while_its_text_is_selected(page, nodes, pool):
    router, seen = nodes.router(), []
    page.goto(router.answers("/live").admin)
    expect(page.locator("#problems")).to_have_text("No worker takes requests.")
    page.evaluate("getSelection().selectAllChildren(document.body)")
    nodes.worker("--decode-tokens-per-s", 10)
    nodes.ready()
    pool.submit(ask, router, [1], max_tokens=600, stream=True, on_event=seen.append)
    eventually(lambda: seen, "a token")
    router.process.send_signal(signal.SIGTERM)
    try:
        expect(page.locator("#problems")).to_have_text("Every router that is left is draining.")
        expect(page.locator("#health")).to_have_text("outage")
    finally:
        router.kill()


def test_a_cell_that_forwards_and_then_dies_points_to_the_other(page, world):
    world.start("ab", worker=None)
    world.cells["b"].worker()
    page.goto(world["a"].answers("/live").admin)
    expect(page.locator("#problems")).to_contain_text("so they go to other cells")
    expect(page.locator("#health")).to_have_text("degraded")
    expect(page.locator("#cells")).to_contain_text("% of its conversations")
    world["a"].kill()
    expect(page.locator("#problems")).to_contain_text("ask the cell b")


def test_cancelled_work_and_long_waits_are_drawn(page, router):
    status = incident(router)
    cluster, waits = status["cluster"], {"p50": 30, "p90": 60, "p99": 90}
    cluster["recent"] |= {"seconds": 10, "first_token_seconds": waits}
    cluster["history"] = [cluster["recent"]] * 2
    cluster["models"][0]["prompt_tokens"]["computed"] = 1000
    cluster["models"][0]["abandoned_tokens"] = 7000
    page.route("**/status", lambda route: route.fulfill(json=status))
    page.goto(router.admin)
    expect(page.locator('#models td[data-label="Computed/s"]').first).to_have_text("800")
    expect(page.locator("#requests-key i.cancelled")).to_be_visible()
    lines = [page.locator(f"#wait-chart .{it}").get_attribute("d") for it in waits]
    assert len(set(lines)) == 3


@pytest.mark.parametrize("scheme", ["light", "dark"])
def test_every_badge_has_enough_contrast(page, router, scheme):
    def luminance(colour):
        parts = [((int(it) / 255 + 0.055) / 1.055) ** 2.4 for it in re.findall(r"\d+", colour)]
        return 0.2126 * parts[0] + 0.7152 * parts[1] + 0.0722 * parts[2] + 0.05

    page.emulate_media(color_scheme=scheme)
    page.goto(router.admin)
    colours = """(badge, level) => {
        badge.className = `badge ${level}`;
        return [getComputedStyle(badge).color, getComputedStyle(badge).backgroundColor];
    }"""
    for level in ["healthy", "degraded", "outage", ""]:
        dark, light = sorted(map(luminance, page.locator("#health").evaluate(colours, level)))
        assert light / dark >= 4.5, level
