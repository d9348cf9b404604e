# key_name_holds_key

- **Found by:** an independent test (by a model).
- **How it showed:** `rotate --keep-old --key-name "replaces OLD_KEY"` put a working key in the request log.
- **Cause:** a name was checked only against its own key.
- **Fix:** commands refuse a name that holds any key of the file. Routers leave such a name out of the log, and `status` and `tenant check` name its tenant.
- **Test:** `test_no_name_of_a_key_puts_another_key_in_the_log`.
- **Cost, and what else was weighed:** a key under 8 bytes counts only as a whole name. Calling such a file invalid was rejected, since 0.2.0 accepted it.
