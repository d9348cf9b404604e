# One configuration file

An independent test (by a model) found 45 flags on `up`, 39 on a router and 46 on a bridge, and no way to keep them
in a file. Adding an engine to an `up` took a second bridge, since its list could not change.

## From keys to flags

Only the last was built.

| Option | Why not, or why |
|---|---|
| A serde struct for each role | A second list of 130 names, parsers and defaults, which would drift |
| Keys as the flags' defaults | To clap a default is not *present*, so `requires`, conflicts and "`--engines` makes `--workers` 0" would all ignore the file |
| Keys as variables | Lists cannot be spelt, and every node of an `up` would inherit them |
| **Keys become flags, added to the command line** | Every rule of a flag holds. Each value first goes through its own flag's parser alone, which ties an error to a line |

A key is dropped if a flag or a variable gives it, or gives one that excludes it. So a list is replaced and never extended.

- `weights-version = 1.10` would have become `1.1`, another version with another cache. Floats are passed on as written.
- The TOML parser's report quotes the line, which may have an API key. Only its message and the line's number are printed.
- `QUILLPATH_CONFIG` reached the nodes of an `up`, which cannot read its keys. A node with `--up-dir` ignores that variable.
- With top-level keys only, a router's flag would have read `router-arg = ["--request-log=..."]`, unchecked and relative to the wrong folder. Hence the tables of roles.

Of 25 variants of a saved file, 19 gave the same flags and one lacked a key on purpose. The other five were refused, four with their line:
bare carriage returns, a Markdown fence, a no-break space, an empty value, and an empty file, which lacks `--dir`.

## Engines that change

A bridge already follows a changing set, from DNS or pods. The file only replaces the list of sources behind that.

`up` could have handed its own file to its bridge, but then the bridge must judge `up`'s keys, and one that restarts during a broken edit
has no list. So `up` judges each edit by planning its nodes in a scratch folder, and writes only sound lists to `DIR/engines.toml`. `quillpath check` is the same rehearsal.

Endpoints for events go by their place in the list. An edit that reordered only the engines would credit each with another's blocks, so an engine that stays must keep its endpoints.
A file counts once it has been the same for two readings, 250 ms apart, and one with no engine is refused. An editor that truncates first thus removes nothing.
