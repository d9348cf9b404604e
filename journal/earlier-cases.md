# The cases of earlier tests, run against 0.3.0

We ran the cases of earlier independent tests (by models) against a quick build of 5f42be19. Each is a script that showed one fault, and exits with 0 once that is gone.
None found a leak, a wrong answer or a loss. Two missed a target for overload, one of them in one run of two.

| Of 382 cases | Count |
|---|--:|
| Hold | 355 |
| Obsolete by a ruling | 7 |
| Failed in their set-up at c50942ea too | 4 |
| Not run, since they need a build from before c50942ea | 12 |
| Show a known issue | 2 |
| Miss a target for overload | 2 |

The cases that need a live vLLM are not among these, and did not run. Most of those that hold [ran again on the released binary](#on-the-released-binary).

**Method.** Each case had its own network and processes. Up to about 30 shared six cores with compilers, and those about overload ran one to three at a time.
A wrapper gave nodes that start by hand their cluster's id, ran `init` once, and added `--expect-model`.

## Those that hold

The first pass had 371 cases, of which 285 held and 86 failed. Most of those lacked a flag that the changelog now asks for, such as an engine's owner, or met a mistake of our wrapper. These needed more:

| Case | What we changed, and why |
|---|---|
| `rotation_revokes_colleagues` | It looks for keys' hashes, since the file no longer has the keys |
| `no_room_for_answer`, `long_prompt_gets_small_window` | The name has one window, so we declared the larger. Left alone it is the smaller, which `/v1/models` then lists |
| `lost_cell_gives_final_errors` | Its engines have equal windows, so only its checks of tenants and versions remain |
| `large_bodies_cut_streams`, `template_stalls_router` | Their engine made every stream endless, and whole responses are now made from streams |
| `late_store_repeats_old_purge`, `full_restart_leaks_engine_cache` | They run `init` again after losing every ledger in reach. Without that, the router serves nobody |
| `joined_routers_meet_only_each_other` | It gives `--cluster-id`, without which `up` waits for the other host |
| `full_disk_cuts_linked_tenants_file` | Its link is symbolic, since a hard one is refused |
| `going_back_undoes_removal` | It goes back to c50942ea, which refuses the folder |
| `hand_over_no_longer_erases` | It looks for an upgrade step, which is now in [the earlier releases](earlier-releases.md) |
| Two cases of the chart | Their stand-in for Kubernetes runs Jobs |

**A pass can be empty.** Eight cases held only because their first request was refused, or because no adapter was offered. We found them by their figures, and by counting the 403s in 122 cases with engines. They hold with an owner or `--trust-engine-adapters` too.

**Four failed on crowded cores.** `decode_pileup` failed 150 of 700 requests among 18 cases, and none among three. `overload_hurts_begun_sessions` had an extra wait of 1.71 s, and then 0.03 s.
`hot_prompt_stays_on_one_worker` twice got no answer to its first prompt, which takes 21 s of a core. It then held, side by side with c50942ea. `congestion` refused 48% among 18 cases, and nothing when nearly alone. Apart from those, `starved_hosts_slow_every_stream` once could not start on a full disk.

## Obsolete

| Case | Ruling | The test that replaces it |
|---|---|---|
| `linked_backup_hides_old_mount`, `rotate_succeeds_but_mount_keeps_key`, `leftover_original_orphans_mount`, `stale_link_is_unreported` | A tenants file that is mounted alone or hard-linked is refused at the start | `test_a_file_that_is_hard_linked_or_mounted_alone_is_refused` |
| `bad_file_keeps_renamed_keys` | A file with a mistake revokes only keys that are gone or in comments | `test_a_bad_file_revokes_keys_that_are_gone_or_in_comments_and_changes_nothing_else` |
| `killed_root_restore_stops_store` | A set-up may be refused to end a loss: root cannot restore another user's store | `test_root_is_refused_where_the_store_is_another_users`, `test_a_kill_at_any_step_of_a_restore_leaves_all_that_was_there_or_all_of_the_backup` |
| `foreign_backup_bars_engines` | The same: another cluster's backup is refused. Its engine also has no owner | `a_restored_folder_is_the_disk_that_it_was_or_a_new_one_and_never_the_backups` |

We read each test, and each is strict about the new rule. But **the rule for a file with a mistake promises less than c50942ea did.** A key that is moved under an unknown setting, such as `revoked_keys`, stopped working in 1 s. It now works until the file is mended, with an alert.

These four never reached their subject at c50942ea either:

| Case | The test of its subject |
|---|---|
| `purge_spares_mixed_engine`, `restart_forgets_leak` | `test_an_engine_that_has_leaked_among_tenants_serves_nobody_until_it_is_emptied` |
| `fast_clock_undoes_purge` | `test_a_purge_ends_a_cache_that_its_router_had_not_heard_of`, `test_a_fast_clock_does_not_undo_a_later_definition_that_is_confirmed` |
| `split_reports` | `test_usage_and_charges_are_the_prefillers_and_tenants_stay_apart`, `test_two_aborts_do_not_fail_a_request` |

## Not run

Tests of recorded folders, and of the migration, cover most of these.

| Case | Test |
|---|---|
| `stored_by_020` | `test_every_block_that_a_release_stored_is_held_and_passes_its_check`, `test_usage_shares_and_spooled_lines_are_whole` |
| `going_back_after_purge`, `going_back_drops_used_blocks` | `test_the_old_records_are_kept_and_earlier_programs_are_barred`. It checks the files that bar them, and runs no old program |
| `upgrade_deletes_backup` | `an_operators_copies_are_left_alone` |
| `purge_zeroes_other_tenant` | `test_blocks_that_name_no_owner_outlast_purges_and_removals_of_other_tenants` |
| `migrate_revives_removed_tenant` | `test_a_migration_does_not_bring_back_a_tenant_that_was_removed_before_it` |
| `migrate_takes_old_secrets_ids` | `folders_of_an_earlier_secret_are_passed_over_under_up_and_otherwise_refused` |
| `second_upgrade_migrates_stale_ledger` | `the_last_ledger_that_an_earlier_release_wrote_counts` |
| `unread_roster_gives_cache_to_successor` | `a_roster_or_a_list_of_nodes_that_cannot_be_read_is_not_absent` |
| `migrate_drops_second_cache` | `of_rival_caches_the_one_in_use_is_kept`. That is less than the case asks, as the changelog says |
| `upgraded_router_needs_founder` | `test_a_node_exits_at_an_old_folder_and_names_the_command`. The flag is gone |
| `upgrade_store_by_store` | None. The fault is 4998ff3's, and its upgrade step says to stop stores together |

## Still failing

| Case | Figure | Why |
|---|---|---|
| `silent_prefill` | No byte for 26 s, and 25 s at c50942ea | The known issue `sliced_prompt_has_no_keep_alives` |
| `long_answers_refuse_quiet` | 6 of 6 refused, as at c50942ea. None with `--engine-seats` | The known issue `uncounted_seats_all_fill` |
| `lost_region_slows_survivors` | 26.4% of displaced turns refused, against a limit of 22.8%. The survivors' own were never refused, and their worst p90 was 0.97 s | Not traced. [An earlier run](finding-copies.md#without-copies) refused 21.4%, and missed the survivors' limit of 1 s |
| `busy_router_queues_before_shedding` | At twice its peak, a router kept 55% of 796 chats a second, against a target of 60%. A second run kept 96% of 694. Every request had a response in 10 s | [Admission swings](router-shedding.md#what-is-left), we suppose. An earlier run kept 72% |

## On the released binary

343 of the cases ran once more, against the static, profile-guided binary of 2a5729a4, and **all 343 held.** They had the same wrapper and changes. One is `long_answers_refuse_quiet`, which holds only because it was given `--engine-seats 8`.

The other 39 did not run again. Thirteen held before but need quiet cores, and two are the misses under overload. The other 24 are the obsolete ones, those that fail in their set-up or need an old build, and `silent_prefill`.
We did not repeat the search for empty passes.
