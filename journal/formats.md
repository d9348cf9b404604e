# Messages and Responses: translate, or pass through

Claude Code speaks only Anthropic's Messages API and Codex only OpenAI's Responses API. Both got a 404.

## Engines are sent chats

vLLM and SGLang serve both endpoints, so passing a request through looked like the least work, and the bridge began that way.

| | Pass through | Translate in the router |
|---|---|---|
| The salt | SGLang 0.5.23 ignores `cache_salt` at `/v1/messages`, so tenants would share a cache there | That of chat, which the bridge tests |
| Exact prefixes | The router must copy each engine's conversion, version by version | The router makes the chat, so only chat rendering must match |
| The bridge | Three shapes of usage and three ends of a stream | One |
| Stand-ins | Need writers for both formats anyway | Use the same writers |
| What is lost | | Whatever an engine offers only on those endpoints, such as its built-in tools |

The first row decided it, so only translation was built. Against live vLLM the bridge predicted 76,976 cached tokens over a run of both
agents, and the engine reported 76,928.

## One row of blocks

An answer is blocks of text, reasoning or a call, and an ending. Two sources make it (a stand-in's tokens, an engine's chunks) and three formats
write it. A chat or completion from an engine still passes through untouched, since it may hold fields that we do not know.

Stand-ins' chats used to be copied together with no escaping. Through the common writer a token costs 0.11 to 0.13 µs in place of 0.09 to 0.10, where a
paced token costs 12. We kept the one writer.

Through a bridge the router also writes a chat and reads its chunks. With an unpaced stand-in engine on a very busy machine, that came to 1.09 to 1.14 times a chat's
CPU for Messages and 1.15 to 1.21 for Responses, over four runs of each of two prompts. Single pairs ranged from 0.9 to 1.7. A paced engine's cost for each event was not measured.

Chat chunks may mix the pieces of several calls, while a Messages block must be written in one run. Closing a block when another index
appears would corrupt mixed calls, and holding all calls would show nothing while a model writes a long file. The first call is streamed and the rest
wait for the end, with pings meanwhile.

A response's last events repeat its whole text, and a router that resumes a stream has none of it. Leaving it out would give SDKs a short
answer that looks whole. We first decoded from the start and sent only the new part, but at 50 tokens a second a resume after 500 then showed nothing
for 10 s. Now a second job decodes the old part meanwhile. The ids are made from the request's digest, since the SDK
refuses a stream whose response changes its id.

## Sessions do not route

We expected to route by `prompt_cache_key` or the session headers. With an exact index there was nothing left to gain: later turns of both agents
hit all but their new text. A key would also pin a session to a worker that has lost its blocks. Sessions are used where the prefix cannot help, to keep
a conversation on one version of a model, and in the request log.

## What real clients showed

- Our test of `/prefetch` had a scripted backend. On a real cluster a request for no tokens looked finished before it began, and one such request stopped
  the router. It was on main for 25 minutes, until the fault check's author tried it. Every endpoint now has a test on a real cluster.
- Both agents treat an answer that reaches its length as an error, so they cannot be tried on stand-ins.
- Engines give no code to "context too long", and the agents shorten their history only on their own API's wording or code. The router adds those.
- In overload every 429 closed its connection, though only an unread body needs that.
