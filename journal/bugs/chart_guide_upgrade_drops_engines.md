# chart_guide_upgrade_drops_engines

- **Found by:** an independent test (by a model).
- **How it showed:** the guide's upgrade command put the image and the engines' selector back to their defaults.
- **Cause:** its install command gave those with `--set`, and its upgrade gave only a file.
- **Fix:** both commands take the same file.
- **Test:** `test_the_guide_installs_and_upgrades_with_the_same_values`.
- **Cost, and what else was weighed:** none.
