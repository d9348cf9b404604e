# Bounding what one request costs to read

**The problem.** A 16 MB tool schema of empty objects took a router to 1.26 GiB, while its budget counted 16 MB. Three
bytes of JSON become about 220 in memory. `documents`, `chat_template_kwargs` and the JSON inside a call's `arguments`
did the same.

| Option | Outcome |
|---|---|
| A limit on the bytes of each such field | Not built. Every new field needs one, and a limit safe for `{},` would refuse real schemas |
| Scan for brackets first, and refuse on the count | Not built as a limit, since source code in a prompt is full of brackets. It serves as the estimate that the budget is charged |
| Count values in the one parser that reads every field | Chosen. The same count, with a lower limit, decides what may be parsed on an I/O thread |

A template is a program, and a client chooses its input. Some loop over all messages for each message, and
`tojson(indent=4)` makes a deeply nested list hundreds of times longer. So templates run on minijinja's fuel, and
their output has a limit. A small chat that runs out of an I/O thread's fuel is rendered again on another thread.

## Checking the estimate

We ran 21 shapes of body, each at 16 MB or just under the limit on values, through three templates with a counting
allocator. The slowest took 1.1 s and the largest 175 MiB. `crates/prompt/tests/peak.rs` keeps twelve of them at a small size. Our
first estimate was 8 times the text plus 4 times the parsed values, and it was too low in three ways.

| Shape | Why | Now |
|---|---|---|
| A token for each byte, with no cut | The tokeniser keeps a list of the words: 28 times the text | Counted |
| One long word | Merging takes 73 to 95 bytes for each byte of it | Counted, and a word may not cover a whole aligned MiB. That also cut 16 MB of spaces from 6 s to 0.4 s at worst |
| 77,000 custom tools | Each got its own copy of one schema | They share it |

The estimate is far above what ordinary text takes: a body of 1 MB is charged over 100 MB while it has a thread or waits
for one. We tried on paper to tell ordinary text by its spaces, but a long word can be put together from parts with other
fields between them. A router with only a few hundred MB therefore refuses bodies that it could have served.

The tokeniser kept its working memory between calls, up to about 85 MiB for each thread after the worst of these. That
was not charged to any request, and `bugs/tokeniser_keeps_scratch.md` says how it is freed.
