# chart_writes_file_that_routers_refuse

- **Found by:** an independent test (by a model).
- **How it showed:** a limit of 9999999999 passed the schema, and no router started again.
- **Cause:** the schema lacked the file's bounds, and nothing compared the tenants' Secrets.
- **Fix:** the schema has the bounds, and the chart refuses a key or id that is there twice.
- **Test:** `test_the_chart_writes_only_files_that_routers_accept`, and `test_a_mistake_is_refused_by_name`.
- **Cost, and what else was weighed:** none.
