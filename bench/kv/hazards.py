"""Harms stores, peers and bridges while clients keep blocks moving, and checks every answer.

An answer is compared with the one that the engine gives without a bridge, where no block is moved.
"""

import argparse
import json
import random
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import engines
from cluster import binary, eventually
from engines import Answer, ask, await_saves, drift, holders, metric, reference, token_ids
from live.fleet import Fleet, Program

# The documents exceed the engines' memory. Routers credit a store with whole chunks of 1,024 tokens
# only, so at this length they choose a peer wherever there is one.
ENGINE_TOKENS, DOCUMENTS, DOCUMENT_TOKENS, QUESTIONS = 4608, 10, 1920, 4
CLIENTS, PROMISED_WAIT_S, VICTIM = 3, 10, "engine-0"
# The engines compute in 32 bits. In 16, batching alone moves a log-probability by up to 0.5.
MOST_DRIFT = 0.01


@dataclass
class Question:
    prompt: list[int]
    reference: Answer


class Trial:
    def __init__(self, fleet: Fleet) -> None:
        self.fleet, self.failures = fleet, list[str]()
        self.questions = [it for _ in range(DOCUMENTS) for it in self.stored_document()]
        self.drifts, self.sources, self.endings = list[float](), Counter[str](), Counter[str]()
        self.longest_wait_s, self.is_victim_harmed = 0.0, False

    def stored_document(self, tenant: str = "acme") -> list[Question]:
        # A model goes on with a refrain, so the last block matters much to its answer.
        refrain = token_ids(8)
        document = token_ids(DOCUMENT_TOKENS - 128) + 16 * refrain
        prompts = [document + refrain[: 1 + n] for n in range(QUESTIONS)]
        questions = [Question(it, reference(self.fleet, 1, it)) for it in prompts]
        before = self.contents()

        def is_stored() -> bool:
            """A busy bridge may give a save up, and credit shows only the first chunk of it."""
            ending = ask(self.fleet.url, self.fleet.model, prompts[0], tenant).ending
            if ending != "whole":
                raise RuntimeError(f"a new document's answer ended as {ending}")
            await_saves(self.fleet, prompts[0], tenant)
            return len(self.contents() - before) >= DOCUMENT_TOKENS // 128

        eventually(is_stored, "all of a document's blocks to be stored")
        return questions

    def drift_if_misled(self, question: Question) -> float:
        prompt = question.prompt.copy()
        prompt[DOCUMENT_TOKENS - 128 : DOCUMENT_TOKENS] = token_ids(128)
        return drift(question.reference, reference(self.fleet, 0, prompt))

    def expect(self, holds: object, what: str) -> None:
        self.failures += [] if holds else [what]

    def put(self, question: Question, model: str, tenant: str = "acme") -> Answer:
        answer = ask(self.fleet.url, model, question.prompt, tenant, max_tokens=2)
        self.drifts += [drift(question.reference, answer)] if answer.odds else []
        self.expect(answer.odds or answer.ending != "whole", "an answer that cannot be checked")
        self.sources.update(answer.sources)
        self.endings[answer.ending] += 1
        self.longest_wait_s = max(self.longest_wait_s, answer.longest_wait_s)
        # Only the victim can answer for its own name, or finish a stream that it has begun.
        is_refused = model == VICTIM and answer.ending in ("429", "503")
        is_cut = answer.worker == VICTIM and answer.ending == "error"
        is_excused = self.is_victim_harmed and (is_refused or is_cut)
        self.expect(answer.ending == "whole" or is_excused, f"an answer ended as {answer.ending}")
        self.expect(
            answer.longest_wait_s <= PROMISED_WAIT_S, f"a wait of {answer.longest_wait_s} s"
        )
        return answer

    @contextmanager
    def traffic(self) -> Iterator[None]:
        """Engines are named at random, so that blocks keep coming from peers and stores."""
        is_over = threading.Event()

        def client(_: int) -> None:
            while not is_over.is_set():
                names = [self.fleet.model, "engine-1", VICTIM][: 2 if self.is_victim_harmed else 3]
                self.put(random.choice(self.questions), random.choice(names))

        with ThreadPoolExecutor(CLIENTS) as pool:
            clients = pool.map(client, range(CLIENTS))
            try:
                self.await_loads("peer")
                self.await_loads("store")
                yield
                self.await_loads("store")
            finally:
                is_over.set()
            list(clients)

    def await_loads(self, source: str) -> None:
        before = self.sources[source]
        eventually(lambda: self.sources[source] > before, f"a load from the {source}", 120)

    def run(self, hazard: str) -> list[str]:
        """Returns what went wrong."""
        self.failures, self.drifts, self.longest_wait_s = [], [], 0
        self.endings.clear()
        with self.traffic():
            HAZARDS[hazard](self)
        self.is_victim_harmed = False
        self.expect(max(self.drifts) <= MOST_DRIFT, "wrong answers")
        staged = partial(self.total, "bridge_staged_blocks")
        eventually(lambda: staged() == 0, "all shared memory to be given back")
        return self.failures

    def total(self, name: str) -> float:
        return sum(metric(bridge, name) for bridge in self.fleet.bridges.values())

    def records(self) -> dict[Path, bytes]:
        """A store deletes a block that proves damaged, so a file may go at any moment."""
        found: dict[Path, bytes] = {}
        for file in self.fleet.logs.glob("store-*/*/*/*"):
            with suppress(FileNotFoundError):
                found |= {file: file.read_bytes()} if file.name.isdigit() else {}
        return found

    def contents(self) -> set[int]:
        return set(map(hash, self.records().values()))


