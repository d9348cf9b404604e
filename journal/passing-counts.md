# Passing counts between routers

**The problem.** Every router holds one count for each account at each router. It sent all of them to any router that linked or woke, under the lock that requests need. With 160,000 counts that took over half a second, which a router takes for a pause of its own, so [all routers stalled each other](bugs/daily_budgets_stall_all_routers.md). Sweeping, saving and telling other cells also walked every count under that lock.

## Options

Only the last was built. The others lost on paper.

| Option | Outcome |
|---|---|
| Notice pauses by a timer that needs no lock | It breaks the loop. But each real pause still sends routers × routers × accounts counts, and requests wait behind them |
| Send nothing after a pause that a link outlasts | Right for pauses under 2 s, and no help with longer ones or restarts |
| Send what has changed in the last seconds | That guesses what the other lacks. A router that was long cut off from one that then dies would never get that one's day |
| The pupil fetches pages, from one teacher at a time | No page comes twice. But it costs a round trip before every start, and needs a second mechanism for 0.3.0's routers |
| Keep each account at only a few routers | The only one that removes the product. It changes who can decide after a fault, and is still to do |
| **Each greeting says what its router lacks** | Chosen |

## How it works

A router numbers its own changes, and each count has the number of its last one. Counts are indexed by that, so "all since version N" needs no search. For each other router, a router knows the version up to which it has everything. It says so in each reply to a greeting, four times a second, and saves it in `usage.json`. Whoever has more sends a page, and waits for its receipt before the next.

That one rule replaced three: all counts on a new link, all at a waking, and a departed router's to everyone. It also mends a cut between two routers that both reach a third, which nothing did before.

- A router takes no second-hand counts of one that is linked to it, since they might overtake a change, which would then count twice.
- A new link closes the old one's open requests. So a router sends its own counts from the oldest that has one open, if that is earlier.
- 0.3.0's routers do not say what they lack. They are sent everything once on each link, and then what departed routers left. What they pass on comes only once, so it is kept aside while its router's own link may be dead.
- Counts expire from a queue, a page at a time. Saving copies a page at a time, on its own thread.

**What failed.** The first version still sent a restarted router most of its counts. Others linked to it before it had read its file. Worse, it would then have ignored their part of the file and believed that it had it. It now reads the file first.

An independent test (by a model) then found [four regressions](bugs/paged_counts_go_missing.md).

We left the rule for pauses as it was. A gap of 0.5 s can no longer come from the lock, and a waking costs one short message from each router.

## Figures

Quick builds on 8 cores of a quiet machine, in turn, one run of each row. Every person has a daily budget and has made a request at every router. Then 50 requests a second go on, and four routers meet the fault. A cell has 0.3.0's figure, and then the new one.

| Routers, people, fault | Refused of 2,250 | Median wait 30 to 45 s later, s | Longest wait, s | Routers' cores before the fault | Largest router, MB |
|---|--:|--:|--:|--:|--:|
| 16, 10,000, a pause of 1 s | 83, 0 | 1.9, 0.00 | 10.1, 0.2 | 3.2, 1.1 | 288, 246 |
| 16, 10,000, a restart | 96, 0 | 4.3, 0.00 | 9.4, 1.6 | 3.3, 1.1 | 301, 208 |
| 8, 70,000, a pause of 1 s | 492, 0 | 7.2, 0.00 | 12.0, 0.1 | 3.4, 1.3 | 750, 485 |

In the second row, six requests and one got no response, which we take to be those sent to a router that was down. Making the first 160,000 requests took 29 and 28 s, and then 31 and 31 s, so the indexes cost nothing that shows.

## What is left

- Memory and messages still grow with routers times accounts, and a departed router's counts stay apart until midnight.
- Every save writes the whole file, for up to a twentieth of the time. That is probably most of the CPU above.
- In cells, a router still looks at every account four times a second, though in pages and outside the locks. That was not timed.
- Counts in a file of 0.3.0 are not known to be whole. Those of its departed routers are sent again on each new link, until midnight.
- A link carries 2,048 days' counts in a round trip. So at 150 ms, a router with no file takes 11 s to get 150,000, and answers 503 meanwhile to requests that have limits.
- A router with an empty folder can get a departed router's pages from several teachers at once.
