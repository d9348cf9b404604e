"""The five promises, while real nodes fail under load. The harness is bench/faults."""

import json
import os
import subprocess
import sys

from cluster import ROOT, binary


def harness(*arguments):
    argv = [sys.executable, ROOT / "bench/faults/run", *arguments]
    environment = os.environ | {"QUILLPATH_BIN": binary()}
    run = subprocess.run(argv, env=environment, capture_output=True, text=True, timeout=900)
    # The last line of a failure's output says where its record is kept.
    assert run.returncode == 0, run.stdout + run.stderr
    return json.loads(run.stdout.splitlines()[-1])


def test_every_promise_holds_through_every_kind_of_fault():
    figures = harness("--quick")
    # A run that never resumed a stream, used a tier or saw credit lapse would prove nothing of it.
    proofs = ["resumed_streams", "tokens_peer", "tokens_store", "stale_after_silence_s"]
    for figure in [*proofs, "answered_as_chat", "stopped_answers", "credit_due_on_return"]:
        assert figures[figure] > 0, figure


def test_the_promises_hold_when_links_between_nodes_are_encrypted():
    figures = harness("--quick", "--tls", "--only", "cut-worker-both,restart-store,restart-router")
    assert figures["stale_after_silence_s"] > 0 and figures["tokens_peer"] > 0


def test_the_promises_for_engines_hold_through_bridges():
    faults = "kill-engine,lose-events-engine,pause-worker"
    figures = harness("--quick", "--bridged", "--only", faults)
    assert figures["stale_after_silence_s"] > 0 and figures["answered_as_chat"] > 0


def test_a_cluster_that_the_harness_did_not_start_can_be_watched(cluster):
    files = ["--cluster", cluster.folder / "cluster.json"]
    files += ["--tenants", cluster.folder / "tenants.toml"]
    figures = harness("watch", *files, "--seconds", "4", "--rate", "5", "--clients", "1")
    assert figures["credit_given"] > 0 and figures["stranger_samples"] > 0
