"""The admin API, `quillpath status`, and the files in deploy/ that depend on them."""

import json
import re
import shutil
import subprocess

import pytest
from clients import KEYS, complete, prompt_of, quillpath, tokenize
from cluster import ROOT, eventually, request, up

TOKEN = "an-admin-token-for-tests"
needs_promtool = pytest.mark.skipif(not shutil.which("promtool"), reason="needs promtool")


def test_routers_explain_what_the_holders_really_have(cluster):
    prompt = prompt_of("explained", 4100)
    worker = cluster[complete(cluster.routers[0], prompt).headers["x-quillpath-worker"]]
    held = {"node": worker.name, "tier": "fast", "from_block": 0, "to_block": 256}
    assert worker.holders("acme", prompt) == [held]
    for router in cluster.routers:
        eventually(lambda r=router: held in r.holders("acme", prompt), "credit")
        answer = router.call("/explain", {"tenant": "acme", "prompt": prompt}).json()
        plans = {candidate["node"]: candidate["tokens"] for candidate in answer["candidates"]}
        assert plans[worker.name] == {"fast": 4096, "peer": 0, "store": 0, "computed": 4}
        scores = [candidate["score"] for candidate in answer["candidates"]]
        assert scores == sorted(scores)
    for node in cluster.nodes:
        assert node.holders("globex", prompt) == []
        assert node.holders("acme", prompt, cache_salt="other") == []


def test_text_is_explained_as_its_tokens_are(cluster, router):
    text = "".join(f"fn explained_{number}() {{}}\n" for number in range(100))
    worker = cluster[complete(router, text).headers["x-quillpath-worker"]]
    holders = worker.holders("acme", tokenize(router, prompt=text))
    assert holders and worker.holders("acme", text) == holders
    eventually(lambda: holders[0] in router.holders("acme", text), "credit")


@pytest.mark.parametrize(
    ("body", "cause"),
    [
        (b"{", "JSON"),
        ({"prompt": [1]}, "tenant"),
        ({"tenant": "acme"}, "prompt"),
        ({"tenant": "acme", "prompt": [1] * 262_145}, "262"),
    ],
    ids=["syntax", "tenant", "prompt", "length"],
)
def test_a_bad_question_is_refused_with_its_cause(cluster, body, cause):
    for node in (cluster.routers[0], cluster.workers[0], cluster.stores[0]):
        response = request(f"{node.admin}/explain", body)
        assert response.status == 400 and cause in response.json()["error"]["message"]


def test_an_oversized_question_is_told_the_limit(cluster):
    response = request(f"{cluster.workers[0].admin}/explain", b" " * (2**24 + 1))
    assert response.status == 413 and "16 MiB" in response.json()["error"]["message"]


def test_with_a_token_only_probes_and_the_empty_page_are_open(tmp_path):
    token = tmp_path / "token"
    token.write_text(f"{TOKEN}\r\n")
    with up("--workers", 1, "--store-blocks", 1000, "--admin-token-file", token) as cluster:
        for node in cluster.nodes:
            assert request(f"{node.admin}/ready").status == 200
            assert request(f"{node.admin}/metrics").status == 401
            assert request(f"{node.admin}/explain", {"tenant": "a", "prompt": "b"}).status == 401
            shown = {"authorization": f"Bearer {TOKEN}"}
            assert request(f"{node.admin}/metrics", headers=shown).status == 200
        assert request(f"{cluster.workers[0].admin}/reset_prefix_cache", {}).status == 401
        asking = ["status", "--admin", cluster.routers[0].admin]
        assert "401" in quillpath(*asking).stderr
        assert quillpath(*asking, "--admin-token-file", token).returncode == 0
        assert quillpath("status", "--dir", cluster.folder).returncode == 0


def test_the_admin_api_will_not_listen_beyond_loopback_without_a_token():
    flags = ["--name", "r", "--cluster-id", "0" * 32, "--http", "127.0.0.1:0"]
    ended = quillpath("router", *flags, "--admin", "0.0.0.0:0")
    assert ended.returncode == 1 and "--admin-token-file" in ended.stderr


