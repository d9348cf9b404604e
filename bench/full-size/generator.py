"""One `quillpath load`, which is told when to warm up and when to start each step."""

import json
import subprocess
import threading
import time
from pathlib import Path
from typing import Any

from board import Failed
from cluster import binary


class Generator:
    def __init__(self, flags: list[str], log: Path, deadline: float) -> None:
        argv = [binary(), "load", *flags, "--start-times=/dev/stdin"]
        pipe = subprocess.PIPE
        with log.with_suffix(".txt").open("w") as own:
            self.process = subprocess.Popen(argv, stdin=pipe, stdout=own, stderr=pipe, text=True)
        self.said: list[str] = []
        self.deadline, self.lines_given = deadline, 0
        self.reader = threading.Thread(target=self.listen, args=[log], daemon=True)
        self.reader.start()

    def listen(self, log: Path) -> None:
        assert self.process.stderr
        with log.open("w", buffering=1) as file:
            for line in self.process.stderr:
                file.write(f"{time.time():.1f} {line}")
                self.said.append(line.strip())

    def wait_for(self, start: str, times: int = 1) -> str:
        """Gives the last line that begins so, once there are so many."""
        while True:
            has_ended = not self.reader.is_alive()
            if len(lines := [it for it in self.said if it.startswith(start)]) >= times:
                return lines[-1]
            if has_ended or time.monotonic() > self.deadline:
                raise Failed(f"the generator has not said `{start}`, but {self.last_words()}")
            time.sleep(0.05)

    def last_words(self) -> list[str]:
        return [it[:200] for it in self.said[-3:]]

    def tell(self, line: object) -> None:
        print(line, file=self.process.stdin, flush=True)
        self.lines_given += 1

    def warm(self) -> None:
        """Sends the warm-up, or later what the last step left unanswered."""
        self.tell("warm")
        self.wait_for("waiting for", self.lines_given + 1)

    def seen(self, step: int) -> dict[str, Any]:
        return dict(json.loads(self.wait_for(f"step {step}:").partition(":")[2]))

    def finish(self) -> None:
        """It checks its answers, and saves its records."""
        assert self.process.stdin
        self.process.stdin.close()
        self.process.wait(self.deadline - time.monotonic())
