"""Nodes follow certificates that are renewed on disk."""

import socket
import ssl
import subprocess
import time
from urllib.parse import urlsplit

import pytest
from cluster import eventually
from fleet import ask, metric

AUTHORITY = """[ca]
default_ca=own
[own]
database=issued
new_certs_dir=.
rand_serial=yes
default_md=sha256
policy=any
copy_extensions=copy
unique_subject=no
[any]
commonName=supplied
"""


def issue(folder, days=9, first_day=-99):
    """Makes an authority, and a key and a certificate of its that ends in so many days."""
    new = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
    dates = (time.gmtime(time.time() + it * 86400) for it in (first_day, days))
    start, end = (time.strftime("%y%m%d%H%M%SZ", it) for it in dates)
    (folder / "issued").touch()
    (folder / "ca.cnf").write_text(AUTHORITY)
    for command in [
        f"req -x509 {new} -keyout ca.key -out ca -subj /CN=ca",
        f"req {new} -keyout key -out csr -subj /CN=node -addext subjectAltName=DNS:quillpath",
        "ca -batch -notext -config ca.cnf -cert ca -keyfile ca.key -in csr -out cert"
        f" -startdate {start} -enddate {end}",
    ]:
        subprocess.run(["openssl", *command.split()], cwd=folder, check=True, capture_output=True)


def handshake(router, authority):
    context, url = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), urlsplit(router.url)
    context.load_verify_locations(authority)
    with socket.create_connection((url.hostname, url.port), 30) as plain:
        context.wrap_socket(plain, server_hostname="quillpath").close()


def test_a_worker_with_renewed_files_joins_a_router_that_started_before(nodes):
    issue(nodes.folder)
    (secret := nodes.folder / "links.secret").write_text("the secret of this one cluster")
    flags = [f"--cluster-tls-{it}={nodes.folder / it}" for it in ("cert", "key", "ca")]
    flags += ["--cluster-secret-file", secret]
    router = nodes.router(*flags).answers("/live")
    issue(nodes.folder)
    nodes.worker(*flags)
    eventually(lambda: ask(router, [1], max_tokens=1).status == 200, "an answer")


def test_metrics_give_the_dates_of_the_certificate_in_use(nodes):
    def days_until(node, end):
        return round((metric(node, f"certificate_{end}_timestamp") - time.time()) / 86400)

    issue(nodes.folder, days=2)
    (secret := nodes.folder / "links.secret").write_text("the secret of this one cluster")
    links = [f"--cluster-tls-{it}={nodes.folder / it}" for it in ("cert", "key", "ca")]
    router = nodes.router(*(f"--tls-{it}={nodes.folder / it}" for it in ("cert", "key")))
    for node in (router, nodes.worker(*links, "--cluster-secret-file", secret)):
        node.answers("/live")
        eventually(lambda it=node: days_until(it, "expiry") == 2, "the expiry")
        assert days_until(node, "start") == -99
    issue(nodes.folder, days=90)
    eventually(lambda: {days_until(it, "expiry") for it in nodes.nodes} == {90}, "the renewal")


def test_clients_get_the_last_sound_certificate_and_an_expired_one_is_reported(nodes):
    def is_reported():
        return "expired certificate" in str(router.call("/status").json()["health"]["problems"])

    issue(nodes.folder, days=-1)
    router = nodes.router(*(f"--tls-{it}={nodes.folder / it}" for it in ("cert", "key")))
    router.answers("/live")
    eventually(is_reported, "the expiry to show")
    issue(nodes.folder)
    eventually(lambda: not is_reported(), "the renewal")
    handshake(router, nodes.folder / "ca")
    warnings = router.log().count("keeping the last certificate")
    (nodes.folder / "cert").write_text("")
    eventually(lambda: router.log().count("keeping the last certificate") > warnings, "a warning")
    handshake(router, nodes.folder / "ca")


@pytest.mark.parametrize("dates", [{"days": -1}, {"first_day": 1}], ids=["expired", "early"])
def test_a_certificate_outside_its_dates_does_not_replace_one_that_works(nodes, dates):
    (staged := nodes.folder / "staged").mkdir()
    issue(nodes.folder), issue(staged, **dates)
    (live := nodes.folder / "live").symlink_to(nodes.folder)
    router = nodes.router(*(f"--tls-{it}={live / it}" for it in ("cert", "key"))).answers("/live")
    (link := nodes.folder / "link").symlink_to(staged)
    link.replace(live)
    eventually(lambda: "has expired, or is not valid yet" in router.log(), "the refusal")
    handshake(router, nodes.folder / "ca")


@pytest.mark.parametrize("kind", ["tls", "cluster-tls"])
def test_a_key_may_come_from_a_pipe(nodes, kind):
    issue(folder := nodes.folder)
    (secret := folder / "links.secret").write_text("the secret of this one cluster")
    flags = [f"--{kind}-cert={folder}/cert", f"--cluster-secret-file={secret}"]
    if kind == "cluster-tls":
        flags.append(f"--cluster-tls-ca={folder}/ca")
    router = nodes.router(*flags, key := f"--{kind}-key={folder}/key").answers("/live")
    router.argv.remove(key)
    router.argv[:0] = ["bash", "-c", f'exec "$0" "$@" --{kind}-key <(cat "{folder}/key")']
    router.restart()
    router.answers("/live")
    assert router.is_running
