"""Known bugs in the export of spans."""

import ssl
import subprocess

from cluster import eventually
from fleet import known_bug, promise, promise_soon, status_of
from test_traces import Receiver, traced


def certify(nodes, name):
    """A certificate for this test's host that signs itself, and its key."""
    files = [str(nodes.folder / f"{name}.{it}") for it in ("pem", "key")]
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
    command += f" -subj /CN={name} -addext subjectAltName=IP:{nodes.host}"
    command += " -addext basicConstraints=CA:FALSE"
    subprocess.run([*command.split(), "-out", files[0], "-keyout", files[1]], check=True)
    return files


@known_bug("tracing_stops_router_in_image")
def test_a_router_needs_no_certificates_for_a_plain_receiver(nodes):
    (none := nodes.folder / "certs").mkdir()
    (none / "all.pem").touch()
    store = {"SSL_CERT_DIR": str(none), "SSL_CERT_FILE": str(none / "all.pem")}
    router = nodes.router(env=Receiver(nodes).environment | store)
    eventually(lambda: not router.is_running or status_of(f"{router.url}/health"), "its start")
    promise(router.is_running, router.log())


@known_bug("otlp_certificate_is_ignored")
def test_spans_reach_a_receiver_whose_certificate_the_standard_variable_names(nodes):
    tls, own = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), certify(nodes, "receiver")
    tls.load_cert_chain(*own)
    receiver = Receiver(nodes, tls=tls)
    trusted = {
        "OTEL_EXPORTER_OTLP_CERTIFICATE": own[0],
        "SSL_CERT_FILE": certify(nodes, "other")[0],
    }
    router, _ = nodes.router(env=receiver.environment | trusted), nodes.worker()
    nodes.ready()
    assert traced(router, [1])[1].status == 200
    promise_soon(lambda: receiver.batches, "a span")
