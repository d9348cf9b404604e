"""What an engine's HTTP server, or a proxy before it, may do to a response and its connection."""

import json

import pytest
from fleet import ask
from test_moved_streams import CHAT, TEXT, THOUGHT, USAGE, fleet, told


def test_a_body_that_was_refused_unread_is_not_quoted_to_the_next_request(nodes):
    nodes.list_tenants("first", "second")
    router, engine = nodes.router(), nodes.engine(token_time=0)

    class Hasty(engine.server.RequestHandlerClass):
        def do_POST(self):
            if "x-request-id" not in self.headers or int(self.headers["content-length"]) < 1000:
                return super().do_POST()
            self.reply({"message": "too large"}, 413)

        def send_error(self, *arguments):
            if self.requestline.endswith("HTTP/1.1"):
                quoted.append(self.requestline)
            super().send_error(*arguments)

    engine.server.RequestHandlerClass, Hasty.default_request_version = Hasty, "HTTP/1.1"
    quoted = []
    nodes.bridge(engine)
    nodes.ready()
    for _ in range(5):
        assert ask(router, "private " * 200, "first", model="coder").status == 413
        answer = ask(router, "hi", "second", model="coder")
        assert answer.status == 200 and not quoted, answer.body


def test_a_cut_response_that_only_a_close_ends_is_made_again(nodes):
    def on_request(handler, _):
        handler.wfile.write(b"HTTP/1.0 200 OK\r\ncontent-type: application/json\r\n\r\n")
        handler.wfile.write(whole[: cuts.pop() if cuts else None].encode())
        handler.close_connection = True
        return True

    whole, cuts = json.dumps({"choices": [{"text": "one two", "finish_reason": "stop"}]}), []
    router = nodes.router()
    for _ in range(2):
        nodes.bridge(nodes.engine(on_request=on_request))
    nodes.ready()
    for length in (0, 26, len(whole) - 2):
        cuts.append(length)
        assert ask(router, "hi", model="coder").body == whole and not cuts


def test_text_that_follows_the_reason_for_finishing_keeps_its_order(nodes):
    def on_request(handler, _):
        choices = ({"text": it, "finish_reason": "stop" if it == "b" else None} for it in "abcde")
        handler.open_stream()
        handler.write("".join(f"data: {json.dumps({'choices': [it]})}\n\n" for it in choices))
        return handler.close_stream()

    router = nodes.router()
    nodes.bridge(nodes.engine(on_request=on_request))
    nodes.ready()
    assert ask(router, "hi", model="coder", stream=True).text == "abcde"


@pytest.mark.parametrize("fields", [{}, USAGE], ids=["without usage", "with usage"])
def test_a_moved_answer_is_whole_though_its_engine_will_not_count_again(nodes, fields):
    def on_request(handler, body):
        if "allowed_token_ids" not in body:
            return type(handler.engine).on_request(handler.engine, handler, body)
        refused.append(body)
        return handler.reply({"message": "the queue is full"}, 503)

    rig, refused = fleet(nodes, THOUGHT[7:] + TEXT, counts_by="tags", on_request=on_request), []
    rig.cuts.append(10)
    assert told(ask(rig.router, **CHAT | fields))["text"] == TEXT and not rig.cuts
    assert len(refused) == bool(fields)
