"""A scripted vLLM with one scheduler, whose gauges move only as a step ends."""

import queue
import threading
import time
from types import SimpleNamespace

from engine import Engine, is_readable


class Stepping(Engine):
    seats, pace, token_time, step_tokens = 8, 20_000, 0.02, 2048

    def start(self):
        super().start()
        self.line, self.batch, self.inbox, self.counts = [], [], queue.Queue(), (0, 0)
        self.clients = 0
        threading.Thread(target=self.schedule, daemon=True).start()
        return self

    def schedule(self):
        rank = self.ranks[0]
        while self.is_running:
            rank.awake.wait()
            while not self.inbox.empty():
                self.line += self.inbox.get()
            self.line = [it for it in self.line if not it.job.is_gone]
            self.batch = [it for it in self.batch if not it.job.is_gone]
            # If seats are taken away, as by a lack of memory, the newest requests are put back.
            seats = self.seats
            self.batch, self.line = self.batch[:seats], self.batch[seats:] + self.line
            budget = self.step_tokens
            for it in self.batch:
                budget -= (part := min(budget, it.left))
                it.left -= part
            while self.line and len(self.batch) < self.seats and budget:
                self.batch.append(it := self.line.pop(0))
                budget -= (part := min(budget, it.left))
                it.left -= part
            if self.batch:
                time.sleep(self.token_time + (self.step_tokens - budget) / self.pace)
            else:
                time.sleep(0.003)
            for it in (it for it in self.batch if not it.left):
                it.made += 1
                rank.generated += 1
                it.job.out.put((it.index, it.made))
            self.batch = [it for it in self.batch if it.made < it.job.count]
            self.counts = len(self.batch), len(self.line)

    def metrics(self):
        self.ranks[0].running, self.ranks[0].waiting = (set(range(it)) for it in self.counts)
        return super().metrics()

    def on_request(self, handler, body):
        rank, tokens, salt = self.ranks[0], self.tokens(body), body.get("cache_salt")
        hashes, n = rank.hashes(tokens, salt), body.get("n", 1)
        held = next((at for at, it in enumerate(hashes) if it not in rank.cache), len(hashes))
        cached = min(held, (len(tokens) - 1) // self.block) * self.block
        count = body.get("max_tokens") or body.get("max_completion_tokens") or 4
        job = SimpleNamespace(out=queue.Queue(), count=count, is_gone=False)
        self.clients += handler.is_clients
        lefts = [len(tokens) - cached] + [1] * (n - 1)
        self.inbox.put(
            [SimpleNamespace(job=job, index=at, made=0, left=it) for at, it in enumerate(lefts)]
        )
        is_streamed, due = body.get("stream"), n * count
        try:
            if is_streamed:
                handler.open_stream()
            while due:
                if is_readable(handler.connection) or not self.is_running:
                    raise ConnectionResetError
                try:
                    index, made = job.out.get(timeout=0.05)
                except queue.Empty:
                    continue
                if due == n * count:
                    rank.cache.update(dict.fromkeys(hashes))
                    if held < len(hashes):
                        rank.publish(rank.stored(tokens, salt, held))
                    for at in range(n if is_streamed and "chat" in handler.path else 0):
                        delta = {"role": "assistant", "content": ""}
                        handler.data({"choices": [{"index": at, "delta": delta}]})
                due -= 1
                # A parser of tool calls says nothing until the call is whole.
                if is_streamed and (made == count or "tools" not in body):
                    handler.say(f"w{made - 1} ", "length" if made == count else None, index)
        finally:
            job.is_gone = True
        usage = {"prompt_tokens": len(tokens), "completion_tokens": n * count}
        usage["prompt_tokens_details"] = {"cached_tokens": cached}
        if is_streamed:
            return handler.close_stream(usage)
        text = "".join(self.words(count))
        said = {"message": {"content": text}} if "chat" in handler.path else {"text": text}
        choices = [{"index": at, **said, "finish_reason": "length"} for at in range(n)]
        return handler.reply({"choices": choices, "usage": usage})

    on_probe = on_request
