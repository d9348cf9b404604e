"""Lines of JSON over the bridge's Unix socket. No call blocks, whatever the bridge does."""

import json
import logging
import os
import socket
import struct
import time
from typing import Any

log = logging.getLogger("vllm.quillpath")

RETRY_S = 0.1
MAX_UNSENT_BYTES = 16 << 20


class Link:
    """Only the bridge closes it, and only once it has stopped using the shared memory."""

    def __init__(self, path: str) -> None:
        self.path, self.retry_at = path, 0.0
        self.socket: socket.socket | None = None
        self.unsent, self.unread = bytearray(), b""

    def connect(self, memory: str | None) -> bool:
        """Connects, and passes the file at `memory` with the first byte."""
        if time.monotonic() < self.retry_at:
            return False
        self.retry_at = time.monotonic() + RETRY_S
        link = socket.socket(socket.AF_UNIX)
        try:
            link.setblocking(False)
            link.connect(self.path)
            peer = link.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12)
            if struct.unpack("iII", peer)[1] != os.geteuid():
                raise PermissionError("another user listens there")
            with open(memory or os.devnull, "r+b") as file:
                socket.send_fds(link, [b"\n"], [file.fileno()])
        except OSError as error:
            if isinstance(error, PermissionError):
                log.warning("Cannot use the bridge at %s: %s", self.path, error)
                self.retry_at += 60
            link.close()
            return False
        log.info("Connected to the bridge at %s", self.path)
        self.socket, self.unsent, self.unread = link, bytearray(), b""
        return True

    def has_room(self) -> bool:
        return self.socket is not None and len(self.unsent) < MAX_UNSENT_BYTES

    def send(self, kind: str, **fields: Any) -> None:
        if self.socket:
            self.unsent += json.dumps({kind: fields}, separators=(",", ":")).encode() + b"\n"
            self.flush()

    def flush(self) -> bool:
        """Returns whether anything went. A broken link shows in `receive`."""
        try:
            sent = self.socket.send(self.unsent) if self.socket and self.unsent else 0
        except OSError:
            return False
        del self.unsent[:sent]
        return sent > 0

    def receive(self) -> list[dict[str, Any]] | None:
        """The messages that have come, or None if the link has just closed."""
        if not self.socket:
            return []
        try:
            data = self.socket.recv(1 << 18)
        except BlockingIOError:
            return []
        except OSError:
            data = b""
        if not data:
            self.socket.close()
            self.socket = None
            return None
        *lines, self.unread = (self.unread + data).split(b"\n")
        return [json.loads(line) for line in lines]
