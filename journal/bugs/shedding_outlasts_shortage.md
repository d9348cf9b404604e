# Shedding outlasts a shortage where links have little headroom

**Found by** the project's congested fault runs.

**How it showed.** Requests are refused for 7 to 23 s after a shortage of network has ended. The simulator repeats it:
with links of 1.25 or 1.5 times the steady traffic, nine trials took 4 to 15 s to recover.

**Cause.** Not established. The trials compute 9 to 22% more than they need, which suggests that sessions which were
shed or moved come back cold and keep the queue growing.

**Fix.** Open. No fix was tried. The other fixes to waits left it as it was: the nine trials' recoveries add up to 75 s
before them and after.

**Tests.** `a_fleet_with_little_headroom_stops_shedding_when_a_shortage_ends` in `sim/src/congestion.rs` is expected to
fail.

**Cost.** None. In the simulator, with 24 workers, those other fixes also left the sustained rates alone, at 804
requests a second for editors and 195 for agents.
