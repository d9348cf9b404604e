# Changing a version's share, and judging it

A share was a flag of the version's bridges, so changing it restarted them. Nothing said which version had answered.

## Where a share lives

Only the last was built.

| Option | Why not |
|---|---|
| A call to each bridge | A bridge that restarts, or a new pod, comes with its old flag and disagrees with the others |
| A file that routers watch | Copies lag, and a session would change its weights from one router to the next |
| **An entry in the ledger, for each model and version. The later one wins** | Nothing against it: the ledger already holds which hundredths of the sessions each version has |

The census treats a new share as if the bridges had been restarted with it, so dealing sessions out needed no change.

The first draft applied it only through the workers' reports. Reading it again showed the hole: a stalled engine is closed, so its
listing is not rewritten, and yet it keeps its sessions. A rollback would have done nothing exactly when the canary hung. Shares now
also overrule the listings of versions that are stalled or away.

A share outlasts its version's bridges, so one that is deployed again under the same name gets its old share. `unset` ends that.

Cells did not trade their ledgers' models, so a rollback held in one cell and the command said nothing. An independent test (by a model) found that.
They now trade shares, and each takes those of the models that it has defined. The command waits until every cell has answered a probe that followed the news. It names one that is cut off, which follows once it is back.

## Asking for a version

A listing named a version only if it had a share, so a router could not tell a misspelt one from one that was restarting. Listings
now name the weights in any case. An unknown version gets a 400, and one that is away gets a 503. Neither falls back, since a tester
who is silently given other weights learns the wrong thing. Any tenant may send the header.

## Whose error it is

Most errors come before an answer has begun, when there is no worker to name. So a request counts under the version that its session
falls to, and that is corrected once an answer begins. If several versions without a share could take it, it counts under none.

The time between tokens is each stream's mean, from one reading of the clock at its end. A histogram of single gaps would cost something
for each token, and would mostly show the router's own batching.

The page covers a minute here. A canary with 5% of two requests a second gets one request in the usual 10 s.

## The rules in detail

A version takes its share of the sessions, and versions with no share take the rest. A session with no header and no `prompt_cache_key` is known by a chat's first user message, or by a prompt's first 8,192 tokens.

**A share that is unset while its version has no bridge** stays in force, and is printed, until one is back. Only a bridge knows its own `--session-percent`. A share of 0 ends it at once. That is [an open bug](bugs/unset_share_stays.md).
