"""Known bugs by which a command or an error sends its reader the wrong way."""

import json
import os
import signal
import subprocess
import time

import pytest
from clients import quillpath
from cluster import eventually, up
from fleet import known_bug, metric, promise
from tenancy import send
from test_load import command
from test_people import noon, serve  # noqa: F401


@known_bug("interrupted_load_hides_hang")
def test_an_interrupted_load_counts_the_requests_that_hung_past_their_deadline(tmp_path):
    lines = (
        {"timestamp": 500 * it, "segments": [[it, 100]], "output_length": 2} for it in range(99)
    )
    (trace := tmp_path / "trace.jsonl").write_text("".join(json.dumps(it) + "\n" for it in lines))
    with up("--workers", 1, "--profile", "light") as cluster:
        router, argv = cluster.routers[0], command(cluster, "--trace", trace)
        with subprocess.Popen(argv, stdout=subprocess.PIPE, text=True) as client:
            eventually(lambda: metric(router, 'requests_total{outcome="answered"}') > 3, "answers")
            os.kill(router.pid, signal.SIGSTOP)
            try:
                time.sleep(12)
                client.send_signal(signal.SIGINT)
                [step] = json.loads(client.communicate(timeout=60)[0])["steps"]
            finally:
                os.kill(router.pid, signal.SIGCONT)
    promise(step["breaches"] and step["requests"] > step["answered"], step)


@known_bug("check_passes_missing_paths")
@pytest.mark.parametrize("setting", ["router.tokenizer", "engine-key-file", "router.request-log"])
def test_check_names_a_path_that_does_not_exist(tmp_path, setting):
    file = tmp_path / "quillpath.toml"
    file.write_text(f"dir = 'cluster'\nengines = ['http://a']\n{setting} = 'absent/it'")
    ended = quillpath("check", "up", "--config", file)
    promise(ended.returncode == 1 and str(tmp_path / "absent") in ended.stderr, ended)


@pytest.mark.usefixtures("noon")
@known_bug("estimate_refuses_under_budget")
def test_a_refusal_for_its_estimate_gives_that_and_the_rest_of_the_day(nodes):
    router = serve(nodes, acme="keys = ['sk-a']\noutput_tokens_per_day = 5000")
    eventually(lambda: send(router, "sk-a", [1], 5).is_whole, "an answer")
    refusal = send(router, "sk-a", [1], 4998)
    said = refusal.body.replace(",", "")
    promise(refusal.status == 429 and "4998" in said and "4995" in said, refusal.body)


@known_bug("prefetch_lacks_limit_headers")
def test_a_prefetch_says_what_is_left_of_its_limits(nodes):
    router = serve(nodes, acme="keys = ['sk-a']\nrequests_per_minute = 10")
    answer = send(router, "sk-a", [1] * 64, path="/v1/completions/prefetch")
    promise(answer.headers.get("x-ratelimit-remaining-requests") == "9", answer)
