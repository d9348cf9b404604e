"""The run at full size, rehearsed on a few hosts of this machine."""

import json
import subprocess

import pytest
from cluster import ROOT


def rehearse(tmp_path, *flags):
    argv = [ROOT / "bench/run", "full-size", "--quick", f"--out={tmp_path}", "--limit-s=240"]
    return subprocess.run([*argv, *flags], capture_output=True, text=True, timeout=300)


@pytest.mark.long
def test_one_command_on_each_host_plays_every_step_and_checks_every_answer(tmp_path):
    result = rehearse(tmp_path, "--steps=30/12/freeze+router+store,30/6,30/6/last=2")
    assert result.returncode == 0, result.stderr
    summary = json.loads(result.stdout.splitlines()[-1])
    assert (summary["fast_tiers"], summary["wrong"]) == ("full", 0)
    assert summary["checked"] > sum(it["answered"] for it in summary["steps"]) > 400
    report = json.loads((tmp_path / "10.9.0.1/report.json").read_text())
    assert len(report["cast"]["left_out"]) == 1
    faulty, sound = report["steps"]
    assert faulty["resends"] > 0 and "recovery_s" in faulty
    # The router that was killed is back, so its own generator has no need of the other.
    assert sound["resends"] == 0
    assert all(sound["costs"]["hosts"][it]["router"] > 0 for it in report["cast"]["routers"])
    delays = sound["costs"]["delays"]
    assert delays["tokens"]["tokens"] == 200 * sound["answered"]
    assert delays["tokens_by"]["router"].keys() == {*report["cast"]["routers"]}
    assert delays["tokens_by"]["worker"].keys() == {*report["cast"]["workers"]}


def test_an_error_on_one_host_ends_the_run_on_all(tmp_path):
    result = rehearse(tmp_path, "--up=--worker-arg=--no-such-flag")
    assert result.returncode == 1
    assert result.stderr.count("--no-such-flag") >= 5, result.stderr
