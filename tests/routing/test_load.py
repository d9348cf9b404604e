"""`quillpath load` and `quillpath demo` on real clusters."""

import json
import os
import shutil
import signal
import subprocess
import time

import pytest
from clients import prompt_of, quillpath
from cluster import binary, eventually, up
from fleet import ask, metric

SMALL = ["--routers", 2, "--workers", 2, "--profile", "light", "--blocks-per-worker", 20_000]


def command(cluster, *flags):
    return [binary(), "load", "--json", "--cluster", str(cluster.folder), *map(str, flags)]


def load(cluster, *flags):
    return json.loads(subprocess.check_output(command(cluster, *flags)))


@pytest.fixture(scope="module")
def small():
    with up(*SMALL, "--test-hooks") as cluster:
        yield cluster


@pytest.mark.parametrize("form", ["ids", "chat"])
@pytest.mark.parametrize("workload", ["steady", "agents", "working-set", "flash-crowd"])
def test_a_workload_fills_the_fast_tiers_and_is_answered_rightly(small, workload, form):
    report = load(small, "--workload", workload, "--format", form, "--rate", 10, "--duration", 1)
    assert report["fast_tiers"] == "full"
    assert report["checked"] > report["steps"][0]["answered"]
    assert report["wrong"] == 0


@pytest.mark.parametrize("form", ["ids", "chat"])
def test_a_lone_worker_computes_exactly_the_never_seen_tokens(form, tmp_path):
    prompts = [[[1, 600], [2, 333]], [[1, 600], [2, 500], [3, 41]], [[1, 250], [4, 100]]]
    lines = [
        {"timestamp": 500 * i, "tenant": tenant, "segments": segments, "output_length": 3}
        for i, segments in enumerate(prompts)
        for tenant in ("listed", "borrower")
    ]
    trace = tmp_path / "trace.jsonl"
    trace.write_text("".join(json.dumps(line) + "\n" for line in lines))
    with up("--workers", 1, "--profile", "light", tenants={"listed": "sk-1"}) as cluster:
        step = load(cluster, "--trace", trace, "--format", form)["steps"][0]
    assert step["answered"] == 6
    assert step["tokens"]["computed"] == step["mean_never_seen"]


def test_every_generator_waits_until_the_fast_tiers_are_full():
    with up(*SMALL, "--speed", 20) as cluster:
        # It sends a quarter of the fillers, and the other generators are late.
        flags = ["--workload", "hot-prefix", "--seed", 1, "--only-step", 0, "--shard", "3/4"]
        assert load(cluster, *flags, "--http2")["wrong"] == 0
        assert all(metric(worker, "worker_blocks") > 19_400 for worker in cluster.workers)


def test_no_answer_is_lost_when_a_router_dies_mid_stream():
    with up(*SMALL, "--decode-tokens-per-s", 50, "--test-hooks") as cluster:
        flags = ["--workload", "long-answers", "--no-fill", "--seed", 1, "--rate", 10]
        load(cluster, *flags, "--only-step", 0)
        argv = command(cluster, *flags, "--only-step", 1, "--duration", 3)
        with subprocess.Popen(argv, stdout=subprocess.PIPE) as client:
            time.sleep(3)
            os.kill(cluster.routers[0].pid, signal.SIGKILL)
            step = json.load(client.stdout)["steps"][0]
    assert step["resends"] > 0
    assert step["answered"] == step["requests"]


def test_a_replayed_run_is_called_out(small):
    flags = ["--workload", "hot-prefix", "--seed", 2, "--rate", 40, "--duration", 4, "--no-fill"]
    warnings = [" ".join(load(small, *flags)["warnings"]) for _ in range(2)]
    assert ["seen these requests before" in text for text in warnings] == [False, True]


def test_an_interrupted_warm_up_gives_the_workers_their_own_speed_back(small):
    def jobs():
        text = small.workers[0].call("/metrics").text
        return float(text.split("\nquillpath_worker_jobs_taken_total ")[1].split()[0])

    before = jobs()
    with subprocess.Popen(command(small, "--workers", 100)) as client:
        eventually(lambda: jobs() > before + 3, "the warm-up to begin")
        client.send_signal(signal.SIGINT)
    assert client.returncode == 1
    # A worker is never faster than its pace, however busy the machine is.
    step = load(small, "--workload", "hot-prefix", "--no-fill", "--duration", 1)["steps"][0]
    assert step["extra_wait"]["p50"] > -0.011


def test_the_folder_of_an_up_that_was_killed_leads_to_no_other_cluster(tmp_path):
    with up(*SMALL) as other:
        # What a killed `up` leaves, once another has taken its ports.
        for name in ["cluster.json", "up.lock"]:
            shutil.copy(other.folder / name, tmp_path)
        flags = ["--no-fill", "--rate", 5, "--duration", 1]
        refused = quillpath("load", "--cluster", tmp_path, *flags)
        assert refused.returncode == 1 and "is not running" in refused.stderr, refused


def test_a_run_that_fails_keeps_the_earlier_report(tmp_path):
    report = tmp_path / "report.html"
    report.write_text("earlier")
    assert quillpath("load", "--cluster", tmp_path, "--report", report).returncode == 1
    assert report.read_text() == "earlier"


def test_the_demo_ends_by_itself_and_shows_a_saving_whatever_variables_are_set():
    demo = quillpath("demo", TENANTS="meant-for-another-cluster.toml")
    assert demo.returncode == 0, demo.stderr
    assert "live page is at http://" in demo.stdout
    assert " 0 wrong" in demo.stdout
    assert "Routing saved" in demo.stdout


def test_an_interrupted_run_reports_the_answers_that_it_has(tmp_path):
    lines = (
        {"timestamp": number, "segments": [[number, 100]], "output_length": length}
        for number, length in enumerate([2, 2, 2, 16_000])
    )
    trace = tmp_path / "trace.jsonl"
    trace.write_text("".join(json.dumps(line) + "\n" for line in lines))
    with up("--workers", 1, "--profile", "light", "--decode-tokens-per-s", 50) as cluster:
        router, argv = cluster.routers[0], command(cluster, "--trace", trace)
        with subprocess.Popen(argv, stdout=subprocess.PIPE, text=True) as client:
            # One more is the first request, which finds a wrong profile.
            answered = 'requests_total{outcome="answered"}'
            eventually(lambda: metric(router, answered) == 4, "the short answers")
            client.send_signal(signal.SIGINT)
            report = json.loads(client.communicate(timeout=30)[0])
    # An answer may have left the router, and not yet have been read.
    cut, (step,) = 4 - report["checked"], report["steps"]
    assert f"an interruption left {cut} open requests out of the figures" in report["warnings"]
    assert any(it.startswith("the run was interrupted") for it in report["warnings"])
    assert not step["failed"] and step["first_token"]["p99"] is not None
    assert 0 < cut < 4 and not report["wrong"] and not report["failures"]
    assert client.returncode == 1


def test_workers_have_their_own_speed_again_after_a_run():
    with up("--workers", 1, "--profile", "light", "--speed", 0.2, "--test-hooks") as cluster:
        router, worker = cluster.routers[0], cluster.workers[0]
        flags = ["--url", router.url, "--worker-admin", worker.admin, "--profile", "light"]
        flags += ["--blocks-per-worker", 20_000, "--speed", 20, "--no-fill"]
        run = quillpath("load", *flags, "--rate", 2, "--duration", 1)
        assert run.returncode == 0, run.stderr
        answer = ask(router, prompt_of(1, 15_000))
        assert answer.is_whole
        assert answer.ended > 4.9, "it has 5 s of compute"
