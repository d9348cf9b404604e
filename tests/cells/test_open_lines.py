"""Known bugs of the request log in cells."""

import contextlib
import http.client
import json

from fleet import key, known_bug, promise, promise_soon
from http2 import narrow_link
from test_open_journeys import router_settings, start  # noqa: F401


@known_bug("cut_answer_is_logged_as_answered")
def test_another_cells_answer_that_its_client_never_took_is_not_logged_as_answered(world):
    """The response repeats long metadata, and the client leaves at its first byte."""

    def outcomes():
        return [it["outcome"] for lines in world.logged().values() for it in lines]

    start(world)
    body = {"model": "stand-in", "input": "Hi", "max_output_tokens": 5}
    body["metadata"] = {"note": "word " * 60_000}
    with contextlib.closing(http.client.HTTPConnection("localhost")) as link:
        link.sock = narrow_link(world["a"])
        link.request("POST", "/v1/responses", json.dumps(body), key("acme"))
        with link.getresponse() as response:
            promise(response.status == 200 and response.read(1) == b"{")
    promise_soon(outcomes, "its line", 30)
    promise_soon(lambda: "cancelled" in outcomes(), "a line that says so")
