"""Routers reach a receiver of spans with the certificates that they are given, or none."""

import subprocess

import pytest
from cluster import eventually
from fleet import promise, promise_soon, status_of
from test_traces import Receiver, traced


def certify(nodes, name):
    """A certificate for this test's host that signs itself, and its key."""
    files = [str(nodes.folder / f"{name}.{it}") for it in ("pem", "key")]
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
    command += f" -subj /CN={name} -addext subjectAltName=IP:{nodes.host}"
    command += " -addext basicConstraints=CA:FALSE"
    subprocess.run([*command.split(), "-out", files[0], "-keyout", files[1]], check=True)
    return files


def test_a_router_needs_no_certificates_for_a_plain_receiver(nodes):
    (none := nodes.folder / "certs").mkdir()
    (none / "all.pem").touch()
    store = {"SSL_CERT_DIR": str(none), "SSL_CERT_FILE": str(none / "all.pem")}
    router = nodes.router(env=Receiver(nodes).environment | store)
    eventually(lambda: not router.is_running or status_of(f"{router.url}/health"), "its start")
    promise(router.is_running, router.log())


@pytest.mark.parametrize("protocol", ["http/protobuf", "grpc"])
@pytest.mark.parametrize("is_mutual", [False, True])
def test_spans_reach_a_receiver_whose_certificate_the_variables_name(nodes, protocol, is_mutual):
    own, client = certify(nodes, "receiver"), certify(nodes, "router")
    receiver = Receiver(nodes, protocol, tls=own, clients=client[0] if is_mutual else None)
    trusted = {
        "OTEL_EXPORTER_OTLP_CERTIFICATE": own[0],
        "SSL_CERT_FILE": certify(nodes, "other")[0],
    }
    if is_mutual:
        trusted["OTEL_EXPORTER_OTLP_CLIENT_CERTIFICATE"] = client[0]
        trusted["OTEL_EXPORTER_OTLP_CLIENT_KEY"] = client[1]
    router, _ = nodes.router(env=receiver.environment | trusted), nodes.worker()
    nodes.ready()
    assert traced(router, [1])[1].status == 200
    promise_soon(lambda: receiver.batches, "a span")