def test_status_reports_each_router_as_text_and_as_json(cluster, router):
    def answered():
        lines = quillpath("status", "--dir", cluster.folder, "--json").stdout.splitlines()
        reports = {report["name"]: report for report in map(json.loads, lines)}
        assert set(reports) == {"router-0", "router-1"}
        return reports[router.name]["traffic"]["since_start"]["requests"]["answered"]

    before = answered()
    complete(router, prompt_of("status", 100))
    eventually(lambda: answered() == before + 1, "the request to be counted")
    parts = ["seen from router-0", "router-1", "3 of 3 workers live", "Saturation", "acme"]

    def is_whole():
        text = quillpath("status", "--admin", router.admin).stdout
        return all(part in text for part in parts)

    eventually(is_whole, "a sample of both routers")


def test_status_says_when_it_has_reached_another_role(cluster):
    ended = quillpath("status", "--admin", cluster.workers[0].admin)
    assert ended.returncode == 1 and "only routers have /status" in ended.stderr


def test_no_prompt_or_key_reaches_a_metric_log_or_command_line(cluster, router):
    complete(router, "a confidential prompt " * 100)
    complete(router, "a confidential prompt", n=2)
    seen = [node.call("/metrics").text + " ".join(node.argv) for node in cluster.nodes]
    seen += [log.read_text() for log in cluster.folder.glob("logs/*")]
    seen.append(router.call("/status").text)
    assert not re.search(f"confidential|{KEYS['acme']}", "".join(seen))


def test_each_metric_is_described_once_and_conventionally_named(cluster):
    for node in cluster.nodes:
        families = re.findall(r"^# TYPE (\S+)", node.call("/metrics").text, re.MULTILINE)
        assert len(set(families)) == len(families)
        assert all(re.fullmatch("quillpath_[a-z_]+", name) for name in families)


@pytest.mark.parametrize("file", ["deploy/alerts.yml", "deploy/grafana.json", "docs/monitoring.md"])
def test_every_metric_that_is_referred_to_exists(cluster, file):
    served = "".join(node.call("/metrics").text for node in cluster.nodes)
    families = set(re.findall(r"^# TYPE (\w+)", served, re.MULTILINE))
    # The cluster has no engine to bridge.
    used = set(re.findall(r"\bquillpath_(?!bridge_)\w+", (ROOT / file).read_text()))
    assert used and {re.sub("_(bucket|sum|count)$", "", name) for name in used} <= families


def test_metrics_are_openmetrics_only_for_those_who_ask(router):
    asking = {"accept": "application/openmetrics-text;version=1.0.0,text/plain;q=0.5"}
    asked, plain = (request(f"{router.admin}/metrics", headers=h) for h in (asking, {}))
    assert "openmetrics" in asked.headers["content-type"] and asked.text.endswith("# EOF\n")
    assert plain.headers["content-type"].startswith("text/plain; version=0.0.4")


@needs_promtool
def test_promtool_finds_no_fault_with_any_role(cluster):
    complete(cluster.routers[0], prompt_of("promtool", 100))
    for node in (cluster.routers[0], cluster.workers[0], cluster.stores[0]):
        metrics = node.call("/metrics").text
        subprocess.run(["promtool", "check", "metrics"], input=metrics, text=True, check=True)


@needs_promtool
def test_the_alert_rules_fire_when_they_should():
    subprocess.run(["promtool", "check", "rules", ROOT / "deploy/alerts.yml"], check=True)
    subprocess.run(["promtool", "test", "rules", ROOT / "tests/alerts.yml"], check=True)


@needs_promtool
def test_the_dashboard_queries_are_valid(tmp_path):
    panels = json.loads((ROOT / "deploy/grafana.json").read_text())["panels"]
    queries = [target["expr"] for panel in panels for target in panel.get("targets", [])]
    rules = [
        {"record": f"query:{number}", "expr": query.replace("$__rate_interval", "1m")}
        for number, query in enumerate(queries)
    ]
    (tmp_path / "rules.yml").write_text(json.dumps({"groups": [{"name": "all", "rules": rules}]}))
    subprocess.run(["promtool", "check", "rules", tmp_path / "rules.yml"], check=True)
