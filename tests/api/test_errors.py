"""Mistakes get an error that names their cause."""

import pytest
from clients import KEYS, bearer, complete, quillpath
from cluster import eventually, request, up


@pytest.mark.parametrize(
    ("body", "headers", "status", "cause"),
    [
        (b'{"prompt": [1, 2', bearer(), 400, "not valid JSON"),
        ({"model": "gpt", "prompt": "a"}, bearer(), 404, "`gpt` does not exist"),
        ({"prompt": "a"}, {"authorization": "Bearer wrong"}, 401, "belongs to no tenant"),
        ({"prompt": "a"}, {}, 401, "no API key"),
        ({"prompt": [1] * 262_145}, bearer(), 400, "262144 tokens"),
        ({"prompt": "a" * 2**24}, bearer(), 413, "16 MiB"),
        ({"prompt": ""}, bearer(), 400, "empty"),
        ({"prompt": "a", "n": 2}, bearer(), 400, "`n`"),
    ],
    ids=["json", "model", "wrong key", "no key", "tokens", "bytes", "empty", "n"],
)
def test_a_bad_request_is_told_its_cause(router, body, headers, status, cause):
    response = request(f"{router.url}/v1/completions", body, headers)
    assert response.status == status
    assert cause in response.json()["error"]["message"]


def failure(*argv, **variables):
    run = quillpath(*argv, **variables)
    assert run.returncode != 0
    return run.stderr


@pytest.mark.parametrize("flag", ["--wrokers=2", "--workers=many", "--profile=huge", "--model="])
def test_a_bad_flag_is_named(tmp_path, flag):
    assert flag.split("=")[0] in failure("up", "--dir", tmp_path, flag)


def test_a_bad_variable_is_named(tmp_path):
    assert "QUILLPATH_WORKERS" in failure("up", "--dir", tmp_path, WORKERS="many")


@pytest.mark.parametrize("address", ["127.0.0.1", "http://127.0.0.1:8002"])
def test_a_store_refuses_a_router_address_that_could_never_be_dialled(tmp_path, address):
    assert "HOST:PORT" in failure("store", "--name", "s", "--data", tmp_path, "--routers", address)


def test_a_bad_tenants_file_is_named_with_its_line_and_without_its_keys(tmp_path):
    tenants = tmp_path / "tenants.toml"
    command = ["up", "--dir", tmp_path / "cluster", "--port", 0, "--store-blocks", 10_000]
    assert str(tenants) in failure(*command, "--tenants", tenants)
    tenants.write_text('[tenants.acme]\nkeys = "sk-secret"\n')
    message = failure(*command, "--tenants", tenants)
    assert f"{tenants}: line 2" in message
    assert "sk-secret" not in message


def test_tenants_change_without_a_restart_and_a_bad_file_grants_nothing():
    with up("--workers", 1, "--stores", 0, "--profile", "light", tenants=KEYS) as cluster:
        tenants, log = cluster.folder / "tenants.toml", cluster.folder / "logs/router-0.log"

        def status(key):
            headers = {"authorization": f"Bearer {key}"}
            return complete(cluster.routers[0], "a", headers=headers).status

        tenants.write_text('[tenants.initech]\nkeys = "sk-initech-1"\n' + tenants.read_text())
        eventually(lambda: "line 2" in log.read_text(), "the complaint")
        assert (status(KEYS["acme"]), status("sk-initech-1")) == (200, 401)
        tenants.write_text('[tenants.initech]\nkeys = ["sk-initech-1"]\n')
        eventually(lambda: status("sk-initech-1") == 200, "the reload")
        assert status(KEYS["acme"]) == 401
        assert "reloaded the tenants file" in log.read_text()
        assert not any(key in log.read_text() for key in [*KEYS.values(), "sk-initech-1"])
