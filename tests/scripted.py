"""A router and a bridge before an engine whose answers a test decides."""

import contextlib
import socket
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from clients import KEYS, bearer
from cluster import binary, eventually, request, up


class Front(BaseHTTPRequestHandler):
    """Stands before a stand-in engine, and passes on the requests that it does not answer."""

    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def do_GET(self):
        self.pass_on(None)

    def pass_on(self, body):
        got = request(self.server.engine + self.path, body)
        self.reply(got.text, got.headers["content-type"], got.status)

    def reply(self, text, content_type="application/json", status=200):
        self.send_response(status)
        self.send_header("content-type", content_type)
        self.send_header("content-length", len(text.encode()))
        self.end_headers()
        self.wfile.write(text.encode())

    def log_message(self, *_):
        pass


@contextlib.contextmanager
def behind_bridge(handler, folder):
    """Gives a router whose model `coder` is served by `handler`, a kind of `Front`."""
    (folder / "secret").write_text("a secret that only this engine knows")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    with contextlib.ExitStack() as stack:

        def spawn(*argv):
            stack.callback(stack.enter_context(subprocess.Popen(argv)).kill)

        cluster = stack.enter_context(up("--workers", 1, "--profile", "light", tenants=KEYS))
        events, replay = (f"ipc://{folder}/{kind}" for kind in ("events", "replay"))
        flags = [f"--http={address}", f"--events={events}", f"--replay={replay}", "--model=coder"]
        flags += ["--profile=light", f"--block-secret-file={folder}/secret"]
        spawn(f"{binary()}-stock", "engine", *flags)
        front = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), handler))
        front.engine = f"http://{address}"
        threading.Thread(target=front.serve_forever, daemon=True).start()
        stack.callback(front.shutdown)
        argv = cluster.workers[0].argv
        joining = ["--routers", "--cluster-secret-file"]
        flags = [f"{flag}={argv[argv.index(flag) + 1]}" for flag in joining]
        flags += [f"--engine-events={events}", f"--engine-replay={replay}", "--name=engine"]
        spawn(binary(), "bridge", f"--engine=http://127.0.0.1:{front.server_port}", *flags)
        router, body = cluster.routers[0], {"model": "coder", "prompt": "a"}
        url = f"{router.url}/v1/completions"
        eventually(lambda: request(url, body, bearer()).status == 200, "the bridge")
        yield router
