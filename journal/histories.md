# Reading only the new steps of an agent's turn

**The problem.** The memo of pages comes after rendering, so a turn with 200 calls cost nearly four times what its bytes do as one message: parsing and converting 28%, rendering 22%, and the second rendering that checks the template 33%.
The profile was flat, with the allocator first. Any design that still touches each old message would keep much of that.

| Option | Verdict |
|---|---|
| Skip the check | It gains a third, and gives wrong answers |
| Keep each message's parsed value, and each turn of the template's loop | Not built. It is exact, but holds five times the body, and converting and fitting still visit every message |
| Our own compiler for templates | Not built. It would be a second Jinja, and leaves the parsing |
| Cut the middle out, on templates that small trials show to be append-only | Not built. A trial cannot see `messages|length > 90`, or a word that changes earlier text |
| **Cut the middle out, on templates whose syntax proves it safe** | Chosen |

**How.** The parser notes where each item of the list begins. After a turn, the router renders the same body without its middle, and keeps the two openings that differ, for the prompt and for each engine's JSON.
The next turn is found by the names of its raw pages. Its short body takes the usual path with every check, and the opening is swapped back. Each eight steps or so the middle grows, by comparing two short renderings.

It is exact because of three things.

- `Locality` proves that one forward loop prints answers and results, that these set no lasting variable, and that places are only compared or moved by constants. Branches are pruned by role, which is what lets Qwen3's search for the last question pass.
- When a history is learnt, the short and whole renderings must have had the same tools, first and last messages, and must leave the template's variables alike, for the marked chat too.
- When it is used, the other fields, the namespace, the dialect, the day and the kept messages must be the same, and only steps may have been added. A stray result, a reference to a tool or any error sends the whole body down the usual path.

The seeded test grows sessions in three formats with edits, rewinds, reminders and changed settings, and compares every recalled turn with the plain path. It also passed on trl 1.21's published templates, of which about a third were recalled,
among them Qwen 2.5 and 3, Qwen3-Coder, GLM 4.5 to 5 and Nemotron. Qwen 3.5 and later, DeepSeek, Gemma, Llama, Mistral and gpt-oss were not.

Those fail for different reasons. Qwen 3.5 counts images in a variable that any message could change, so a proof would have to know that steps have none. gpt-oss and Gemma 4 search other messages from each one. No wider proof was built.

An independent test (by a model) compared routers with and without the memo, and found four holes that the seeded sessions never reached. Each now has a test.

| Hole | Fix |
|---|---|
| An item that leaves no message, such as a change of effort, was put among the last known steps | All items after the cut must be steps |
| An output with no `call_id` counted as a result. It is the user's, and distant reasoning decides where it goes. Qwen3's engine got another chat | It is no step |
| `messages[loop.index0 - 1]` is the last message at the first place, so a lasting variable could depend on new steps | No loop may both index by place and set such a variable |
| A tenant's salts shared one entry. None used another's text, but each replaced the other's, and a search that found one did more work | Entries are filed by salt, for one more scan of the body |

**Gain by itself,** in single runs beside 92908b1b on a busy machine: 0.37 as Messages, 0.32 as a chat, 0.41 as Responses, and 0.36 with Qwen3's template. A turn of the same size cannot cost less than a seen chat, which is about 0.15.
What is left above that is mostly the tools, which are still parsed and rendered twice.

**Costs.** The memo now holds text, about the body's size for each session and twice that through bridges. It has a fifth of `--memo-mib`, whose default rose by a quarter: some 1,600 sessions of 174 KB.
A message from the user, or a reminder, costs several whole readings, until enough steps follow it. A chat with an image is always read whole.
