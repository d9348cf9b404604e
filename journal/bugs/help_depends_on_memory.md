# The page of flags differed between machines

**Found by** running CI on a machine with 32 GiB.

**How it showed.** `test_the_page_of_flags_is_what_its_script_prints` always failed, since the help gave 6432 as the default of `--index-memory-mib`, and the page 8192.

**Cause.** That default is a fifth of the machine's memory, up to 8 GiB, and the help printed its value.

**Fix.** The help states the rule, as it does for the other sizes. No other flag's printed default is read from the machine.
