"""A request's stages and reasons in the log, and `quillpath request`."""

import gzip
import json
import re
import subprocess

import pytest
from cluster import binary, eventually
from fleet import ask, credit
from world import answered, prompt_at

STAGES = ["prepare", "wait", "choose", "first_token", "answer"]


def explain(*argv):
    argv = [binary(), "request", *map(str, argv)]
    return subprocess.run(argv, capture_output=True, text=True, timeout=60)


def line_of(nodes, router, answer):
    assert answer.is_whole, answer
    (line,) = (it for it in nodes.logged(router) if it["id"] == answer.headers["x-request-id"])
    return line


@pytest.mark.parametrize("role", ["worker", "bridge"])
def test_a_line_says_where_the_time_went_and_why_it_had_its_worker(nodes, role):
    router = nodes.router()
    if role == "worker":
        worker = nodes.worker("--speed=0.2", "--decode-tokens-per-s=50")
    else:
        worker = nodes.bridge(nodes.engine(pace=3000))
    nodes.tried()
    prompt = [5] * 3200
    cold = line_of(nodes, router, ask(router, prompt, max_tokens=10, stream=True))
    eventually(lambda: credit(router, prompt), "the credit")
    warm = line_of(nodes, router, ask(router, [*prompt, 6], max_tokens=1, stream=True))
    stages = cold["stages_ms"]
    # Both are held to their paces.
    assert stages["first_token"] > 900 and stages["answer"] > 0
    # Only the stages include the time in which the body arrives.
    assert sum(stages[it] for it in STAGES) >= cold["total_ms"] - 0.01
    assert stages["first_token"] <= cold["total_ms"]
    facts = ["worker", "reason", "tokens_at_worker"]
    assert [[it["choices"][0][fact] for fact in facts] for it in (cold, warm)] == [
        [worker.name, "no_holder", 0],
        [worker.name, "holds_most", 3200],
    ]
    text = explain(cold["id"], nodes.folder / f"{router.name}.requests").stdout
    assert f"Sent to  {worker.name}, since no worker held any" in text, text
    assert f"{stages['first_token']:.1f} ms  waiting for a worker's first token" in text
    assert warm["id"] not in text


def test_an_answer_that_moved_names_both_workers_and_the_cause(nodes):
    def kill_first(answer):
        if nodes[answer.worker].is_running:
            nodes[answer.worker].kill()

    router = nodes.router()
    workers = [nodes.worker("--decode-tokens-per-s=50") for _ in range(2)]
    nodes.ready()
    line = line_of(
        nodes, router, ask(router, [1], max_tokens=150, stream=True, on_event=kill_first)
    )
    assert {it["worker"] for it in line["choices"]} == {it.name for it in workers}
    assert "link_lost" in line["setbacks"]
    text = explain(line["id"], nodes.folder / f"{router.name}.requests").stdout
    assert all(f"Sent to  {it.name}" in text for it in workers) and "worker was lost" in text
    assert f"answered, begun by {line['worker']}" in text, text


def test_it_reads_old_rotated_and_damaged_logs_and_fails_for_an_unknown_id(nodes, tmp_path):
    router = nodes.router()
    nodes.worker()
    nodes.ready()
    trace, name = "ab" * 16, "mine-1"
    headers = {"x-request-id": name, "traceparent": f"00-{trace}-{'cd' * 8}-01"}
    line = line_of(nodes, router, ask(router, [1], headers=headers))
    old = {it: line[it] for it in line if it not in ("stages_ms", "choices")}
    other = line | {"id": "other", "trace_id": None, "user": name, "tenant": "not this one"}
    lines = [json.dumps(line)[:90], *map(json.dumps, [line, other, old | {"tenant": "\x1b[2J"}])]
    log = tmp_path / "requests.log.1.gz"
    log.write_bytes(gzip.compress(("\ufeff" + "\r\n".join(lines)).encode()))
    for wanted in (trace, name):
        ended = explain(wanted, log)
        assert (ended.stdout.count(" ended at "), ended.stdout.count("Sent to")) == (2, 1)
        assert "not this one" not in ended.stdout and "\x1b" not in ended.stdout
    assert "line 1 of" in ended.stderr
    ended = explain("mine", log)
    assert ended.returncode == 1 and "no line has the id" in ended.stderr


def test_the_time_between_cells_is_accounted_for(world):
    world.start("ab", delay=0.1)
    answer = answered(world["a"], prompt_at(world["a"], "b"))
    text = explain(answer.headers["x-request-id"], *world.folder.glob("*/*.requests")).stdout
    found = re.search(r"([\d.]+) ms  passing between cells", text)
    assert found and float(found[1]) >= 100, text
