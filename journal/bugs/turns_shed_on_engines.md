# An overload of engines sheds later turns

**Found by** an independent test (by a model).

**How it shows.** One tenant offers two batching engines 150% of their compute. They have four seats each and compute 1,000 tokens a second. Openings have 830 tokens and later turns 60.
Half of the later turns were refused (124 of 241), against 151 of 231 under the old admission. With 32 seats nothing was refused, and unstreamed answers of four tokens took up to 25 s, as they did before.

**Cause** (from reading). The door's line ranks requests only to shed them. A free seat goes to whichever request looks next, and openings are most of those.
Pacing does not hold them back, since a prompt of under 2,048 tokens counts as short however slow the engine is. The door should call requests in the line's order.

**Test.** `tests/overload/test_engine_overload.py`.

**Closed** by [calling requests in the line's order, and forgiving idle tenants sooner](../order.md).

**It came back** in about half of the runs on a busy machine. Some 8 s of openings reach the bridge before the overload is found, and their next turns gather at the door for 4 s.
They are first in line, but the line then keeps under a second of work, so the last of them was shed as over its share.
Places in line count new work as one large tenant, and the test of shares did not. Now it does, so turns get the 2 s more that a tenant under its share has. A flood of turns gains nothing by that.
The wait of 4 s as such an overload begins remains.
