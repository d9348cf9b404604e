# Two passing read errors deleted healthy blocks

**Found by** an independent test of the store (by a model).

**How it showed.** A store ran out of open files twice, for a moment each and 35 s apart. It called an engine's blocks damaged and deleted them.

**Cause.** The time of a run's first failed read was kept for an hour, whatever happened meanwhile, and any error counted.

**Fix.** A thread reads the failed runs again every second, and a good read forgets the failure. A lack of files, memory or permission never counts. A run is also not given up for a bad read of a place that it has since left.

**Test.** `a_shortage_of_open_files_is_never_damage` in `crates/server/src/store/tests/shortage.rs`, and `a_read_that_fails_loses_its_run_only_if_the_error_lasts`, which used to expect the loss after a good read.

**Cost.** One more thread, which sleeps.

**Other ways.** Clearing the time at a client's good read is not enough, because nobody may ask between the two errors. The thread itself gives up nothing, or a disk that is away for a minute would lose every run that was asked for once.
