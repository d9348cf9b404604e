# unreadable_file_revokes_nothing

- **Found by:** an independent test (by a model).
- **How it showed:** a file without the key was renamed into place with a mode that the router could not read, or the file was deleted. The key worked 65 s later.
- **Cause:** a file that could not be read left the last keys in force without end.
- **Fix:** `Origin` tells a file that is missing or forbidden from a disk that fails. After 30 s of the first, new requests, other cells' requests and `/health` get a 503. Open requests finish.
- **Test:** `no_key_outlasts_its_file_by_long_and_all_return_with_it` in crates/api.
- **Cost, and what else was weighed:** a router without its file is out of service. Each reading opens the file once more.
