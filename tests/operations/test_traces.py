"""Routers export OpenTelemetry spans to a receiver."""

import json
import random
import socket
import ssl
import threading
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import grpc
import pytest
from cluster import eventually
from fleet import ask, credit
from opentelemetry.proto.collector.trace.v1 import trace_service_pb2 as messages
from opentelemetry.proto.collector.trace.v1 import trace_service_pb2_grpc as service

CALLER = "00f067aa0ba902b7"


class Receiver(service.TraceServiceServicer):
    def __init__(self, nodes, protocol="http/protobuf", status=200, tls=None, clients=None):
        """`tls` has the files of its certificate and key, and `clients` of their authority."""
        self.batches, address, export = [], nodes.address(), self.Export
        self.environment = {
            "OTEL_EXPORTER_OTLP_ENDPOINT": f"{'https' if tls else 'http'}://{address}",
            "OTEL_EXPORTER_OTLP_PROTOCOL": protocol,
            "OTEL_BSP_SCHEDULE_DELAY": "50",
            "NO_PROXY": nodes.host,
        }
        if protocol == "grpc":
            server = grpc.server(ThreadPoolExecutor(1))
            service.add_TraceServiceServicer_to_server(self, server)
            if tls:
                chain, key, roots = (it and Path(it).read_bytes() for it in [*tls, clients])
                credentials = grpc.ssl_server_credentials([(key, chain)], roots, bool(roots))
                server.add_secure_port(address, credentials)
            else:
                server.add_insecure_port(address)
            server.start()
            nodes.callback(lambda: server.stop(0).wait())
            return

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self):
                body = self.rfile.read(int(self.headers["content-length"]))
                export(messages.ExportTraceServiceRequest.FromString(body), None)
                self.send_response(status), self.end_headers()

        server = ThreadingHTTPServer((nodes.host, int(address.split(":")[1])), Handler)
        if tls:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(*tls)
            if clients:
                context.verify_mode = ssl.CERT_REQUIRED
                context.load_verify_locations(clients)
            server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=[0.02], daemon=True).start()
        nodes.callback(server.server_close), nodes.callback(server.shutdown)

    def Export(self, batch, _):
        self.batches.append(batch)
        return messages.ExportTraceServiceResponse()

    def spans(self, trace):
        """By their names, once the request's own has come."""

        def whole():
            scopes = [it for batch in self.batches for it in batch.resource_spans[0].scope_spans]
            spans = [it for scope in scopes for it in scope.spans if it.trace_id.hex() == trace]
            named = {it.name.split()[0]: it for it in spans}
            return "POST" in named and named

        return eventually(whole, "the spans")


def traced(router, prompt, flags="01", **body):
    trace = f"{random.getrandbits(128):032x}"
    headers = {"traceparent": f"00-{trace}-{CALLER}-{flags}"}
    return trace, ask(router, prompt, "acme", headers=headers, **body)


def attributes(of):
    return {it.key: getattr(it.value, it.value.WhichOneof("value")) for it in of.attributes}


def logged(nodes, router):
    lines = (nodes.folder / f"{router.name}.requests").read_text().splitlines()
    return json.loads(lines[-1])["trace_id"]


@pytest.mark.parametrize("protocol", ["http/protobuf", "grpc"])
def test_a_requests_stages_are_spans_under_its_callers(nodes, protocol):
    receiver = Receiver(nodes, protocol)
    router = nodes.router(env=receiver.environment | {"OTEL_SERVICE_NAME": "front"})
    worker, store = nodes.worker(), nodes.store()
    nodes.ready()
    prompt = "confidential " * 3000
    cold, _ = traced(router, prompt)
    assert "fetch" not in receiver.spans(cold) and logged(nodes, router) == cold
    worker.call("/test/spill", {})
    name = attributes(receiver.spans(cold)["POST"])["quillpath.tenant"]
    eventually(lambda: store.name in credit(router, prompt, name), "the store's credit")
    trace, answer = traced(router, prompt, stream=True)
    spans = receiver.spans(trace)
    request = spans.pop("POST")
    assert answer.status == 200 and request.parent_span_id.hex() == CALLER
    assert {it.parent_span_id for it in spans.values()} == {request.span_id}
    stages = [spans[it] for it in ("prepare", "wait", "choose", "first_token", "answer")]
    times = [
        it for stage in stages for it in (stage.start_time_unix_nano, stage.end_time_unix_nano)
    ]
    times = [request.start_time_unix_nano, *times, request.end_time_unix_nano]
    assert times == sorted(times)
    assert times[7] < spans["fetch"].end_time_unix_nano <= times[8]
    assert attributes(spans["choose"])["quillpath.worker"] == worker.name
    assert attributes(request)["gen_ai.usage.output_tokens"] == 16
    assert attributes(receiver.batches[0].resource_spans[0].resource)["service.name"] == "front"
    assert not any(it in str(receiver.batches) for it in ("confidential", "sk-acme"))


def test_an_engine_gets_the_requests_span_and_the_callers_sampling_holds(nodes):
    receiver, engine = Receiver(nodes), nodes.engine()
    router = nodes.router(env=receiver.environment | {"OTEL_BSP_SCHEDULE_DELAY": "600000"})
    bridge = nodes.bridge(engine)
    nodes.ready()
    unsampled, _ = traced(router, [1], "00")
    assert ask(router, [1], "acme").status == 200
    fresh = logged(nodes, router)
    trace, _ = traced(router, [1])
    passed = engine.last_headers["traceparent"]
    bridge.stop()
    refused, _ = traced(router, [1])
    router.stop()
    assert passed == f"00-{trace}-{receiver.spans(trace)['POST'].span_id.hex()}-01"
    assert not receiver.spans(fresh)["POST"].parent_span_id
    assert "error.type" in attributes(receiver.spans(refused)["POST"])
    assert all(bytes.fromhex(unsampled) not in it.SerializeToString() for it in receiver.batches)


@pytest.mark.parametrize("protocol", ["http/protobuf", "grpc"])
def test_a_receiver_that_hangs_holds_up_no_request_and_no_stop(nodes, protocol):
    with socket.create_server((nodes.host, 0)) as silent:
        environment = {
            "OTEL_EXPORTER_OTLP_ENDPOINT": "http://{}:{}".format(*silent.getsockname()),
            "OTEL_EXPORTER_OTLP_PROTOCOL": protocol,
            "OTEL_EXPORTER_OTLP_TIMEOUT": "600000",
            "OTEL_BSP_MAX_QUEUE_SIZE": "8",
            "NO_PROXY": nodes.host,
        }
        router = nodes.router(env=environment)
        nodes.worker(), nodes.ready()
        assert {traced(router, [1])[1].status for _ in range(50)} == {200}
        router.stop()
        assert "panicked" not in router.log()


def test_without_an_exporter_the_log_has_the_callers_trace(nodes):
    router = nodes.router()
    nodes.worker(), nodes.ready()
    assert traced(router, [1])[0] == logged(nodes, router)


def test_a_receiver_that_refuses_every_batch_is_logged_once(nodes):
    environment = {"OTEL_BSP_MAX_EXPORT_BATCH_SIZE": "1"}
    receiver = Receiver(nodes, status=401)
    router = nodes.router(env=receiver.environment | environment)
    nodes.worker(), nodes.ready()
    assert {traced(router, [1])[1].status for _ in range(5)} == {200}
    eventually(lambda: len(receiver.batches) >= 30, "the batches")
    router.stop()
    assert sum("ExportError" in it for it in router.log().splitlines()) == 1