def spoil(trial: Trial, change: Callable[[list[bytes]], list[bytes]]) -> None:
    """Rewrites every stored block in place."""
    before, files = trial.total("bridge_damaged_reads"), trial.records()
    for file, record in zip(files, change(list(files.values())), strict=True):
        with suppress(FileNotFoundError), file.open("r+b") as opened:
            opened.write(record)
    eventually(lambda: trial.total("bridge_damaged_reads") > before, "the damage to be met", 120)


def damaged(records: list[bytes]) -> list[bytes]:
    return [it[:1000] + b"\x7e" * 20_000 + it[21_000:] for it in records]


def swapped(records: list[bytes]) -> list[bytes]:
    return records[1:] + records[:1]


def stranger(trial: Trial) -> None:
    question = trial.stored_document()[0]
    theirs = [trial.put(question, name, "globex") for name in trial.fleet.engines]
    trial.expect(theirs[0].cached == 0, "a stranger hit")
    trial.expect(trial.put(question, "engine-1").cached == DOCUMENT_TOKENS, "the owner missed")


def purge(trial: Trial) -> None:
    before = trial.contents()
    question = trial.stored_document("globex")[0]
    theirs = trial.contents() - before
    admin = trial.fleet.admin.removeprefix("http://")
    subprocess.run([binary(), "purge", "globex", f"--admin={admin}"], check=True)
    trial.expect(
        len(theirs - trial.contents()) >= DOCUMENT_TOKENS // 128, "purged blocks are still on disk"
    )
    trial.expect(trial.put(question, "engine-1", "globex").cached == 0, "a purged tenant hit")


def strike(trial: Trial, part: str, is_fatal: bool) -> None:
    """Freezes a node, so that transfers are caught in it, and then kills or wakes it."""
    fleet, name = trial.fleet, "store-0" if part == "store" else VICTIM
    victim: Program = {"store": fleet.stores, "bridge": fleet.bridges, "engine": fleet.engines}[
        part
    ][name]
    trial.is_victim_harmed = part != "store"
    victim.signal(signal.SIGSTOP)
    began = time.monotonic()
    time.sleep(0.5)
    if is_fatal:
        victim.kill()

    def is_forgotten() -> bool:
        return all(name not in holders(fleet, it.prompt) for it in trial.questions[::QUESTIONS])

    eventually(is_forgotten, "its credit to end")
    trial.expect(time.monotonic() - began <= 5, "credit lasted for over 5 s")
    if is_fatal:
        victim.start()
    victim.signal(signal.SIGCONT)
    fleet.await_ready()
    engines.await_plugins(fleet)
    trial.await_loads("peer" if part == "store" else "fast")


HAZARDS: dict[str, Callable[[Trial], None]] = {
    "damaged blocks": partial(spoil, change=damaged),
    "swapped blocks": partial(spoil, change=swapped),
    "a second tenant": stranger,
    "a purge": purge,
}
for node in ["store", "bridge", "engine"]:
    HAZARDS[f"a frozen {node}"] = partial(strike, part=node, is_fatal=False)
    HAZARDS[f"a killed {node}"] = partial(strike, part=node, is_fatal=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tier", action="store_true", help="behind vLLM's host tier")
    flags = ["--max-model-len=4096", "--dtype=float32"]
    # Each token takes twice the memory.
    tier = engines.tier(2 * ENGINE_TOKENS * engines.TOKEN_BYTES)
    connector = tier if parser.parse_args().tier else engines.PLUGIN
    commands = engines.commands(2 * ENGINE_TOKENS, connector, *flags)
    with engines.running(commands, 2, engines.model_folder()) as fleet:
        engines.warm_up(fleet, DOCUMENT_TOKENS)
        trial, failed = Trial(fleet), 0
        least = min(map(trial.drift_if_misled, trial.questions[::QUESTIONS]))
        print(f"A wrong last block would drift by {least:.1f} or more. The limit is {MOST_DRIFT}.")
        for hazard in HAZARDS:
            failures = trial.run(hazard)
            failed += bool(failures)
            seen = f"{dict(trial.endings)}, longest wait {trial.longest_wait_s:.1f} s"
            seen += f", most drift {max(trial.drifts):.4f}"
            seen += f", {trial.total('bridge_unfinished_saves'):.0f} saves unfinished so far"
            print(f"{'FAILED' if failures else 'ok':<7}{hazard}: {seen}", *failures, flush=True)
    print(json.dumps({"failed": failed, "tokens": trial.sources}))
    sys.exit(bool(failed))


if __name__ == "__main__":
    main()
