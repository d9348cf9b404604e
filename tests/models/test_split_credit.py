"""A decoder is credited only with the prompts that a later request can hit."""

from clients import prompt_of
from cluster import eventually
from fleet import ask, credit
from test_split import ANSWER, split

__all__ = ["split"]


def test_a_streams_copied_prompt_earns_its_decoder_no_credit(split):
    rig, copied, computed = split(has_events=False), prompt_of(1, 4000), prompt_of(2, 4000)
    decoder = rig.decoders[0].bridge.name
    assert ask(rig.router, copied, stream=True).text == ANSWER and rig.exchange.used
    # Credit comes in order, so that for the copy would have come before this.
    assert ask(rig.router, computed, echo=True).worker == decoder
    eventually(lambda: credit(rig.router, computed).get(decoder), "the decoder's credit")
    assert decoder not in credit(rig.router, copied)
