"""A copy that ends after its lease gets whatever has replaced the prefiller's blocks."""

import time

import pytest
from clients import prompt_of
from cluster import eventually
from fleet import ask
from pairs import Paired
from test_split import ANSWER, split

__all__ = ["split"]


class Late(Paired):
    """Its first copy outlasts the lease, and is cached although its request was cancelled."""

    lease_s, is_late, spoilt = 2, True, ()

    def copy(self, handler, name, prompt):
        if not self.is_late:
            return super().copy(handler, name, prompt)
        self.is_late, expires = False, self.exchange.pinned[name].expires
        eventually(lambda: time.monotonic() > expires, "the lease to end")
        self.spoilt = [prompt]

    def on_request(self, handler, body):
        if super().on_request(handler, body):
            return True
        is_spoilt = (self.tokens(body), None, body["cache_salt"]) in self.spoilt
        self.words = (lambda count: ["theirs"] * count) if is_spoilt else Paired.words


@pytest.mark.parametrize("stream", [False, True])
def test_neither_an_answer_nor_a_later_hit_rests_on_a_copy_that_ended_late(split, stream):
    rig, seeds = split(kind=Late), iter(range(100))
    (decoder,) = rig.decoders
    while decoder.is_late:
        prompt = prompt_of(next(seeds), 2000)
        assert ask(rig.router, prompt, stream=stream).text == ANSWER
    eventually(lambda: decoder.spoilt, "the copy to end")
    assert ask(rig.router, prompt, stream=stream).text == ANSWER
