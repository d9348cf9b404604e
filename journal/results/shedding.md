# A router past its capacity

`bench/run shedding` gives one router one core, finds the most chats that it answers well, and then offers it more.
A chat has 130 KB and a streamed answer of 200 tokens. A *good* answer begins within 3 s, and ends within 1 s of its pace.
A request is *lost* if it has neither an answer nor a refusal within 10 s.

Chats a second, in single runs without link-time optimisation. The machine was a shared 2.8 GHz Xeon, on which a peak is uncertain by a fifth.

| | Peak | Good at twice that | At three times | Lost |
|---|--:|--:|--:|--:|
| A new connection for each, with chats of 250 KB | 605 | 72% | | 0 |
| HTTP/2, with up to 200 streams on a connection | 858 | 97% | 89% | 0 |

A refusal costs about 250 µs on a new connection, so at four times its peak such a router does little but refuse. Over HTTP/2 it costs about 80 µs if the connection has over 100 streams, because the body is then never sent.
Other connections must still send it, and keep about half of the peak at twice the load.

[The journal](../router-shedding.md) has the worse runs, and c50942ea's figures. `--rivals N` puts busy loops on the router's core, and `--forgetful` makes much of the text new to it.
