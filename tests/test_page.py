"""The live page, in a real browser."""

import json
import os
import re
import shutil
import signal

import pytest
from clients import KEYS, complete, prompt_of
from cluster import eventually, up
from playwright.sync_api import expect, sync_playwright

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
