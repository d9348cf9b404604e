"""A command that is given a cluster's folder reaches that cluster, and all of its data."""

import shutil
from types import SimpleNamespace

from clients import KEYS, complete, prompt_of, quillpath, sources
from cluster import eventually, up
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
        purged = quillpath("purge", "acme", "--dir", cluster.folder)
        assert purged.returncode == 0 and not in_second_store(cluster), purged


def test_up_does_not_replace_a_link_to_a_secret_that_is_away(tmp_path):
    (tmp_path / "cluster.secret").symlink_to(tmp_path / "volume/secret")
    refused = quillpath("up", *SMALL, "--dir", tmp_path, "--port", 0, "--worker-arg=--no-such-flag")
    assert refused.returncode == 1 and (tmp_path / "cluster.secret").is_symlink()
