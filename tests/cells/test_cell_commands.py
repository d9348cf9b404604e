"""An operator starts cells on one machine, looks at them, loads them and drains one."""

import contextlib
import json
import os
import re
import signal
import time

import pytest
from clients import prompt_of, quillpath
from cluster import up
from world import answered, cell_of, sees

FLAGS = ["--cells", "eu/a,eu/b,us/c", "--workers", 1, "--profile", "light", "--speed", 20]
FLAGS += ["--blocks-per-worker", 20_000, "--store-blocks", 100_000, "--store-arg=--handover-s=0"]


def cells_that_answer(router):
    return {cell_of(answered(router, prompt_of(seed, 200))) for seed in range(30)}


def test_a_cell_is_drained_filled_and_forgotten():
    with up(*FLAGS, tenants={"acme": "sk-acme-1"}) as fleet:
        router, place = fleet["a-router-0"], ["--dir", fleet.folder]
        assert cells_that_answer(router) == {"a", "b"}
        assert quillpath("cell", "drain", "b", "--seconds", 1, *place).returncode == 0
        sees(router, b="drained")
        assert cells_that_answer(router) == cells_that_answer(fleet["b-router-0"]) == {"a"}
        status = quillpath("status", *place).stdout
        assert re.findall("== Cell (.) ==", status) == ["a", "b", "c"]
        assert re.search(r"\nb +eu +drained +1 +1 +0%", status), status

        assert quillpath("cell", "fill", "b", "--seconds", 0, *place).returncode == 0
        sees(router, b="live")
        assert cells_that_answer(router) == {"a", "b"}

        assert "a-router-0 is in the cell a" in quillpath("cell", "drain", "d", *place).stderr
        assert "still answers" in quillpath("cell", "forget", "c", *place).stderr
        os.kill(fleet["c-router-0"].pid, signal.SIGKILL)
        sees(router, c="lost")
        assert quillpath("cell", "forget", "c", *place).returncode == 0


def test_a_drained_cell_answers_nothing_after_all_routers_have_stood_still(world, pool):
    world.start("abc")
    world["b"].call("/cell/drain", {"seconds": 0})
    for router in (routers := world.routers()):
        sees(router, b="drained")
    with contextlib.ExitStack() as pauses:
        for router in routers:
            pauses.enter_context(router.paused())
        time.sleep(3)
        answers = [pool.submit(answered, routers[it % 3], prompt_of(it, 20)) for it in range(30)]
    assert {cell_of(it.result()) for it in answers} <= {"a", "c"}


def test_another_cells_model_is_served_after_all_routers_have_stood_still(world, pool):
    world.start("abc", worker=None)
    a, b, c = world.cells.values()
    a.worker(), b.worker(), c.define(c.worker("--model=other"))
    world.ready()
    world["b"].call("/cell/drain", {"seconds": 0})
    for router in (routers := world.routers()):
        sees(router, b="drained")
    with contextlib.ExitStack() as pauses:
        for router in routers:
            pauses.enter_context(router.paused())
        time.sleep(3)
        answers = [
            pool.submit(answered, routers[it % 3], prompt_of(it, 20), model="stand-in")
            for it in range(30)
        ]
    assert {cell_of(it.result()) for it in answers} == {"a"}


def test_load_sends_each_line_of_a_trace_to_its_zone(tmp_path):
    def replay(zones):
        lines = (
            {"timestamp": n, "segments": [[n, 320]], "output_length": 2, "zone": zone}
            for n, zone in enumerate(zones)
        )
        (tmp_path / "trace").write_text("\n".join(map(json.dumps, lines)))
        return quillpath("load", "--cluster", fleet.folder, "--trace", tmp_path / "trace")

    def blocks(worker):
        return float(
            re.search(r"(?m)^quillpath_worker_blocks (.*)", worker.call("/metrics").text)[1]
        )

    with up(*FLAGS) as fleet:
        assert replay([0, 1, 1] + [2] * 7).returncode == 0
        a, b, c = map(blocks, fleet.workers)
        assert (a + b, c) == (3 * 20, 7 * 20)
        assert "only 3 clusters" in replay([3]).stderr


@pytest.mark.parametrize(
    ("flags", "cause"),
    [
        (["--cells", "3"], "not their number"),
        (["--cells", "eu/a,us/a"], "names a twice"),
        (["--cell-copies"], "--cell <NAME>"),
        (["--store-copies", "2"], "as many --stores"),
    ],
)
def test_up_names_a_mistake(tmp_path, flags, cause):
    assert cause in quillpath("up", "--dir", tmp_path, "--port", 0, *flags).stderr


def test_cells_share_the_disk(tmp_path):
    def free(*flags):
        refusal = quillpath("up", "--dir", tmp_path, "--port", 0, "--store-bytes", "1PB", *flags)
        return int(re.search(r"(\d+) MB are free", refusal.stderr)[1])

    assert free("--cells", "a,b,c,d,e,f,g,h") < free() / 2
