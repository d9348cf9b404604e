"""As much of an OpenID Connect provider as a router asks, which signs whatever it is told to."""

import base64
import json
import ssl
import subprocess
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any


def encoded(value: bytes | dict[str, Any]) -> str:
    data = value if isinstance(value, bytes) else json.dumps(value).encode()
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


def openssl(*words: object, data: bytes = b"") -> bytes:
    argv = ["openssl", *map(str, words)]
    return subprocess.run(argv, input=data, capture_output=True, check=True).stdout


class Pages(BaseHTTPRequestHandler):
    server: "Signer"

    def do_GET(self) -> None:
        signer = self.server
        signer.fetches += self.path == "/keys"
        signer.awake.wait()
        settings = {"issuer": signer.issuer, "jwks_uri": f"{signer.issuer}/keys"}
        page = {"keys": signer.published} if self.path == "/keys" else settings
        self.send_response(503 if signer.is_down else 200)
        self.send_header("content-length", str(len(body := json.dumps(page).encode())))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_: Any) -> None:
        pass


class Signer(ThreadingHTTPServer):
    def __init__(self, folder: Path, tls: ssl.SSLContext | None = None) -> None:
        super().__init__(("127.0.0.1", 0), Pages)
        if tls:
            self.socket = tls.wrap_socket(self.socket, server_side=True)
        self.folder, self.issuer = folder, f"http{'s' * bool(tls)}://127.0.0.1:{self.server_port}"
        self.is_down, self.fetches, self.awake = False, 0, threading.Event()
        self.published = [self.key("first")]
        self.awake.set()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def server_close(self) -> None:
        self.awake.set()
        self.shutdown()
        super().server_close()

    def key(self, name: str) -> dict[str, str]:
        """Makes a key, and gives its public half."""
        path = self.folder / f"{name}.pem"
        openssl("genrsa", "-out", path, 2048)
        modulus = openssl("rsa", "-in", path, "-noout", "-modulus").decode().partition("=")[2]
        return {"kty": "RSA", "kid": name, "e": "AQAB", "n": encoded(bytes.fromhex(modulus))}

    def token(self, sub: str = "ann", key: str = "first", kid: str = "", **claims: Any) -> str:
        """A claim of `None` is left out."""
        usual = {"iss": self.issuer, "aud": "quillpath", "sub": sub, "exp": int(time.time()) + 3600}
        claims = {name: it for name, it in (usual | claims).items() if it is not None}
        text = f"{encoded({'alg': 'RS256', 'kid': kid or key})}.{encoded(claims)}"
        signing = ["dgst", "-sha256", "-sign", self.folder / f"{key}.pem"]
        return f"{text}.{encoded(openssl(*signing, data=text.encode()))}"

    def rule(self, more: str = "") -> str:
        """The item of a tenant's `keys` that admits its tokens."""
        return f'{{ issuer = "{self.issuer}", audience = "quillpath"{more} }}'
