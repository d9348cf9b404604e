# Who used what, and traces

**The problem.** The log gave only a tenant, so an operator could not tell whose key or user had run up a bill, and had to sum it with scripts of their own. A router passed `traceparent` on, and exported nothing.

## Naming a key

| Option | Verdict |
|---|---|
| Log a few digits of the key's hash | It needs no setting, but a short key could be guessed from the log, and nobody knows a key by its hash |
| A second table from names to keys | Each key would be written twice, and revoking by hand would miss one |
| **`{ key = …, name = … }` in the list of keys** | Chosen. The name goes with its key, and is no part of the tenant's id, so naming a key keeps the cache |

A file with a mistake is read line by line to see which keys it still has. That reader took `key =` for another setting, and would have revoked every named key after any typo. It has a test.
An independent test (by a model) found that a misspelt field in one named key still revoked the keys after it, and a missing quote that key itself. The reader now follows each named key's braces.

A tenant that is kept to some models gets the same 403 for one that does not exist, since an adapter's name can be another tenant's business.

## Summing the log

One thread parses each line with serde, borrowing its text. Ten million made-up lines (4.1 GB, giving 27,000 rows) took 31 s through a pipe, and 24 s of CPU, in a debug build on one busy core.
That took 36 MB, as a million lines did. The aim was a minute, so no threads were added.

## Spans

`tracing-opentelemetry` was weighed and not built. A stage is no lexical scope here, and its layer would run for each poll of a stream. The log's entry already follows a request from its head to its last byte, and exists only when wanted. So the trace lives in it, and calls the SDK directly.

Only a worker knows when a fetch ended. It could export a span itself, but then thousands of workers would each need an exporter and a trusted clock. It sends one small update with the age of its last fetched block, in the same write as its first token, and only if it fetched.

The SDK logs every batch that fails, so a receiver that refused them filled the log in step with the traffic. It now hears of one failure a minute.

Both of OTLP's transports are built in. HTTP is the standard's default, and llm-d's and SMG's guides use gRPC.
Phoenix 20.26 received every span over each, and read the `gen_ai` attributes as a model's name and token counts.

## The cost at the defaults

On an idle machine, with the embedded vocabulary and three runs in turn, a seen chat took 538 to 620 µs at c698cab5 and 592 to 618 at ad3fb02d. An agent's turn took 1,426 to 1,515, and then 1,312 to 1,517.
So no cost shows. The second build also has cells, canaries and other speed work, and these were not timed apart.

## Found by an independent test (by a model)

Each is fixed, with a test in `tests/tenants/test_usage.py`.

- **A key could be named with another key's text**, which the log then held. A name was checked only against its own key. It is now checked against all, once the whole file is read. The listing has only hashes, so each stretch of a name that is as long as some key is hashed. Names are nearly always shorter than keys, so that is free. A key of under eight bytes counts only as a whole name, or the key `a` would bar most names.
- **`rotate` and `remove` could not find `[[tenants.NAME.keys]]`**, since they edit one heading's text at a time. Such a file is now edited whole. The entry's keys become a list, with their comments, because a key without a name cannot have a heading.
- **The log counted an adapter under its base model.** It now has the adapter's name. An alias still counts under its model, whose weights answer it.
- **`usage` took a time's date as it was written, and an unknown outcome as neither answered nor refused.** Times are now turned into UTC. A line with no zone or an unknown outcome is reported as damaged, since a silent guess would be a wrong bill.
- **A file with only CR for line ends was one damaged line.** Line ends are now made alike as the file is read, so they may be mixed.
