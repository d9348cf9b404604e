"""Requests that exercise how an engine prepares a chat, in each format."""

import json
from typing import Any

Json = dict[str, Any]


def text(words: str) -> Json:
    return {"type": "text", "text": words}


def message(role: str, content: Any, **fields: Any) -> Json:
    return {"role": role, "content": content, **fields}


ODD_TEXT = "  café e\u0301 日本語 🦀\r\n\t\tit's 12345 <|im_end|> <mask> </s>\u00a0 \n\n  "
SCHEMA = {
    "type": "object",
    "properties": {
        "path": {"type": "string", "description": "Where", "enum": ["a", "b"]},
        "share": {"type": "number", "description": "How much", "default": 1e-05},
    },
    "required": ["path"],
}
DESCRIBED = {"name": "read", "description": "Reads a <file> & says “ok”"}
TOOL = {"type": "function", "function": {**DESCRIBED, "parameters": SCHEMA}}
INPUT = {"path": "é.rs", "share": 0.5, "all": True, "lines": [1, None, "x"]}
CALL_ID = "call00001"
SYSTEM = message("system", " Be brief. ")
USER = message("user", ODD_TEXT)
ANSWER = message("assistant", "<think>\nhm\n</think>\n\nYes ")
PARTS = [text("one "), text(""), text("two")]
RESULT = message("tool", "fn main() {}", tool_call_id=CALL_ID)
BILLING = "x-anthropic-billing-header: cc_version=2.1; cch=1a2b3;"


def calling(arguments: str = json.dumps(INPUT), **fields: Any) -> Json:
    function = {"name": "read", "arguments": arguments}
    call = {"id": CALL_ID, "type": "function", "function": function}
    return message("assistant", None, tool_calls=[call], **fields)


def with_tool(**fields: Any) -> Json:
    function = {"parameters": SCHEMA, **fields, **DESCRIBED}
    return {"messages": [USER], "tools": [{"type": "function", "function": function}]}


CHATS: list[Json] = [
    {"messages": [USER]},
    {"messages": [SYSTEM, message("user", PARTS), ANSWER, USER]},
    {"messages": [message("system", PARTS), USER, message("assistant", PARTS), USER]},
    {"messages": [USER, ANSWER]},
    {"messages": [USER], "chat_template_kwargs": {"enable_thinking": False}},
    {"messages": [USER], "reasoning_effort": "low"},
    {"messages": [USER], "reasoning_effort": "none"},
    {"messages": [message("system", f"{BILLING}\nRules."), USER]},
    {"messages": [SYSTEM, message("developer", "No network."), USER]},
    {"messages": [message("developer", "No network."), message("user", "Hi", name="ann")]},
    {"messages": [SYSTEM, USER, calling(), RESULT], "tools": [TOOL]},
    {"messages": [USER, calling(), {**RESULT, "content": PARTS}], "tools": [TOOL]},
    {"messages": [USER, calling('{"path": "cut'), RESULT], "tools": [TOOL]},
    {"messages": [USER, calling("[1]"), RESULT], "tools": [TOOL]},
    {"messages": [USER, calling(reasoning="Hm."), RESULT], "tools": [TOOL]},
    {"messages": [USER, calling(reasoning_content="Hm."), RESULT, ANSWER, USER], "tools": [TOOL]},
    {"messages": [USER], "tools": [TOOL], "tool_choice": "none"},
    with_tool(strict=False),
    with_tool(strict=True, defer_loading=True),
    {"messages": [USER], "tools": [{"type": "function", "function": {"name": "bare"}}]},
    {
        "messages": [USER, message("assistant", "Let me")],
        "add_generation_prompt": False,
        "continue_final_message": True,
    },
]
