"""A command that is given a cluster's folder reaches that cluster, and all of its data."""

import shutil
import subprocess
from types import SimpleNamespace

import pytest
from clients import KEYS, complete, prompt_of, quillpath, sources
from cluster import binary, eventually, up
from fleet import metric
from test_store_damage import on_disk

SMALL = ["--workers", 1, "--store-blocks", 10_000, "--profile", "light"]


def test_the_folder_of_an_up_that_was_killed_does_not_lead_to_another_cluster(tmp_path):
    with up(*SMALL, tenants=KEYS) as other:
        # What a killed `up` leaves, once another has taken its ports.
        for name in ["cluster.json", "up.lock"]:
            shutil.copy(other.folder / name, tmp_path)
        prompt = prompt_of(1, 1024)
        complete(other.routers[0], prompt)
        for command in [["purge", "acme"], ["status"]]:
            refused = quillpath(*command, "--dir", tmp_path)
            assert refused.returncode == 1 and "is not running" in refused.stderr, refused
        assert sources(complete(other.routers[0], prompt))["computed"] == 0


def test_up_refuses_a_folder_whose_data_it_would_leave_behind(tmp_path):
    with up(*SMALL, tenants=KEYS) as cluster:
        shutil.copytree(cluster.folder / "stores", tmp_path / "stores")
    flags = ["--dir", tmp_path, "--port", 0, "--ready-timeout", 5, "--advertise", "127.0.0.1"]
    refused = quillpath("up", *SMALL, *flags, "--worker-arg=--no-such-flag")
    assert refused.returncode == 1 and "stores/store-0" in refused.stderr, refused


def test_a_purge_reaches_the_store_that_a_smaller_up_would_leave_out(tmp_path):
    prompts = [prompt_of(seed, 2048) for seed in range(24)]

    def in_second_store(cluster):
        return on_disk(SimpleNamespace(data=cluster.folder / "stores/store-1"), "acme", prompts)

    with up(*SMALL, "--stores", 2, tenants=KEYS) as cluster:
        for prompt in prompts:
            complete(cluster.routers[0], prompt)
        eventually(lambda: in_second_store(cluster), "blocks in the second store")
        cluster.launcher.terminate()
        cluster.launcher.wait()
        of_the_run = shutil.ignore_patterns("cluster.json", "up.lock")
        shutil.copytree(cluster.folder, tmp_path / "copy", ignore=of_the_run)
    archive = shutil.make_archive(tmp_path / "copy", "tar", tmp_path / "copy")
    with up(*SMALL, "--stores", 1, tenants=KEYS, unpack=archive) as cluster:
        # The store that was asked for has the whole size, or it would evict what it holds.
        assert metric(cluster.stores[0], "store_capacity_blocks") == 10_000
        # These folders are copies, so a purge would wait for their originals.
        for store in cluster.stores:
            assert quillpath("node", "forget", store.name, "--dir", cluster.folder).returncode == 0
        purged = quillpath("purge", "acme", "--dir", cluster.folder)
        assert purged.returncode == 0 and not in_second_store(cluster), purged


def test_up_does_not_replace_a_link_to_a_secret_that_is_away(tmp_path):
    (tmp_path / "cluster.secret").symlink_to(tmp_path / "volume/secret")
    refused = quillpath("up", *SMALL, "--dir", tmp_path, "--port", 0, "--worker-arg=--no-such-flag")
    assert refused.returncode == 1 and (tmp_path / "cluster.secret").is_symlink()


@pytest.mark.parametrize("size", [["--store-blocks", 100_000], ["--store-bytes", "9MB"]])
def test_a_size_in_a_variable_does_not_reach_a_store_that_was_not_asked_for(
    tmp_path, monkeypatch, size
):
    (tmp_path / "old/stores/store-1").mkdir(parents=True)
    (tmp_path / "old/stores/store-1/next-segment").write_text("1")
    archive = shutil.make_archive(tmp_path / "old", "tar", tmp_path / "old")
    monkeypatch.setenv("QUILLPATH" + size[0][1:].replace("-", "_").upper(), str(size[1]))
    with up("--workers", 1, "--stores", 1, "--profile", "light", unpack=archive) as cluster:
        flags = [{word.split("=")[0] for word in store.argv} for store in cluster.stores]
        assert [size[0] in it for it in flags] == [True, False]
        # The second is empty, so it has its default: half of the size.
        asked, extra = (metric(store, "store_capacity_blocks") for store in cluster.stores)
        assert extra == (asked + 1) // 2


def test_up_measures_the_disk_that_a_stores_link_leads_to(tmp_path):
    if subprocess.run(["unshare", "-rm", "true"]).returncode:
        pytest.skip("needs a mount namespace")
    (tmp_path / "large").mkdir()
    # The third argument is the cluster's folder.
    script = (
        'mkdir "$3/stores" && mount -t tmpfs -o size=8m none "$3/stores" && '
        f'ln -s {tmp_path}/large "$3/stores/store-0" && exec {binary()} "$@"'
    )
    program = tmp_path / "quillpath"
    program.write_text(f"#!/bin/sh\nexec unshare -rm sh -c '{script}' sh \"$@\"\n")
    program.chmod(0o755)
    flags = ["--workers", 1, "--stores", 1, "--store-blocks", 200_000, "--profile", "light"]
    with up(*flags, program=str(program)) as cluster:
        assert metric(cluster.stores[0], "store_capacity_blocks") == 200_000
