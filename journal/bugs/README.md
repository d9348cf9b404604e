# Bugs

Each page says how a bug showed, its cause, and its fix. The [known issues](../../README.md#known-issues) are those that are still open.

## The client API and conversions

- [A chat that was made from a stream differed from the engine's own](assembled_chat_differs_with_tool_parser.md)
- [A bare `</think>` cut an earlier answer](bare_tag_cuts_answer.md)
- [A call that ran out after its name looked finished](call_cut_after_name_looks_whole.md)
- [An unstreamed call that vLLM had cut or aborted arrived as a finished one](call_cut_at_engines_own_limit.md)
- [A call that a stop sequence had cut arrived as a finished one](call_cut_by_stop_looks_whole.md)
- [A call that one of the request's `stop_token_ids` had cut arrived as a finished one](call_cut_by_stop_token.md)
- [Any client got Codex's exemptions](codex_rules_not_honoured.md)
- [An unstreamed answer that continued the client's text arrived as reasoning](continued_answer_becomes_thinking.md)
- [A continued answer's stream comes at once](continued_stream_comes_at_once.md)
- [gpt-oss did not continue an answer, and its stream gave reasoning as text](continued_stream_gives_reasoning_as_text.md)
- [Templates cut past answers and calls at tags that they only mentioned](cut_at_tag_in_call.md)
- [A call that ran out at a smaller engine's window looked whole](cut_call_at_smaller_window.md)
- [A call that ran out in a parameter arrived as a finished one](cut_call_with_whole_json.md)
- [A cut call looked finished where vLLM gives no usable ids](cut_call_without_ids.md)
- [A cut response without a length looked whole](cut_response_ends_at_close.md)
- [A template that prints the date broke resends and resumes](dated_template_breaks_resume.md)
- [A converted request was written for one kind of engine, and sent to another](dialect_of_other_engines.md)
- [A disconnect went unnoticed behind unread bytes](disconnect_not_noticed.md)
- [A drain broke the answers of Python's HTTP/2 client](drain_breaks_sdk_over_h2.md)
- [A draining router cut off the end of an HTTP/2 answer](drain_cuts_h2_tail.md)
- [A dropped text was missed if its words came again](dropped_text_comes_again.md)
- [Without `--tokenizer`, nobody noticed what an engine's template left out](dropped_text_unseen_without_tokenizer.md)
- [An empty `lora` got 400](empty_lora_refused.md)
- [An empty turn from the user made the last answer a prefill](empty_user_turn_becomes_prefill.md)
- [The bridge misjudged vLLM's end token](end_token_misjudged.md)
- [Streams lost the engine's trailing fields](fingerprint_dropped.md)
- [One tenant's first request held up every other beside a large file](first_request_stalls_router.md)
- [A full engine never teaches its end token](full_engine_never_teaches_end_token.md)
- [An unstreamed call of 0.6 MB was refused as over 16 MiB](gathered_answer_too_long.md)
- [Unstreamed answers with tools lost text or got wrong calls](gathered_stream_garbles_answers.md)
- [`Expect: 100-continue` got no 100 over HTTP/2](h2_expect_continue.md)
- [HTTP/2 refusals became resets](h2_refusals_are_reset.md)
- [A router's own pause counted as its client's stall](h2_stream_cut_after_pause.md)
- [A client that shut down its sending half got no response](half_closed_client_gets_nothing.md)
- [Inline reasoning leaks into an earlier answer](inline_reasoning_leaks_into_answer.md)
- [A client with no key took all the places for refusals](keyless_client_takes_all_refusal_places.md)
- [A burst of large requests or responses closed a link](large_bodies_cut_streams.md)
- [llama.cpp read converted requests in its own way](llama_drops_forced_tool.md)
- [llama.cpp ignored a forced call if its template had no calls](llama_ignores_required_call.md)
- [llama.cpp refused or misread four kinds of converted request](llama_misreads_converted_requests.md)
- [On llama.cpp a stop sequence looked like the end of a turn](llama_stop_sequence_is_end_turn.md)
- [Switching thinking got a 400 from vLLM with Mistral's own tokeniser](mistral_refuses_switches.md)
- [An answer whose model broke down looked complete](nan_stop_looks_complete.md)
- [The effort `none` left thinking on](no_effort_turns_thinking_on.md)
- [Streamed thinking had no `signature_delta`](no_signature_delta.md)
- [Odd chunks hid reasoning, ended an unfinished choice or broke a stream](odd_engine_chunks.md)
- [An older Codex was refused](older_codex_is_refused.md)
- [The router refused its own output, and text after a result](own_output_is_refused.md)
- [SmolVLM's and Idefics' templates refused converted requests](parts_only_template_refuses.md)
- [Past calls reached the engine rounded or emptied](past_calls_are_changed.md)
- [A prefill was cut inside the template's end marker](prefill_found_in_end_marker.md)
- [Two kinds of session with `</think>` were refused on every turn](quoted_think_tag_ends_session.md)
- [A refused body was quoted to the next request](refused_body_reaches_next_request.md)
- [A prompt that was answered once aborted the router the second time](remembered_prompt_kills_router.md)
- [Results that came back in another order answered the wrong calls](results_out_of_order_swap_calls.md)
- [A false event id had a whole prompt tokenised on an I/O thread](resume_reads_prompt_on_io_thread.md)
- [SGLang answered the start of a long prompt, with status 200](sglang_cuts_prompt.md)
- [On SGLang, an unstreamed call that a stop had cut arrived as a finished one](sglang_hides_stop_in_call.md)
- [Small frames for reset streams ended an HTTP/2 connection](small_late_frames_end_connection.md)
- [A small router refused legal bodies](small_router_refuses_legal_body.md)
- [White space after a moved call can be lost](space_after_moved_call.md)
- [White space made a call that the model never made](space_in_call_arguments.md)
- [The turn after a stop sequence missed on llama.cpp](stop_cut_makes_next_turn_miss.md)
- [Streamed Messages passed on arguments that were no JSON object](streamed_arguments_pass_raw.md)
- [One chat overflowed a router's stack, and others held its threads](template_overflows_stack.md)
- [Templates still dropped text of answers that had tags of reasoning](text_around_inline_reasoning_is_dropped.md)
- [An answer that quoted `</think>` lost its start in the next prompt](text_before_think_tag_is_dropped.md)
- [With thinking turned off, a model that always thinks gave its reasoning as the answer](thinking_off_leaks_reasoning.md)
- [Switching thinking on cut an earlier answer](thinking_switched_on_cuts_answer.md)
- [The tokeniser kept its largest working memory for good](tokeniser_keeps_scratch.md)
- [Two tools became one](tool_names_collide.md)
- [Tools or their descriptions were left out of the prompt, with status 200](tools_never_reach_model.md)
- [A whole call that a stop sequence followed was reported as having run out](whole_call_before_stop_looks_cut.md)

## Keeping tenants apart on engines

- [A barred engine looked healthy](barred_engine_looks_healthy.md)
- [An engine that ignores salts passed the trial](busy_engine_passes_salt_trial.md)
- [A stranger's cancelled prompt went unnoticed](cancelled_prompt_hides_from_bridge.md)
- [An engine outlived every record of its one tenant](engine_outlives_every_record.md)
- [Forgetting an engine forgot its namesake in another cell](forget_strikes_other_cells_engine.md)
- [A fresh engine without counters was refused](fresh_engine_without_counters_is_refused.md)
- [A fresh SGLang that takes pictures was refused](fresh_sglang_vision_model_is_refused.md)
- [After a full restart, an engine served a former holder's and a purged tenant's blocks](full_restart_leaks_engine_cache.md)
- [A killed bridge misses an engine's other users](killed_bridge_misses_other_users.md)
- [A cache behind an engine leaked until a later trial](late_cache_passes_salt_trial.md)
- [A name's next holder hit the last one's prompts after a late leak](late_leak_forgets_holder.md)
- [A connector's events told one tenant of another's prompt](offload_events_cross_tenants.md)
- [A new bridge beside an old plug-in barred every tenant](old_plugin_bars_tenants.md)
- [An old router vouched for a used engine](old_router_vouches_for_used_engine.md)
- [A retrial forgot that a cache held several tenants' prompts](pause_forgets_mixed_cache.md)
- [A purge never ended if one engine was the only node](purge_of_only_engine_never_ends.md)
- [On an engine that ignores salts, a purge locked its tenant out and was not true](purge_on_one_tenant_engine.md)
- [A purge passed a mixed engine whose bridge was lost](purge_passes_lost_mixed_engine.md)
- [A purge passed an engine whose bridge had stopped](purge_passes_stopped_bridge.md)
- [A bridge that reached no router was taken for a stranger](restart_without_router_bars_engine.md)
- [A restarted bridge recorded no rest](restarted_bridge_never_rests.md)
- [Requests got 503 during a retrial](retrial_refuses_requests.md)
- [A full engine that fell silent for 2 s gave every tenant 403](retrial_undoes_pass.md)
- [A returning cluster hit another tenant's prompts](returning_cluster_hits_other_tenant.md)
- [A salted request fitted no engine, or was refused during a restart](salted_chat_fits_no_engine.md)
- [One error decided what lies behind an engine](server_info_error_passes_store.md)
- [A slow /metrics page refused tenants](slow_metrics_refuse_tenants.md)
- [A swap went unseen if the engine gave no start time](swap_without_start_time.md)
- [Checks at each change of tenant overloaded engines, and hid waits](tenant_changes_overload_engines.md)
- [A pod with one tenant waits for the API server under its next bridge](takeover_needs_api_server.md)
- [A bridge's test failed one time in ten under load](trial_of_passing_by_chance.md)
- [Another router's welcome ended the link to a paused one](trial_reaches_other_router.md)
- [Two clusters' bridges shared a default folder](two_clusters_share_default_folder.md)
- [An upgrade after a rollback barred an engine](upgrade_after_rollback_bars_engine.md)
- [A picture's id reached the engine](uuid_survives_odd_key.md)
- [Two versions shared a cache that ignores salts](versions_share_saltless_cache.md)

## Tenants' keys and identity

Most of these came from inferring who holds a name, which [declared identity](../identity.md) has superseded.

- [A revoked key worked while the file kept changing, and after a pause](busy_file_keeps_revoked_key.md)
- [A deleted tenant's cache stayed on disk](deleted_tenant_keeps_cache.md)
- [Early request spares revoked key](early_request_spares_revoked_key.md)
- [Empty first store empties caches](empty_first_store_empties_caches.md)
- [Empty store hides every stored cache](empty_store_hides_every_stored_cache.md)
- [A store with another cluster's disk turned every cache cold](foreign_disk_empties_caches.md)
- [The seeded histories fail beyond their usual seeds](further_seeds_find_leaks.md)
- [A hand-over to a revoked key that reads just like a rotation gives it the cache](hand_over_looks_like_rotation.md)
- [Idle old router empties caches](idle_old_router_empties_caches.md)
- [Ordinary edits of keys stopped the cluster](key_history_stops_cluster.md)
- [Key put back at new router loses cache](key_put_back_at_new_router_loses_cache.md)
- [A later tenant named `default` got the cache of clients without keys](keyless_cache_goes_to_listed_default.md)
- [A router that is killed while it disagrees costs the tenant its cache at a later rotation](killed_router_bars_later_keys.md)
- [A lagging file erased a tenant whose old key had been put back](lagging_file_erases_retried_rotation.md)
- [Files that lag by two steps or more swell the ledger](lagging_files_swell_ledger.md)
- [Lagging router restores revoked key](lagging_router_restores_revoked_key.md)
- [A router that lags and then skips a rotation's overlap costs the tenant its cache](lagging_router_skips_overlap.md)
- [An edit of a large tenants file stalled every tenant, and revoked keys late](large_edit_stalls_requests.md)
- [A router with a large tenants file stalled just after it was ready](large_file_is_read_twice.md)
- [A node read its whole ledger again a second after its start](large_ledger_is_read_twice.md)
- [A ledger over 32 MiB kept every node from linking](large_ledger_stops_cluster.md)
- [The only tenant was deleted, and its key still worked](last_tenant_keeps_its_key.md)
- [A lagging file gave a revoked key the last holder's cache](late_addition_restores_revoked_key.md)
- [A late reading of a key's addition undid its revocation](late_reading_restores_revoked_key.md)
- [A late store's older cache hid a warm one](late_store_hides_warm_cache.md)
- [A late store keeps a replaced holder's blocks for an hour if a key was added before the hand-over](late_store_keeps_replaced_holder.md)
- [A rotation lost the cache of a store that was late after a full restart](late_store_misses_rotation.md)
- [A rotation that begins during a full restart loses a late store's cache](late_store_misses_rotation_begun_while_down.md)
- [The ledger grew with every name that had ever been listed](ledger_grows_for_ever.md)
- [A key got 401 while a large edit moved it to another name](moved_key_gets_401.md)
- [Another cluster's store erases a tenant that was deleted from that cluster's file](moved_tenant_erased_by_old_disk.md)
- [A name's next holder got the last one's cache](name_handed_over_between_reads.md)
- [A new holder gets the last one's cache if that one's key is listed again](new_holder_falls_back_to_old_cache.md)
- [A new router took an upgraded tenant's cache out of reach](new_router_voids_upgraded_caches.md)
- [A router's old readings took a new holder from its key](old_readings_are_replayed_into_new_holder.md)
- [An earlier release's store that linked first gave a new holder the last one's cache](old_store_first_gives_cache_to_new_holder.md)
- [An earlier release's store that joined after a hand-over gave the new holder the last one's cache](old_store_gives_cache_to_new_holder.md)
- [A retried rotation loses the cache if no router read both attempts](put_back_at_newer_router.md)
- [Quick edits of one tenant's keys lost its cache, and overloaded routers](quick_edits_lose_cache.md)
- [A holder that began beside a stale file was never erased](replaced_holder_is_never_erased.md)
- [A replaced holder's blocks wait an hour beside a killed router](replaced_holder_waits_an_hour.md)
- [A router's restart erased the tenants that another router's file did not have yet](restart_beside_lagging_router_erases_tenant.md)
- [Restart spares revoked key](restart_spares_revoked_key.md)
- [A hand-over that a restored router reads first is erased only after an hour](restored_router_delays_erasure.md)
- [A router that missed a whole rotation loses the cache if it is the first to read the next key](restored_router_erases_rotated_tenant.md)
- [A router that came back erased a live tenant's cache, or revived an ended one](returning_router_erases_rotated_tenant.md)
- [A revocation counts for nothing at a router that missed the key's addition](revocation_read_by_restarted_router_is_ignored.md)
- [A key that was revoked unseen got the cache when the name was handed to it](revoked_key_inherits_cache.md)
- [Rolled back rotation loses cache](rolled_back_rotation_loses_cache.md)
- [A rotation goes cold if a router finds its last step at its start](rotation_finished_at_start_goes_cold.md)
- [Two rotations lose the cache beside a file that is two steps late and then skips](second_rotation_with_lagging_file_loses_cache.md)
- [An earlier holder's blocks stayed while its name had no keys](shut_out_name_keeps_earlier_holder.md)
- [Sign-ups cost other tenants their caches in an earlier release's late store](signups_cost_old_caches.md)
- [Slow link revives last holder](slow_link_revives_last_holder.md)
- [A stale file excused a hand-over to a revoked key](stale_file_restores_revoked_key.md)
- [Stale new router erases rotated tenant](stale_new_router_erases_rotated_tenant.md)
- [A router that missed a rotation before the upgrade costs the tenant its cache](stale_old_folder_loses_cache_at_upgrade.md)
- [A reading from before a pause or a restart spoils a rotation](stale_reading_breaks_rotation.md)
- [A router that stood still just after reading a request refused it late](stall_between_read_and_stamp.md)
- [Quick edits that put keys back lose a tenant's cache](toggled_keys_lose_cache.md)
- [A request bounced between two full holders, beside an idle worker](two_holders_hand_back.md)
- [A hand-over while the router is replaced gives the new holder an earlier release's cache](unseen_hand_over_gets_old_stores_cache.md)
- [Folders of 505a473 were taken for damaged](upgrade_drops_ledger.md)
- [A tenant that was shut out when 4998ff3 stopped loses its cache in the upgrade](upgrade_drops_tenant_that_was_shut_out.md)
- [A request that waited at a router reached a cache that had changed hands, or been purged](waking_router_serves_replaced_holder.md)

## Purges and removals

Removing an entry no longer erases anything, so [declared identity](../identity.md) has superseded many of these fixes.

- [A removal of over 1,024 names at once misses a late store](clean_up_misses_late_store.md)
- [A large clean-up missed an earlier release's store that joined later](clean_up_spares_old_store.md)
- [One flipped bit in a segment's last head fails every purge for ten minutes](corrupt_last_head_blocks_purges.md)
- [One deleted segment kept a purge from all later ones](deleted_segment_stops_purges.md)
- [A fast clock undid a later purge or removal](fast_clock_undoes_purge.md)
- [`up` with fewer stores left a folder that a confirmed purge missed](fewer_stores_escape_purge.md)
- [Going back a release gave a removed tenant's cache to the next holder](going_back_forgets_removal.md)
- [A late edit, or another cluster's store, emptied a live tenant's cache](lagging_router_removes_again.md)
- [A store that was late after a full restart never heard of a removal](late_store_misses_removal.md)
- [An old purge cut streams when a store joined late](late_store_repeats_old_purge.md)
- [A tenant that is deleted as every router loses its folder is not erased](new_router_misses_removal.md)
- [A store that missed a purge kept the blocks after a change of the secret](new_secret_forgets_purge.md)
- [A new cluster secret made a router forget its tenants](new_secret_forgets_removal.md)
- [A purge succeeded at a router that no node could reach](purge_at_cut_off_router.md)
- [`purge KEY` erased nothing, and wrote the key to three files](purge_by_key_erases_nothing.md)
- [A purge failed because a router stopped meanwhile](purge_fails_beside_draining_router.md)
- [A purge leaves blocks that were converted from 674b11b](purge_leaves_copies.md)
- [A purge was confirmed while the engines' files were away](purge_misses_folder_that_is_away.md)
- [A purge misses a secret that no running node remembers](purge_misses_forgotten_secret.md)
- [A purge of an empty name, or of a key with its line's end, succeeded and erased nothing](purge_of_a_slip_succeeds.md)
- [A store confirmed chunks while it read its folder again, and forgot them](purge_reopening_drops_moved_blocks.md)
- [A purge put an error after the end of an engine's stream](purge_sends_error_after_done.md)
- [A purge succeeded without a store that was handing its blocks over](purge_skips_leaving_store.md)
- [A purge was confirmed with records not zeroed](purge_unlinks_without_zeros.md)
- [An absence of a second deleted a tenant's cache](purges_hurry_removal.md)
- [A removal missed a late store if one of the tenant's keys had been revoked first](removal_after_revocation_misses_late_store.md)
- [Deleting a name missed a cache that a late router had begun after a hand-over](removal_misses_late_routers_holder.md)
- [Converted blocks stayed on disk when all their heirs had been removed](removed_heirs_stay_on_disk.md)
- [Removing a name that never had a block erases the converted cache](removed_stranger_erases_converted_blocks.md)
- [A removed tenant's resume once got 400, not 401](removed_tenants_resume.md)
- [Deleting many tenants that had never sent a request stalled the cluster](removing_idle_tenants_stalls_cluster.md)
- [`up --advertise` left its stores' folders behind, and a purge missed them](renamed_up_undoes_purge.md)
- [Resuming a stream after a purge got a 400](resume_after_purge.md)

## Stores and block secrets

- [A new segment took the number of an absent one](absent_segments_number_is_taken.md)
- [Blocks that an adapter had touched were stored as the base model's](adapter_taints_stored_blocks.md)
- [Other users could read the blocks](block_files_readable_by_all.md)
- [A bridge with another block secret was named nowhere](bridge_with_other_secret_is_not_named.md)
- [Cleaning starved the queue, so a clean stop lost writes](cleaning_starves_queue.md)
- [One failed read during a conversion deleted the database](conversion_read_error_deletes_database.md)
- [A store passed its size in three ways](copies_pass_disk_allowance.md)
- [A store kept its credit for records that had been overwritten](credit_on_a_damaged_store.md)
- [Four ways in which a store stopped taking blocks](engine_blocks_fill_disk_for_good.md)
- [A failed sync was retried, and then counted as done](failed_sync_counts_as_done.md)
- [A store claimed blocks whose files were missing](fileless_blocks_are_claimed.md)
- [A slowly filling disk drained the store](filling_disk_drains_store.md)
- [A store that no worker could reach counted as healthy](foreign_certificate_store_joins.md)
- [Going back to 4998ff3 lost converted blocks](going_back_drops_used_blocks.md)
- [A handover gave up early, was killed early, or was confirmed early](handover_gives_up_silently.md)
- [A prompt that came just as a store exited missed some chunks](hit_lost_as_store_exits.md)
- [A hung disk took every thread for engines' links](hung_disk_takes_bulk_threads.md)
- [A kill in the middle of a move, and then a power cut](kill_in_a_move_then_power_cut.md)
- [A lone worker with another block secret wrote over stored blocks](lone_wrong_secret_replaces_records.md)
- [A store that had started 257 times never wrote again](many_starts_wedge_store.md)
- [A file that was away for three seconds cost every block](missing_heads_deletes_records.md)
- [A worker that was under 3 s old went on using a store that had stopped](new_worker_keeps_stopped_store.md)
- [Writes during a restore took the ids of the runs that were missing](new_writes_take_returning_ids.md)
- [Two passing read errors deleted healthy blocks](passing_errors_delete_blocks.md)
- [A store evicted its own blocks while it held provisional ones](provisional_not_evicted_first.md)
- [Blocks were evicted for a file that was then refused](refused_engine_blocks_drain_store.md)
- [A replaced store's blocks were evicted first, although they were in use](removed_stores_used_blocks_go_first.md)
- [An older duplicate deleted a newer run and all that hung from it](repaired_segment_deletes_newer.md)
- [A replacement of just the same size can lose a chunk of engines' blocks](replaced_store_leaves_engine_blocks.md)
- [A restarted router with a divided index misses a store's blocks](restarted_router_misses_store.md)
- [A router's restart let an outvoted worker at the stores](router_restart_lets_wrong_secret_in.md)
- [New saves hid that a folder was away](saves_hide_folder_that_is_away.md)
- [One tenant's short writes took another's share of a store](short_prompts_take_a_share.md)
- [A restarted store kept more engines' files than its size](small_stores_keep_too_many_files.md)
- [A smaller default size dropped a tenth of the blocks](smaller_default_drops_blocks.md)
- [A store did not say that its blocks were left](store_removal_drops_newest.md)
- [Replacing a store as documented lost a tenth of the blocks](store_replaced_at_ready.md)
- [A store that workers could dial, and not reach, counted as healthy](store_that_only_shakes_hands.md)
- [Two workers with one name and address replaced each other without end](twins_replace_each_other.md)
- [A briefly unreadable folder ended the store, and a linked one stopped `up`](unreadable_folder_exits.md)
- [With the size in a variable, `up`'s extra store evicted what it held](variable_shrinks_extra_store.md)
- [Engines of different layouts or secrets deleted each other's blocks](wrong_secret_bridge_replaces_blocks.md)
- [A worker with another block secret wrote over good records](wrong_secret_ruins_store.md)

## Restores into a running store

[The offline restore](../store-restore.md) has superseded most of these fixes.

- [A store guessed by timers whether missing heads would come](abandoned_restore_is_erased.md)
- [A backup's `loose-files` is believed after `cp`, and a start erases restored files](backups_loose_list_erases_files.md)
- [After a purge in the middle of a restore, the finished restore holds up purges](finished_restore_blocks_purges.md)
- [A store deleted a segment that was still being copied](half_copied_segment_is_deleted.md)
- [A long, steady restore lost the engines' files that came first](long_restore_loses_files.md)
- [An old purge erased other tenants' records during a restore](old_purge_zeroes_half_restored.md)
- [An old purge zeroed other tenants' blocks in a half-restored segment](old_purge_zeroes_neighbours_in_restore.md)
- [A purge zeroed other tenants' blocks while heads were being restored](purge_beside_heads_only_restore.md)
- [Another tenant's purge erased engines' files that were being restored](purge_erases_restored_files.md)
- [A confirmed purge left half a head on disk](purge_misses_half_a_head.md)
- [A purge missed records that had been copied back under a running store](purge_misses_records_restored_in_place.md)
- [A start in the middle of a restore erased engines' files](restart_erases_restored_files.md)
- [A restore under a running store left the backup's ledger for good](restore_leaves_stale_ledger.md)
- [New blocks during a restore push out a full store's newest files](restore_under_traffic_drops_newest.md)
- [A purge was confirmed while purged records that had been put back stayed on disk](restored_records_outlive_purge.md)
- [A purge zeroed other tenants' records if a restore stalled for 20 s](stalled_restore_is_zeroed.md)
- [Every start deleted the operator's backup](upgrade_deletes_backup.md)

## Models' names, adapters, versions and windows

- [`--model ADAPTER` beside SGLang gave the base model's answers](adapter_as_model_on_sglang.md)
- [A field that chose the adapter or the input was dropped](adapter_field_dropped.md)
- [The base model answered for an adapter](adapter_lost_with_bridge.md)
- [SGLang's base model answered for an adapter that was yet to be loaded](adapter_not_yet_loaded_on_sglang.md)
- [A canary got its share of an adapter's sessions, and of long prompts, a 503](canary_refuses_adapter.md)
- [One router's lost link gave a shared name to another model](cut_off_router_gives_name_away.md)
- [A dead engine's bridge held its name for good](dead_model_keeps_its_name.md)
- [Requests waited for a version whose last engine had died](dead_version_keeps_requests.md)
- [A restarted router gave a distant version's sessions away](distant_version_loses_sessions.md)
- [A model that had left made requests without `model` fail](gone_model_stays.md)
- [An SGLang that hid its settings could not be renamed](hidden_server_info_makes_model_an_adapter.md)
- [A chat with images got a small engine's 400](image_meets_small_window.md)
- [A correct `up --join` took the cluster down, and a failed `up` redefined the model](joining_up_brings_old_definition.md)
- [A reset link gave a version's sessions the other weights](link_reset_changes_weights.md)
- [A router with no folder and no `--join` took a misconfigured worker's definition](lone_router_takes_wrong_worker.md)
- [A long prompt went to an engine that was known to be too small](long_prompt_ignores_unknown_window.md)
- [When one version went, another's sessions changed their weights](lost_version_moves_other_sessions.md)
- [An answer was cut short on a small engine while a large one idled](no_room_for_answer.md)
- [An earlier release's trial folder redefined the cluster that it joined](old_trial_folder_redefines_cluster.md)
- [llama.cpp's other models became aliases of its first](other_models_taken_for_aliases.md)
- [A later worker took an engine's other name](own_name_takes_served_name.md)
- [`redefine` cut accepted streams](redefine_cuts_streams.md)
- [After `redefine`, a reset link cut an accepted stream](redefine_then_link_reset_cuts_stream.md)
- [A restarting router answered with another model](restart_answers_with_other_model.md)
- [A restarted router kept a share or a window that no engine had any more](restart_keeps_former_share.md)
- [A restart moved sessions, barred tenants and shrank the window](restart_sees_part_of_engines.md)
- [A restarted router withdrew an adapter that an engine still had](restart_withdraws_living_adapter.md)
- [A restarted router forgot a model whose workers were down](restarted_router_forgets_model.md)
- [Routers with different tokenisers gave different answers](routers_with_other_tokenisers.md)
- [A served name stuck to a model that had gone](served_name_sticks_to_gone_model.md)
- [Short chats were refused while smaller engines idled](short_chats_pile_on_largest.md)
- [Requests were refused just as their version fell silent](silent_version_refuses_requests_under_way.md)
- [A version's silent bridge got its sessions a 503](silent_version_refuses_sessions.md)
- [A clock that was seconds off decided between two definitions](slightly_fast_clock_redefines_model.md)
- [A wrong clock decided between two definitions](slow_clock_redefines_model.md)
- [One slow step gave a version's sessions the other weights](slow_step_changes_weights.md)
- [Each stall of a router refused a dead version's sessions for 7 s](stalls_keep_dead_version_awaited.md)
- [A starting router refused every model but the first to link](starting_router_refuses_second_model.md)
- [A version that had been stopped moved the sessions of the next](stopped_version_reshuffles_sessions.md)
- [A share that is unset stays while its version has no bridge](unset_share_stays.md)
- [An engine that does not tell its window never became ready](untold_window_never_ready.md)
- [Ending one canary moved the sessions of another](withdrawn_version_moves_other_sessions.md)
- [A router that woke sent chats to small windows](woken_router_cuts_chats_to_small_window.md)
- [A router that woke from a pause gave requests other weights](woken_router_sees_part_of_engines.md)

## Engines' events, credit and blocks

- [An engine that stopped during a long prompt kept its credit](credit_during_long_prompt.md)
- [The middle of a hybrid model's chain stays credited after its state is evicted (open)](credit_in_a_hybrid_chain.md)
- [Credit outlasts five seconds where nothing tells of an eviction](credit_without_events.md)
- [The bridge misread valid streams and errors](crlf_events.md)
- [The benchmark's engine recognised our own slices](engine_spots_slices.md)
- [73 bytes on the events port aborted a bridge](events_port_crashes_bridge.md)
- [A rank on another host gets no credit](far_ranks_get_no_credit.md)
- [The plug-in made vLLM's forced reset fail](held_blocks_fail_reset.md)
- [One batch of events over 32 MiB ended credit](large_batch_ends_credit.md)
- [A lull ended all credit of an engine without events](lull_drops_all_credit.md)
- [An engine that returned with more ranks gave tenants 403](new_ranks_unnoticed.md)
- [An adapter's blocks passed their check on an engine whose adapter differed](newer_adapter_lent.md)
- [The first prompt after a takeover without replay now and then got no credit (fixed)](no_credit_after_blind_takeover.md)
- [Evicted blocks stayed credited, in two ways](offload_event_picks_wrong_group.md)
- [A bridge that started early missed some of SGLang's ranks for good](partial_loads_fix_wrong_ranks.md)
- [The plug-in accepted set-ups that it cannot vouch for](priority_seals_uncomputed.md)
- [The blocks after one that came back stayed without credit](returning_block_leaves_rest_uncredited.md)
- [Hits on another request's load count as wrong predictions](shared_loads_are_unforeseen.md)
- [Pages of one token swelled a bridge](token_pages_swell_bridge.md)
- [A prompt that the engine had truncated was credited whole](truncated_prompt_is_credited.md)

## Waits and stalls on engines

The fixes that guessed who waits in an engine were superseded by [the limit of seats](../engine-seats.md).

- [An unstreamed answer that began just before a pause of all nodes gets 503](answer_begun_just_before_pause.md)
- [An unstreamed answer that is seated just in time is refused while it runs](answer_seated_late_is_refused.md)
- [An answer is taken for the request that it passed](answer_taken_for_the_request_it_passed.md)
- [An idle engine's only batch got 429](batch_is_refused_by_idle_engine.md)
- [A bridge that ran out of open files took its engines for dead](bridge_out_of_files_drops_engines.md)
- [A bridge's short pause dropped an unstreamed answer](bridge_pause_drops_begun_answer.md)
- [A running answer is refused when its bridge wakes after its router](bridge_wakes_after_router.md)
- [Brief 503s end request at once](brief_503s_end_request_at_once.md)
- [A brief freeze of every engine refuses requests at once](brief_freeze_refuses_at_once.md)
- [An embedder that worked through a batch was called hung](busy_embedder_is_called_hung.md)
- [A hang beside another answer held an unstreamed request for 90 s](busy_engine_hang_holds_unstreamed.md)
- [A llama.cpp that was embedding as its bridge started never served](busy_llama_embedder_never_serves.md)
- [Requests behind a slow one followed it, and were refused](bystanders_follow_slow_request.md)
- [Cached prompt taken for hang](cached_prompt_taken_for_hang.md)
- [Before Linux 6.15, a cut of 7 s ended engines' streams](cut_ends_engine_streams.md)
- [A dead engine's work was listed as in flight after 7 s](dead_engine_in_flight.md)
- [Early repeats of the trial of salts slowed a busy engine](decode_pileup.md)
- [An answer that was being decoded was cancelled as waiting](decoding_answer_taken_for_waiting.md)
- [A running answer is refused if a later stream is preempted at once](early_preemption_refuses_running_answer.md)
- [A cut of 7 s that follows a short delay ended engines' streams](delay_before_cut_ends_streams.md)
- [A draining bridge lost the end of its last answer](draining_bridge_drops_last_answer.md)
- [Two ranks of one engine took both of a request's tries](draining_ranks_take_both_tries.md)
- [`/tokenize` failed for a model that only embeds](embedder_cannot_tokenize.md)
- [An embedding went to an engine whose window was too small](embedding_gets_small_window.md)
- [Ended choice hides running](ended_choice_hides_running.md)
- [A bridge did not follow a change of its engines' key](engine_key_is_read_once.md)
- [Unstreamed answers got 503 when their engine woke last from a common pause](engine_wakes_after_bridge.md)
- [Four engines' 503s ended a request beside an idle one](four_503s_beside_free_engine.md)
- [Half an emoji failed a batch of embeddings](half_emoji_fails_embeddings.md)
- [A bridge that took over gave away the reserved seat](handover_gives_away_reserved_seat.md)
- [A restart cleared the mark of a cache that was still mixed](held_request_reaches_next_process.md)
- [`1e999` in a count got 429 after 9 s](huge_number_waits_for_deadline.md)
- [Requests waited in a hung or full engine past ten seconds](hung_scheduler_holds_requests.md)
- [A hung SGLang rank stayed ready and credited](hung_sglang_rank.md)
- [Hung spare displaces live attempt](hung_spare_displaces_live_attempt.md)
- [An infill's second answer was cut, and neither was charged](infill_with_two_answers_is_free.md)
- [A request that kills bridges reaches more than two engines](killer_of_bridges.md)
- [A request held back from the last sound engine until that was full](last_call_finds_engine_full.md)
- [Streams that still take the last seat (partly open)](last_seat_gaps.md)
- [An unstreamed request still passed ten seconds in an overload](late_request_hides_behind_long_prompt.md)
- [Late to queue taken for seated](late_to_queue_taken_for_seated.md)
- [Three leads on live vLLM](leads_on_live_vllm.md)
- [Four leads on waits](leads_on_waits.md)
- [Three small faults with engines](llama_kept_awake.md)
- [A router's long pause cut engines' streams](long_pause_cuts_engine_streams.md)
- [A body with many fields froze a bridge](many_fields_stall_bridge.md)
- [New requests get 503 while a router is awake and its bridges are not](new_request_before_bridges_wake.md)
- [One legal request closed the link to every bridge](one_request_cuts_all_streams.md)
- [Engines without gauges or events lost long unstreamed answers](one_seat_engine_loses_long_answers.md)
- [Other requests' events extended a waiting stream's deadline](others_events_extend_deadline.md)
- [Others wait cancels answer](others_wait_cancels_answer.md)
- [After a hang had passed, a sound engine lost every long unstreamed answer](past_hang_cuts_unstreamed_answers.md)
- [A short pause ended an engine's stream](paused_reader_loses_engine_stream.md)
- [A preempted stream got a running answer refused](preempted_stream_cuts_running_answer.md)
- [An idle fleet refused long prompts and videos](probes_look_like_a_queue.md)
- [A small prompt stayed on a starved host until it was refused](prompt_stays_on_starved_engine.md)
- [A long prompt that ends unseen holds others until they are refused](quick_prompt_holds_others.md)
- [Two kinds of refusal in the fault check through bridges](refusals_through_bridges.md)
- [A retry was taken to have a seat because of its cancelled twin's blocks](retry_takes_twins_witness.md)
- [A running answer is refused after a long wait](running_answer_refused_after_long_wait.md)
- [A slow request's second ask holds up the next request (partly open)](second_ask_blocks_next_request.md)
- [A second, short stall of a router hid a long one](second_stall_hides_first.md)
- [The seeded mix of stalls now and then refuses a plain request (one cause fixed)](seeded_stalls_refuse_a_plain_request.md)
- [A split SGLang's pair is cut](sglang_pair_is_cut.md)
- [A ranking on SGLang was charged for too few tokens](sglang_ranking_is_undercharged.md)
- [A prompt was refused because its adapter was slow](slow_adapter_is_refused.md)
- [Slow grammars held up others at an idle engine](slow_grammar_blocks_others.md)
- [Slow request stalls many engines](slow_request_stalls_many_engines.md)
- [One slow step cut every stream of a fleet](slow_step_cuts_streams.md)
- [A step that ended before the last call kept a request on a slow engine](slow_step_skips_last_call.md)
- [A salt trial's long prompt gets requests refused at a very slow engine](slow_steps_refuse_lone_engine.md)
- [A small prompt at starved engines gets its first token after 10.5 s](starved_engine_earns_own_time.md)
- [A bridge's proof could be 4 s old, where the sum allowed 2 s](step_and_replay_add_up.md)
- [A small stream stayed in an engine with slow steps until it was refused](steps_of_two_seconds_keep_requests.md)
- [A stream of several answers hid the request that waited behind it](stream_of_several_hides_waiter.md)
- [A short prompt was refused behind a moved one, beside an idle worker](stuck_behind_displaced_prompt.md)
- [Two unstreamed hide a hang](two_unstreamed_hide_a_hang.md)
- [No other bridge took an engine that its own could not reach](unreachable_engine_has_no_bridge.md)
- [One unstreamed answer held back itself and its whole router](unstreamed_answer_blocks_router.md)
- [An unstreamed request waits minutes inside an engine](unstreamed_request_waits_unseen.md)
- [An unstreamed request waits behind a slow first step](waits_behind_slow_first_step.md)
- [Who waits in an engine](who_waits_in_an_engine.md)
- [A converted request was kept from engines that could serve it](wording_pins_request_to_dead_kind.md)

## Pauses, slow workers and failover

The fixes that guessed when to leave a slow worker were superseded by [racing a second attempt](../hedging.md).

- [An accepted stream could end in an error while new work was accepted](accepted_stream_behind_new_work.md)
- [Requests that were sent after a router's pause were refused after 4.3 s](aged_after_long_pause.md)
- [A batch job that had begun was refused beside an idle worker](begun_job_stays_behind_long_prompt.md)
- [Following a peer's compute counted as waiting](copy_from_computing_peer_counts_as_wait.md)
- [A crowd on one long prompt froze one worker after another](crowd_freezes_worker.md)
- [A router that was cut off while it shed load went on saying 429](cut_off_router_says_busy.md)
- [Unstreamed answers were thrown away for streams that had lost their worker](displaced_answer_is_refused_late.md)
- [A 0.2.0 router's streams were cut to make room for moved ones](displaced_stream_is_cut.md)
- [A long order's own way to a distant worker counted as silence](distant_order_taken_for_silence.md)
- [A job that seemed sure to be late moved to workers that stall more](doomed_job_moves_to_worse_worker.md)
- [A router that gets no CPU refuses late](frozen_router_refuses_late.md)
- [Streams ended in an error after a cut had healed](healed_cut_still_ends_streams.md)
- [A prompt stayed on a starved worker because the idle one's link had jitter](jitter_keeps_job.md)
- [A job stayed on a worker that stuttered until it was refused](job_stays_on_stuttering_worker.md)
- [A long prompt toured an idle fleet of equally slow workers, and was refused](long_prompt_tours_slow_workers.md)
- [After a vain move, a prompt that would be late shunned a sound worker](lost_bet_shuns_sound_worker.md)
- [A move from a stalling worker cut a stream that would have finished there](move_between_stalling_workers_cuts_stream.md)
- [A long prompt is refused when all workers have trouble in turn (open)](move_is_a_guess.md)
- [A moved stream was cut because a larger one had come first](moved_stream_behind_larger_one.md)
- [A stream is cut if its worker dies and all others are past their memory](moved_stream_finds_no_memory.md)
- [Moved streams were cut by a worker that had their whole prompt pinned](moved_streams_refused_their_pinned_prompt.md)
- [A job that would be just late stays on its second slow worker](nearly_late_prompt_stays_on_slow_worker.md)
- [A request stayed behind a slow link until its deadline](order_stays_behind_slow_link.md)
- [A router's pause put a deadline off twice](pause_counted_twice.md)
- [A woken router cancelled a request that had been served all the while](pause_counts_own_time_as_waiting.md)
- [After a pause, unstreamed requests waited in a full engine for as long as its answers lasted](pause_hides_waiting_requests.md)
- [A queued prompt was refused although another worker had come free](queued_prompt_ignores_free_worker.md)
- [A stream that nearly filled its worker could not be resumed](resume_needs_two_jobs.md)
- [A prompt stayed on its second slow worker, and its long answer was refused](second_slow_worker_keeps_answer.md)
- [A pause of one worker cut streams that would have finished had there been no other](silent_move_cuts_streams.md)
- [A long unstreamed answer was refused on a worker that was a little slow](slightly_slow_worker_keeps_long_answer.md)
- [Below one token in 9.3 s, no answer of two tokens could be had](slow_decode_cuts_stream.md)
- [A slow peer was waited for until the deadline](slow_peer_holds_request.md)
- [A slow peer costs 3 s at each branch of a shared prefix](slow_peer_is_paid_at_each_branch.md)
- [Slow links between routers made a prompt of 3 s take 9.3 s](slow_peers_stall_request.md)
- [A long prompt that would just make it is refused after a move to a slower worker](slow_prompt_leaves_for_slower_worker.md)
- [Slow prompt swaps places](slow_prompt_swaps_places.md)
- [A job never left a worker whose pauses were over 2 s apart](spaced_pauses.md)
- [A router that woke within the ten seconds refused after them](spared_small_prompt_is_late.md)
- [A distant router that kept stalling held limited requests for over 10 s](stalling_far_router_passes_ten_seconds.md)
- [A router that stalled now and then never left a frozen worker](stalls_hide_frozen_worker.md)
- [A job that was copying stayed on a starved worker](starved_copy_never_moves.md)
- [An unstreamed request with stop strings died with its llama.cpp](stop_sequence_loses_failover.md)
- [A stream ended in an error after three starved workers](stream_cut_by_three_starved_workers.md)

## Overload and fairness

[The new admission](../admission.md) has superseded the earlier of these fixes.

- [A backlog of batch work got an interactive burst shed](batch_backlog_sheds_interactive_burst.md)
- [A batch job was refused behind one session's turns, beside an idle worker](batch_job_starves_behind_turns.md)
- [A claim on memory got a prompt refused that fitted](claim_gets_fitting_prompt_refused.md)
- [A quiet tenant is now and then refused beside several floods (open)](cold_prompt_beside_several_floods.md)
- [Many tenants' first requests got everybody refused](first_requests_swamp_workers.md)
- [A flood counts against its tenant for 45 s](flood_is_remembered.md)
- [Floods took a quiet tenant's share of the caches](floods_take_shares.md)
- [The hold for the last seat gets a stream refused](hold_refuses_with_room.md)
- [A long hot prompt never spread](hot_prompt_stays_on_one_worker.md)
- [A tenant's only request is refused as a flood of long prompts begins](lone_request_refused_beside_long_flood.md)
- [The first long answers that fill a vLLM leave no seat for a quiet tenant](long_answers_refuse_quiet.md)
- [A quiet tenant's long prompt does not fit a small worker's reserve (open)](long_prompt_exceeds_reserve.md)
- [A long prompt can starve for memory even at one router](long_prompt_starved_at_one_router.md)
- [Newer small requests kept passing one that waited for memory](long_prompt_starved_of_memory.md)
- [Requests with several answers took the seats that were kept for quiet tenants](many_answers_take_reserve.md)
- [The first refusals of a mild overload take up to 3 s](mild_overload_refuses_slowly.md)
- [One shared block gave a batch job the top class for good](moved_stream_promotes_batch_job.md)
- [One moved stream shut its router's door for 10 s](moved_stream_shuts_door.md)
- [One router's trouble made sound routers refuse, or kept them from shedding](one_routers_blame_spreads.md)
- [One tenant's open streams keep another's flood from being shed](open_streams_shield_a_flood.md)
- [An overload moved jobs that were half computed](overload_moves_half_computed_jobs.md)
- [A patient tenant's oldest requests were passed until they were refused](patient_backlog_has_no_order.md)
- [A tenant with a long `max_wait_s` got a quiet one refused](patient_tenant_starves_quiet.md)
- [A worker with hundreds of tenants in its queue never caught up](queue_of_many_tenants_never_drains.md)
- [A quiet tenant's cold prompts were refused beside a mild flood of short jobs](quiet_refused_beside_short_flood.md)
- [An overload sheds unstreamed answers that are being decoded](running_answer_is_shed.md)
- [A job that had its memory claimed it again](running_job_claims_memory.md)
- [Requests that cannot hit piled up at the holder of their opening](scoring_piles_up.md)
- [Shedding outlasts a shortage where links have little headroom](shedding_outlasts_shortage.md)
- [With split prefill, a flood delays other tenants](split_flood_delays_others.md)
- [An overload of engines sheds later turns](turns_shed_on_engines.md)
- [A tenant with several long prompts gets half of its weight's share](weighted_tenant_refused_below_its_share.md)
- [Weights do not hold between short jobs and ones that take seconds](weights_are_inexact.md)

## Limits and the request log

- [vLLM gives the hits of only one prompt of a batch (partly open)](batch_hits_are_understated.md)
- [On llama.cpp a batch was charged as one of its prompts](batches_dodge_limits_on_llama.md)
- [A burst of long answers passes the output limit](burst_of_long_answers.md)
- [Some cancelled streams were charged far too little](cancelled_stream_undercharged.md)
- [A router that stopped cleanly lost answered requests' lines](clean_stop_loses_log_lines.md)
- [A step of the wall clock across a restart gave a fresh minute](clock_jump_gives_fresh_minute.md)
- [A stream paid for its prompt each time that it made room for another](displaced_stream_pays_for_every_turn.md)
- [A request that had ended got the next one refused](ended_request_is_still_open.md)
- [An engine's errors were logged with no cause, or as a token](engine_errors_logged_wrongly.md)
- [A failed stream's line had no cause](failed_line_has_no_cause.md)
- [A distant router gave a second minute after a pause](far_router_wakes_with_fresh_minute.md)
- [A file's first limit was given once at each router](first_limit_is_given_at_each_router.md)
- [A full disk tore the request log's lines](full_disk_garbles_log.md)
- [The router gave tokens and counts that only the engine knows](images_not_counted.md)
- [A kill tore the request log's last line, and spoilt the next](kill_tears_log_line.md)
- [Several answers still reached llama.cpp, which counts one](llama_batch_still_dodges.md)
- [A killed router lost finished answers' lines, and a dead worker's compute was not logged](log_loses_billed_work.md)
- [A request whose key moved during its upload was billed to the last tenant](moved_key_bills_last_tenant.md)
- [A name's new holder inherits the last one's minute of usage](new_holder_inherits_usage.md)
- [A request that was handed back hit the blocks of its own first try](own_first_try_counts_as_hit.md)
- [A request that moves between engines with one cache hits its own first try](own_try_in_shared_cache.md)
- [`open_requests` reached five of four while an arbiter was paused](paused_arbiter_overlaps_requests.md)
- [A router that woke threw away a stopped router's last changes](paused_router_drops_last_news.md)
- [A pause, a restart or two deaths gave tenants a second minute](paused_router_forgets_limits.md)
- [Between distant routers, an ended request still counted as open](receipt_wait.md)
- [A batch that was refused as it waited was charged in full](refused_batch_is_billed_in_full.md)
- [A client's request id named its request in vLLM](request_ids_collide.md)
- [A request stayed open for good after a link was reset](reset_link_keeps_request_open.md)
- [A rolling restart brought a refunded estimate back](restart_brings_estimate_back.md)
- [Resuming at the last token gave a whole answer for one token](resume_dodges_output_limit.md)
- [A cut stream was charged a token too many](role_event_charged.md)
- [With slow links between routers, a limited tenant was never answered](slow_arbiters_hang_request.md)
- [A log that nobody read stopped a router](stalled_log_hangs_router.md)
- [A cancelled stream was charged for its events, not its tokens](stream_interval_dodges_limit.md)
- [A sudden delay between routers let tenants pass their limit](sudden_delay_splits_limit.md)

## Cells

- [Forwarding took all cells to be alike](cells_that_differ.md)
- [Each cell counted a moved request afresh](cells_count_afresh.md)
- [A full cell refuses a stream that its client resumes there](resumed_stream_is_new_work.md)
- [Two cells each recorded another first tenant](two_cells_first_tenants.md)

## Commands, monitoring and links

- [A node that was restarted by its `argv` lost `up`'s variables](argv_forgets_variables.md)
- [A port that was out of range was taken for port 80](bad_port_means_80.md)
- [A bridge logged the prompt that an engine's error quoted](bridge_logs_prompt.md)
- [After a spike of delay, a brief loss on a distant link cut engines' streams](brief_loss_after_longer_route_kills_links.md)
- [Workers that stopped cleanly were called lost](clean_stop_called_lost.md)
- [A draining router was called live and ready](draining_router_called_live.md)
- [Stores' and workers' `/explain` ignored `model`](explain_ignores_model.md)
- [A router could abort as it stopped](explain_panics_stopping_router.md)
- [A request got 503 just before its model's first worker linked](first_worker_is_not_awaited.md)
- [`/health` gave 200 with every engine dead](healthy_without_engines.md)
- [Silent connections kept a cluster's nodes out](idle_connections_block_links.md)
- [A joining router took a misconfigured worker's definition](joined_routers_meet_only_each_other.md)
- [A router that was killed in its drain was said to have left](killed_while_draining_is_left.md)
- [Lighter messages starved a heavier one on a busy link](lighter_messages_starve_heavier.md)
- [A worker that stalled for a second at a time reported its full pace](long_stalls_look_healthy.md)
- [A byte-order mark padded a short secret](mark_pads_short_secret.md)
- [`up` replaced a link to a secret that was not mounted yet](missing_secret_is_replaced.md)
- [The manifest's new router joined only itself](new_router_ready_without_workers.md)
- [One cancelled request made an outage](one_cancel_is_an_outage.md)
- [A killed engine's scheduler kept the plug-in's socket](orphan_keeps_socket.md)
- [The page and the load report misled](page_misleads.md)
- [An alert paged for waits that a tenant had asked for](patient_tenant_pages.md)
- [A restarted node that was paused outlived a killed `up`](paused_restarted_node_outlives_up.md)
- [The digest of the weights did not cover what the engine had loaded](release_switched_during_start.md)
- [A node that was restarted by its argv outlived up](restarted_node_outlives_up.md)
- [New secrets and folders were not synced in their parents](secrets_folder_never_synced.md)
- [A round trip of over a second ended links, and with them engines' streams](slow_round_trip_kills_links.md)
- [`load` flooded whichever cluster had a dead folder's ports](stale_manifest_loads_other_cluster.md)
- [`purge --dir` purged another cluster](stale_manifest_purges_other_cluster.md)
- [`status` aborted on a very long name](status_aborts_on_long_name.md)
- [A store's secret also admitted a worker](stores_secret_admits_workers.md)
- [The cluster was healthy while a store held up every purge](stuck_purge_looks_healthy.md)
- [With TLS no node could link across 0.77 s](tls_never_links_at_distance.md)
- [An engine whose unstreamed clients all timed out was healthy](unstreamed_timeouts_are_healthy.md)
- [`up` sized its stores by the wrong disk](up_measures_wrong_disk.md)

## Tests, benchmarks and documents

- [Checks were loosened after they had failed](checks_loosened_after_failing.md)
- [The documents disagreed in 24 places](documents_disagree.md)
- [The fault check raised false alarms about tenants](harness_false_tenant_alarms.md)
- [The fault check missed a stream that was given up early](harness_misses_early_stream_error.md)
- [The README's headlines outran their data](headlines_outran_their_data.md)
- [An interrupted `load` called its open requests failures](interrupted_load_blames_cluster.md)
- [load left workers at its own --speed](load_leaves_workers_at_other_speed.md)
- [`load` called broken streams right](load_passes_broken_streams.md)
- [load waited in silence, and Ctrl-C threw the run away](load_waits_for_longest_answer.md)
- [The short fault run failed now and then](short_fault_run_falls_behind.md)
- [A minute of sessions was called sustained](short_sessions_called_sustained.md)
- [The simulator's tests passed with admission switched off](simulator_passes_without_admission.md)

## Since 0.2.0

- [A store whose disk was away looked healthy](absent_disk_looks_healthy.md)
- [A live split answer mixed two adapters](adapter_versions_mixed.md)
- [Adapters were billed as their base model](adapters_are_billed_as_base_model.md)
- [An adapter's probe keeps the base model out of an idle engine](adapters_probe_keeps_model_out.md)
- [Stores deleted copies that a new store had not taken](added_store_deletes_second_copy.md)
- [A list of aliases was read as one](alias_list_is_one_alias.md)
- [An alias answered for another cell's model](alias_takes_other_cells_model.md)
- [A backup succeeded without the engines' blocks](backup_leaves_out_absent_disk.md)
- [bad_file_keeps_renamed_keys](bad_file_keeps_renamed_keys.md)
- [bad_file_keeps_router_down](bad_file_keeps_router_down.md)
- [Batch work took memory that interactive work awaited at another router](batch_takes_memory_from_other_router.md)
- [block_comment_keeps_key](block_comment_keeps_key.md)
- [Blurred trials barred a sound engine](blurred_trials_bar_sound_engine.md)
- [Streams with a seed, a penalty or a grammar ended with their engine](bound_streams_cannot_move.md)
- [A moved stream doubled a budget's closing phrase](budget_phrase_written_twice.md)
- [A cache behind engines outlives every record](cache_behind_outlives_every_record.md)
- [A cell of canaries ignored their share](canary_cell_ignores_its_share.md)
- [A canary that starts in a second cell changes its sessions](canary_in_second_cell_swaps_sessions.md)
- [A canary stood in beside a sound cell](canary_stands_in_beside_sound_cell.md)
- [A canary at 1% answered every embedding](canary_takes_all_embeddings.md)
- [A canary at 1% answered every short prompt](canary_takes_all_short_prompts.md)
- [`status` hid a canary that rejected everything](canary_that_rejects_all_looks_sound.md)
- [A cell in an outage looked live](cell_in_outage_looks_live.md)
- [Requests were refused if their cell died ten seconds in](cell_lost_near_deadline_refuses.md)
- [Cells refuse a tenant that is within its `open_requests`](cells_refuse_under_open_limit.md)
- [chart_guide_upgrade_drops_engines](chart_guide_upgrade_drops_engines.md)
- [The chart kept engines from a name's next holder](chart_next_holder_is_barred.md)
- [chart_removal_closes_no_id](chart_removal_closes_no_id.md)
- [A rollback gave bridges a revoked engine key](chart_rollback_restores_engine_key.md)
- [chart_rollback_restores_keys](chart_rollback_restores_keys.md)
- [chart_undo_leaves_tenant_barred](chart_undo_leaves_tenant_barred.md)
- [chart_writes_file_that_routers_refuse](chart_writes_file_that_routers_refuse.md)
- [Weights that differ only in a chat's special tokens pass the probe](chat_tokens_tuning_passes_probe.md)
- [A `chmod` of a linked tenants file stops a router](chmod_while_down_stops_router.md)
- [A closed connection between cells ended every engine's stream on it](closed_cell_link_ends_engine_streams.md)
- [A closed link counted as a broken engine](closed_link_counts_as_broken_engine.md)
- [closed_output_aborts_removal](closed_output_aborts_removal.md)
- [Codex's web search and grammars were left out with no error](codex_demands_are_dropped.md)
- [Python's garbage collector froze the tests' engines](collector_freezes_rig.md)
- [A lost store cost hits although its copies were there](copy_on_other_host_is_not_read.md)
- [`/tokenize` gave another version's tokens](counts_ignore_version_header.md)
- [Stored blocks are named by every flag of the processor](cpu_flags_hide_stored_blocks.md)
- [A call that was cut was marked as complete](cut_call_after_text_looks_completed.md)
- [Requests are refused with room around a cell's loss](cut_cell_refuses.md)
- [Five runs of the cells' fault check (open)](cell_fault_runs.md)
- [The fault check took an eviction for a loss of stored blocks](check_takes_eviction_for_loss.md)
- [The fault check took a keep-alive for a garbled stream](check_takes_keep_alive_for_garble.md)
- [The fault check took a failed handshake for a removed key that worked](check_speaks_plainly_to_tls_router.md)
- [A cut link doubled a limit](cut_link_doubles_limit.md)
- [A router behind a rejecting firewall counted as stopped](cut_off_node_misses_purge.md)
- [A cut-off worker's work was reported as a hit](cut_off_try_counts_as_cached.md)
- [A damaged ledger kept a store from being restored](damaged_record_blocks_restore.md)
- [A damaged record was read as an empty one](damaged_record_loads_as_empty.md)
- [deleted_entry_lifts_models](deleted_entry_lifts_models.md)
- [An engine's leak was forgotten while its address was out of DNS](dns_blink_forgets_leak.md)
- [A drain or a fill that 0.2.0 took was lost with a folder](drain_of_0_2_0_is_not_in_ledger.md)
- [A drain was confirmed while the cell kept most sessions](drained_cell_keeps_stable_version.md)
- [A drained cell still answered](drained_cell_still_answers.md)
- [A version that drained multiplied the saturation](draining_version_multiplies_saturation.md)
- [An answer waits if its connection to the engine is silently dropped](dropped_engine_connection_hangs_answer.md)
- [Dropping `--founder` undid a rollback](dropped_founder_undoes_rollback.md)
- [Requests are blamed for a cell whose bridges die in turn](dying_cell_blames_its_requests.md)
- [An embedding was that of another tenant's image](embedding_gets_other_tenants_image.md)
- [A router with an empty folder believes its first stores](empty_router_believes_any_store.md)
- [An empty router folder undid a rollback that a store had saved](empty_router_undoes_rollback.md)
- [A bridge listed an engine as serving while it was on trial](engine_on_trial_listed_as_serving.md)
- [An engine's stream ends with its router](engine_stream_dies_with_router.md)
- [A name that was spelt with an escape hid the model from the choice of a cell](escaped_name_hides_model.md)
- [A renewed certificate was never read](expired_certificate_looks_healthy.md)
- [A removal that got 401 blocked a rotation](failed_remove_blocks_rotate.md)
- [A failed removal stopped a router that read a hard link](failed_remove_stops_linked_router.md)
- [An answer broke its strict schema, with status 200](final_answer_breaks_its_schema.md)
- [A format got a tool's definition of the same name](final_answer_takes_tools_definition.md)
- [An adapter's first request waited for its probes, and was not split](first_adapter_request_is_not_split.md)
- [A first tenant hit what direct users had cached](first_tenant_hits_direct_users.md)
- [Chats with tools got a 400 on templates that print none](fitted_tools_are_refused.md)
- [One request with `"n": 2.0` ends assembling for everybody](float_n_ends_assembly_for_all.md)
- [The test of requests behind a slow one failed now and then](followers_of_slow_request_flake.md)
- [Another cluster's backup shuts an engine's tenant out](foreign_backup_bars_engines.md)
- [Forgetting a drained cell made it fill](forget_undoes_drain.md)
- [The checks failed on a fresh machine](fresh_ci_cannot_fetch_tokenisers.md)
- [full_disk_cuts_linked_tenants_file](full_disk_cuts_linked_tenants_file.md)
- [A store that was upgraded on a full disk did not serve](full_disk_stops_upgraded_store.md)
- [An answer that fills a smaller window fails while the largest is lost](full_window_awaits_lost_engine.md)
- [A stream that could not move got an error at a full window](full_window_breaks_unmovable_stream.md)
- [A gateway that hides `/detokenize` failed converted chats](gateway_without_tokenize_fails_converted.md)
- [One slip revoked every later tenant](glob_in_slip_revokes_later_tenants.md)
- [A return to 0.2.0 lost a promotion](going_back_forgets_promotion.md)
- [A return to 0.2.0 reopened an id that was closed under a former secret](going_back_reopens_removed_id.md)
- [A rollback gave a router a second default folder](going_back_splits_default_folder.md)
- [One start of 92908b1b undid a removal](going_back_undoes_removal.md)
- [A guessed count sent a request to a window that was too small (open in part)](guessed_count_cuts_answer.md)
- [A stream with `logprobs` was taken for movable, and cut at a smaller window](stream_with_logprobs_is_cut_at_small_window.md)
- [A request for several answers gets a smaller engine's 400](several_answers_refused_by_small_window.md)
- [A prompt of exactly vLLM's window is not known to be too long](prompt_that_fills_window_is_invalid.md)
- [A batch needs a window for the sum of its prompts](batch_needs_window_of_its_sum.md)
- [A killed router's streams stay open in another cell](killed_routers_streams_stay_open.md)
- [A bridge that starts before the last has exited bars its engine](overlapping_restart_bars_engine.md)
- [A purge billed tokens that were still between cells](purge_bills_unsent_window.md)
- [A body with over 256 members hid the model from the choice of a cell](many_members_hide_model.md)
- [Two restores at once left a store's folder to root (partly open)](parallel_restores_leave_roots_folder.md)
- [A split SGLang whose windows differ refuses every chat without a limit](unlimited_chat_refused_at_split_sglang.md)
- [A guess that is too high refuses a prompt beside an idle engine](high_guess_refuses_beside_idle_engine.md)
- [A split SGLang's smaller prefiller refuses a prompt that a larger one takes](small_prefiller_refuses_guessed_prompt.md)
- [A connection that only the engine has lost hangs its answer](half_open_engine_link_hangs_stream.md)
- [An upgrade silently stopped erasing a name's cache at a hand-over](hand_over_no_longer_erases.md)
- [A store that stopped gave up on one that was briefly out of reach](handover_out_of_reach_exits_0.md)
- [A store that left stopped copying after 20 s](handover_stops_early.md)
- [A cut stream looked whole in HTTP/1.0](http_1_0_cut_looks_whole.md)
- [A request stays at its second hung engine, beside an idle cell](hung_cell_keeps_its_requests.md)
- [A hung engine refused requests beside an idle cell](hung_engine_refuses_beside_idle_cell.md)
- [An idle version hid an overload from the autoscaler](idle_version_hides_overload.md)
- [A response completed a call with an input that the model had not given](invalid_call_is_completed_with_other_input.md)
- [A prompt that was too long got another cell's reason](last_cell_words_long_prompts_refusal.md)
- [A prompt that fits no cell is refused with a smaller window](refusal_names_smaller_window.md)
- [A request that moved to a woken cell was refused early (partly open)](moved_request_aged_by_homes_pause.md)
- [A slow adapter's first prompt is refused (open)](slow_adapters_first_prompt_is_refused.md)
- [A decoder was credited with a copy that nothing could hit](split_stream_credits_decoder.md)
- [A chat killed a decoder whose prefiller rendered it shorter](uncounted_difference_kills_decoder.md)
- [A completion with no limit was routed as if it had 16 tokens](unlimited_completion_gets_small_window.md)
- [`up` picked a port that another `up` had been given](up_picks_another_ups_fixed_port.md)
- [A custom tool's wrapper that was encoded twice passed as its input](wrapper_encoded_twice_is_input.md)
- [keep_after_rename_stays_cold](keep_after_rename_stays_cold.md)
- [key_name_holds_key](key_name_holds_key.md)
- [A router with no files starts empty if all its addresses change at once](keyless_router_moves_without_records.md)
- [keys_as_tables_cannot_be_rotated](keys_as_tables_cannot_be_rotated.md)
- [A kill can repeat a line of the request log](kill_repeats_log_line.md)
- [killed_command_hides_stale_link](killed_command_hides_stale_link.md)
- [A killed home leaves part of an answer unbilled](killed_home_leaves_answer_unbilled.md)
- [A stream that ended with its home's router was not billed](killed_home_leaves_cut_stream_unbilled.md)
- [A killed restore's draft outlived a purge](killed_restore_outlives_purge.md)
- [A restore that root ran was killed, and the store never started](killed_root_restore_stops_store.md)
- [A request that crashed engines went from cell to cell](killer_request_tours_cells.md)
- [A split request was answered from another tenant's prompt](lapsed_ticket_reads_other_tenant.md)
- [A router did not restart after its last tenant was removed](last_removal_keeps_router_down.md)
- [A hang that begins a moment late holds an unstreamed request](late_hang_holds_unstreamed_request.md)
- [A frozen engine held a request that it had not been sent](frozen_engine_holds_unsent_request.md)
- [A purge that is heard late erases newer blocks too](late_purge_erases_newer_blocks.md)
- [A name's new holder was refused beside its own engine](later_holder_refused_beside_own_engine.md)
- [leftover_original_orphans_mount](leftover_original_orphans_mount.md)
- [A failing disk cost answered requests their lines](log_loses_lines.md)
- [An unstreamed answer that took over 9 s to fill a smaller window got a 429](long_answer_at_full_window_gets_429.md)
- [A long answer stopped counting against its limit](long_answer_outlives_its_charge.md)
- [After a long hang, a rotated log's line was billed twice](long_hang_bills_rotated_line_twice.md)
- [One request closed a bridge's link again and again](long_salt_closes_links.md)
- [A long turn of an adapter keeps new requests out](long_turn_keeps_requests_out.md)
- [A lost cell led to final errors](lost_cell_gives_final_errors.md)
- [A lost cell's usage outlasted its minute](lost_cells_usage_outlasts_minute.md)
- [A lost folder gave a canary other sessions](lost_folder_swaps_canarys_sessions.md)
- [A lost home restarts a silent stream's wait (open)](lost_home_restarts_streams_wait.md)
- [A running router did not replace a deleted ledger](lost_ledger_is_not_saved_again.md)
- [A lost worker turned true hits into computed tokens](lost_worker_bills_true_hits.md)
- [A certificate after a byte-order mark was skipped](marked_pem_loses_certificate.md)
- [A migration dropped one of a tenant's two caches](migrate_drops_second_cache.md)
- [A migration brought a removed tenant back](migrate_revives_removed_tenant.md)
- [A migration took the ids of an earlier cluster secret](migrate_takes_old_secrets_ids.md)
- [A tenant's `models` barred a listed model's other name](model_list_bars_models_own_alias.md)
- [An answer that began again had no headers for its limits](moved_answer_lacks_limit_headers.md)
- [A store confirms for a folder whose parent has moved](moved_parent_is_confirmed_for.md)
- [A moved answer's count of reasoning can be off](moved_reasoning_count.md)
- [A request that changed cells is billed twice](moved_request_is_billed_twice.md)
- [A router that moved took a namesake's folder, or none](moved_router_takes_wrong_folder.md)
- [A start that failed left an empty folder, which the router then took for its own](failed_start_steals_default_folder.md)
- [Of two nodes that started at once on a new machine, one could exit](simultaneous_first_starts_fail.md)
- [A node that was paused as it started hung every other start](paused_start_hangs_other_starts.md)
- [A namesake cluster's disk struck our members off](namesakes_disk_unlists_member.md)
- [A namesake fleet's disk drains a cell](namesakes_disk_drains_cell.md)
- [A namesake's engine takes the place of ours in the list](namesakes_engine_replaces_ours.md)
- [A cut's line leaves a stream's last text out of the bill](purge_drops_last_slice_from_bill.md)
- [The test of the chart's upgrade missed its cache hit once](pods_test_asks_before_load_has_ended.md)
- [A copy of a store's disk hid the original from a removal](copied_disk_hides_original.md)
- [Two namesakes that started at once ran on one folder](namesakes_start_into_one_folder.md)
- [A node that had replaced another looked stopped](replacing_bridge_holds_no_lock.md)
- [A split SGLang answered 502 to every streamed chat](split_sglang_refuses_streamed_chats.md)
- [A new cluster's router shared the folder of a namesake that was running 0.2.0](new_cluster_takes_running_old_folder.md)
- [A home cut a chat at its own small window, while another cell's large engine idled](home_cuts_answer_at_small_window.md)
- [A router that had moved turned its own store away](moved_router_turns_own_store_away.md)
- [A namesake cluster's disk holds up purges](namesakes_disk_holds_up_purges.md)
- [A router that had moved lost the list of members](moved_router_wipes_list_of_members.md)
- [A moved stream changed its adapter](moved_stream_changes_adapter.md)
- [A long answer of an adapter keeps its model's requests off a CPU](moved_stream_dies_awaiting_shift.md)
- [Purges fail after a store's folder is moved and later emptied](moved_then_emptied_store_fails_purges.md)
- [Another cell's store confirmed for one of the same name](namesake_confirms_for_lost_store.md)
- [Clusters on one host shared their default folders](namesakes_share_default_folder.md)
- [A new cell gave a canary every session](new_cell_gives_canary_every_session.md)
- [Moving a router's port dropped two nodes' records](new_router_list_drops_claims.md)
- [A new secret kept a purge from an earlier release's blocks](new_secret_hides_purge_from_store.md)
- [A new secret opened a closed id](new_secret_revives_removed_tenant.md)
- [A new cluster secret undid a rollback](new_secret_undoes_rollback.md)
- [A router of 0.2.0 was referred to cells that it never asked](old_router_cannot_follow_referral.md)
- [An omitted model was judged again at the home](omitted_model_is_judged_at_home.md)
- [Another cell's lost name got 404](other_cells_lost_name_gives_404.md)
- [The engine's template cut an answer at a tag that it mentioned](other_template_cuts_at_mentioned_tag.md)
- [A store on another volume confirmed a purge for its usual one](other_volume_confirms_purge.md)
- [A receiver's authority was ignored](otlp_certificate_is_ignored.md)
- [Refusals go on after an overload of conversations (open)](overload_hurts_begun_sessions.md)
- [An overloaded router neither answered nor refused](overloaded_router_refuses_late.md)
- [A running answer was handed back for a request that the engine was passing over](passed_request_takes_answers_seat.md)
- [pasted_space_revokes_listed_keys](pasted_space_revokes_listed_keys.md)
- [After a pause, an engine with adapters went a minute without its print](paused_lora_engine_loses_its_print.md)
- [A node whose key came from a pipe did not start](piped_key_stops_node.md)
- [A tenant could plant a vector under another's image](planted_vector_answers_unlabelled_image.md)
- [The plug-in does not decline `--enable-return-routed-experts`](plugin_takes_routed_experts.md)
- [A prune passed over a cell whose tenants file had a mistake](prune_skips_cell_with_bad_file.md)
- [A prune left what only another cell held](prune_skips_other_cells.md)
- [A purge was confirmed while an engine's bridge was lost](purge_confirmed_during_takeover.md)
- [A store confirmed purges for a folder that had moved](purge_confirms_for_moved_folder.md)
- [A store that ran on a copy confirmed purges for the original](purge_confirms_for_copied_folder.md)
- [Routers with empty folders forgot a lost cell](purge_forgets_lost_cell.md)
- [A purge was confirmed while the only store was down](purge_lost_with_every_ledger.md)
- [purge_misses_key_named_default](purge_misses_key_named_default.md)
- [A store confirmed a purge before its disk was mounted](purge_misses_unmounted_disk.md)
- [A purge was confirmed while a leaky engine held the prompts](purge_spares_mixed_engine.md)
- [A purged stream was logged as cancelled](purged_stream_is_logged_as_cancelled.md)
- [Requests that were queued for a hung engine stayed in its cell](queued_request_stays_in_hung_cell.md)
- [A quiet tenant was refused as a flood reached a new bridge](quiet_refused_as_engine_flood_begins.md)
- [A quiet tenant was refused while the reserved memory was free](quiet_tenant_barred_from_reserve.md)
- [A failed read made a restore drop the folder's purges](read_error_drops_folders_purges.md)
- [A moved stream gave reasoning as its answer](reasoning_comes_as_answer.md)
- [Cells took a refund off twice, and admitted too much](refund_passes_for_expiry.md)
- [A request that was refused in cells was billed as answered](refused_in_cells_is_billed_as_answered.md)
- [A tenant got a 403 just after an engine for it had joined](refused_while_engine_joins.md)
- [Five tests failed in one run of the checks](refused_work_fails_five_tests.md)
- [Weights that were reloaded in place shared a stream with the old ones](reloaded_weights_share_stream.md)
- [A removal spared its own key under an earlier id (partly open)](removal_spares_key_under_earlier_id.md)
- [remove_after_hand_edit_spares_old_key](remove_after_hand_edit_spares_old_key.md)
- [A store confirms for a volume that was renamed on its host](renamed_volume_is_confirmed_for.md)
- [A repeated removal closed the name's next holder (partly open)](repeated_removal_closes_successor.md)
- [A repeated removal spares a lagging key after a second restart (open)](repeated_removal_spares_key_after_restart.md)
- [A replaced router gave a fresh minute](replaced_cell_router_gives_fresh_minute.md)
- [Repaired copies are evicted before older blocks](replaced_store_sheds_second_copies.md)
- [A bridge's restart freed an engine that had leaked](restart_forgets_leak.md)
- [A restart gave every session to a canary at 0%](restart_gives_sessions_to_rolled_back_canary.md)
- [Root's restore left files that the store could not open](restore_as_root_locks_store_out.md)
- [A backup left out the second copy of the ledger](restore_drops_kept_removal.md)
- [A restore beside a dead link left a store that never started](restore_wedges_on_new_disk.md)
- [A restored store waited for a disk that had been given up](restored_store_takes_its_disk_for_away.md)
- [A retired model's alias failed in cells](retired_models_alias_fails_in_cells.md)
- [A canary that was tried again took every session](retried_canary_takes_every_session.md)
- [A retried removal closes the entry's new id (open)](retried_removal_closes_new_id.md)
- [A retried removal spared its key under an id that had come before it](retried_removal_spares_earlier_new_id.md)
- [A request counted twice when its home lost a router](retried_visit_counts_twice.md)
- [Retry-After ignored other cells](retry_after_ignores_other_cells.md)
- [A retry was refused for its own first try](retry_meets_its_own_charge.md)
- [A returned cell's drain was not recorded](returned_cell_drain_is_not_recorded.md)
- [A returning router undid a drain](returning_router_undoes_drain.md)
- [A router that was down brought a forgotten cell back](returning_router_undoes_forget.md)
- [A cell that took a lost one's address hid it from purges](reused_address_hides_lost_cell.md)
- [Tests failed when their own rig fell behind](rig_falls_behind.md)
- [A right answer failed the check of its schema](right_final_answer_gets_502.md)
- [A right string behind a reference got a 502](right_string_behind_ref_gets_502.md)
- [A rollback left half of the traffic on the bad version](rollback_after_full_rollout_keeps_canary.md)
- [A stream hung when its home came back as 0.2.0](rolled_back_home_hangs_stream.md)
- [A router that had gone back to 0.2.0 never confirmed](rolled_back_router_never_confirms.md)
- [A format beside tools lost the types that its schema inherited](root_combinator_escapes_schema_check.md)
- [`tenant keep` hid a begun removal from `tenant rotate`](rotate_after_keep_prints_dead_key.md)
- [rotate_prints_dead_key](rotate_prints_dead_key.md)
- [rotate_succeeds_but_mount_keeps_key](rotate_succeeds_but_mount_keeps_key.md)
- [A router that returns to an old address takes the folder that 0.2.0 left there](router_returns_to_stale_folder.md)
- [Routers of two containers shared a default folder](running_namesakes_share_folder.md)
- [A moved stream came from two sets of weights](same_path_other_weights.md)
- [A sampled stream cannot move past reasoning whose end a parser misses](sampled_stream_dies_after_spelt_tag.md)
- [Short prompts halved saturation](saturation_halves_with_short_prompts.md)
- [Saves made an absent folder anew, and its blocks were lost](saves_lose_blocks_of_absent_folder.md)
- [One schema held a router's thread for minutes](schema_check_holds_router.md)
- [A streamed batch closed its link](scored_batch_breaks_link.md)
- [The second canary took every session](second_canary_takes_every_session.md)
- [A second prune succeeded before the first had erased anything](second_prune_confirms_unerased_blocks.md)
- [A second upgrade migrated the first one's ledger](second_upgrade_migrates_stale_ledger.md)
- [A cell of 0.2.0 confirmed a share that it lacked](share_confirmed_before_old_cell_has_it.md)
- [A rollback succeeded while a cell was cut off](share_skips_other_cells.md)
- [A router vouched for a bridge that had fallen silent](silent_bridge_is_vouched_for.md)
- [A silent home held a request past its deadline](silent_home_holds_request.md)
- [A prompt that is sliced has no keep-alives](sliced_prompt_has_no_keep_alives.md)
- [A slow reader's stream is cut behind new work](slow_reader_is_cut_behind_new_work.md)
- [A slow reader loses its stream with a link between cells](slow_reader_loses_kept_stream.md)
- [Engines paired by an adapter's name](split_adapters_pair_by_name.md)
- [A split pair with different templates answers from other tokens](split_pair_with_other_templates.md)
- [Lines that had waited were logged twice after a restart](spool_bills_twice.md)
- [Lines that came just after a restart never reached the spool](spool_skips_lines_after_restart.md)
- [stale_link_is_unreported](stale_link_is_unreported.md)
- [A racer that was behind cancelled the worker that was ahead](stale_racer_cancels_live_worker.md)
- [A canary that stalled looked as good as the stable version](stalling_canary_looks_perfect.md)
- [Moves and races fed a shortage of CPU](starved_fleet_feeds_its_shortage.md)
- [A stopped router stayed on other cells' lists](stopped_router_stays_listed_in_other_cells.md)
- [A stopping bridge lost its running answers](stopping_bridge_loses_request.md)
- [A store's secret was enough to purge, close ids and redefine models](store_can_forge_ledger.md)
- [A stray mark still revoked later tenants](stray_mark_revokes_inline_tenants.md)
- [A router that slept through a purge went on with its stream](stream_outlives_confirmed_purge.md)
- [Stuttering workers cut accepted streams](stuttering_workers_cut_streams.md)
- [Part of a tag joined the reasoning](tag_name_joins_reasoning.md)
- [An engine gets more requests than seats during a takeover (open)](takeover_exceeds_seats.md)
- [A tenant that kept to one router lost its share](tenant_at_one_router_loses_share.md)
- [The third cell was not asked](third_cell_is_not_asked.md)
- [A peer's answer credits a store with another kind of engine's blocks](told_credit_has_no_kind.md)
- [Tracing stopped a router that had no certificates](tracing_stops_router_in_image.md)
- [A bridge's trial of adapters changed the answers that its predecessor still relayed](trial_taints_draining_bridges_answers.md)
- [Two cut links refuse a request beside an idle engine](two_cut_links_refuse_beside_idle_engine.md)
- [A store was credited with another kind of engine's blocks](two_kinds_share_store_credit.md)
- [A request that loses two routers is refused beside an idle cell](two_lost_routers_refuse_beside_idle_cell.md)
- [Long answers take every seat of an engine that cannot be counted (open)](uncounted_seats_all_fill.md)
- [A request that its home did not suit was counted twice](unfit_home_counts_request_twice.md)
- [A failed read gave a customer its predecessor's cache](unread_roster_gives_cache_to_successor.md)
- [unreadable_file_revokes_nothing](unreadable_file_revokes_nothing.md)
- [A request that was never sent earns its engine's freeze](unsent_request_earns_frozen_time.md)
- [`share v2=unset` printed the share that it had ended](unset_in_cells_prints_old_share.md)
- [A request stayed with a kind of engine that lacked its field](unsuited_request_stays_at_home.md)
- [A certificate outside its dates replaced one that worked](unusable_renewal_replaces_good_certificate.md)
- [A router that moves as it is upgraded can start without its removals](upgraded_router_moves_without_records.md)
- [An upgraded cluster of stand-ins answered only 503](upgraded_router_needs_founder.md)
- [`usage` misread logs that other tools had saved](usage_misreads_log.md)
- [A request waited for an adapter's stream beside an idle engine](waiting_shift_holds_up_requests.md)
- [A woken bridge still said that its engine was empty](woken_bridge_still_says_emptied.md)
- [A woken cell's slow trial gets its model refused](woken_cells_slow_trial_refuses.md)
- [A fleet that woke from a pause refused another cell's model](woken_fleet_refuses_other_cells_model.md)
- [A fleet that woke from a pause used a drained cell](woken_fleet_uses_drained_cell.md)
- [A fleet whose bridges had also stood still refused another cell's model](woken_host_refuses_other_cells_model.md)
- [A router that woke ended its forwarded streams](woken_router_ends_forwarded_streams.md)
- [A format that had become one argument was no longer checked](wrapped_format_is_not_checked.md)
- [The engine's template dropped text unseen](wrong_template_drops_text.md)

## Since c50942ea

- [On the product's own advice, one model got another's token ids](advice_gives_other_model_wrong_tokens.md)
- [A call's id came back to the model malformed](cleaned_call_id_reaches_model.md)
- [The line of a cut stream held the client's name for its session](cut_line_holds_session_name.md)
- [A late router listed a forgotten disk again](forgotten_disk_is_listed_again.md)
- [A request counts in two cells (open)](tries_in_two_cells_count_twice.md)
- [A cut that resets connections ends streams (open)](resetting_cut_ends_streams.md)
- [A GPU was taken for a CPU](gpu_taken_for_cpu.md)
- [A harmless flag of SGLang barred every tenant but one](harmless_sglang_flag_bars_tenants.md)
- [A clone of a whole disk confirms for an original that has not started since](idle_original_is_confirmed_for.md)
- [A backup that is a hard link hid a router's old copy](linked_backup_hides_old_mount.md)
- [Claude Code could not greet an SGLang with a window of 40,960](output_limit_called_long_prompt.md)
- [A folder that had stand-ins stayed degraded with engines](readme_folder_stays_degraded.md)
- [Weights that were rolled back answered while the good ones restarted](rolled_back_canary_answers.md)
- [Rotating one named key revoked the tenant's others](rotation_revokes_colleagues.md)
- [Twelve screenshots ended a session of Codex](screenshots_end_codex_session.md)
- [A stop string that never matched damaged a stream's calls](stop_string_damages_calls.md)
- [A larger engine goes past its name's window with what it cannot count (open)](uncounted_prompt_passes_window.md)
- [Work that cannot stream waits unseen in an engine whose seats are unknown (open)](uncounted_seats_hold_whole_work.md)
- [A store on a host from the same image confirmed for another's disk](cloned_host_confirms_purge.md)
- [A router on a backup of its folder served while it was alone](restored_router_serves_alone.md)
- [vLLM's suffix speculation drafts from other tenants' answers](suffix_drafts_cross_tenants.md)
- [Going back to an earlier secret undoes a purge that a store had missed](return_to_old_secret_undoes_purge.md)
- [A lost router holds up an engine's record (open)](lost_router_holds_up_engines_record.md)
- [Requests beside a frozen router are refused late, and without its name](silent_router_is_not_named.md)
- [`up` lists a turned-away engine as serving](up_says_turned_away_engine_serves.md)
- [No command waits for a router that only a wiped node had heard of (open)](unheard_router_is_not_awaited.md)
- [A busy engine computed prompts that a store held](busy_engine_stops_loading.md)
- [A live worker stayed silent at every router](workers_share_an_incarnation.md)

## Since 0.3.0

- [A lowered limit leaves no room for SGLang's adaptive drafts (open)](adaptive_drafts_defeat_fitted_limit.md)
- [An added store found the old block secret's blocks](added_store_finds_old_secrets_blocks.md)
- [A waiting backlog filled a router's core](backlog_fills_a_core.md)
- [A request behind a backlog could sleep long after room had come](backlog_sleeps_after_room_has_come.md)
- [A batch backlog kept other tenants' bodies out of a gateway's connections](batch_backlog_blocks_gateways_bodies.md)
- [SGLang refuses a batch whose limit was lowered (open)](batch_limit_is_not_fitted.md)
- [A short freeze of a cell's workers fails the unstreamed answers that came through other cells (open)](blip_refuses_forwarded_answer.md)
- [A thinking budget got a 400 beside an engine that could take it](budget_refused_beside_fit_engine.md)
- [A stream with a thinking budget cannot move past older engines (open)](budgeted_stream_cannot_move.md)
- [A busy llama.cpp that embeds turned every tenant away](busy_embedder_bars_everyone.md)
- [A busy llama.cpp passed a trial that it had failed (partly open)](busy_llama_earns_false_pass.md)
- [A quick cancel leaves its estimate charged until midnight (open)](cancel_between_cells_spends_budget.md)
- [A cell's copy had only the old block secret's blocks](cell_copy_has_old_secrets_blocks.md)
- [Blocks that are stored late get no copy in another cell (open)](cell_copy_is_never_made.md)
- [The chart could not start a store that had missed a change of secret](chart_cannot_excuse_missed_secret.md)
- [`check` passes paths that do not exist (open)](check_passes_missing_paths.md)
- [The password of a URL was printed](check_prints_engine_password.md)
- [A test's client hid a refusal that came in time](client_hides_refusal_in_pause_test.md)
- [The successor of a llama.cpp with no owner was never tried](cold_pass_outlives_its_engine.md)
- [A completion ignores `max_completion_tokens` on an engine (open)](completion_ignores_newer_limit.md)
- [A client's `user` became a formula in a bill](csv_formula_after_semicolon.md)
- [An answer that was cut was logged as answered](cut_answer_is_logged_as_answered.md)
- [A call that ended within its first argument was given `{}`](cut_call_gets_empty_arguments.md)
- [A cut call with `</think>` in an argument looked whole](cut_call_with_think_tag_looks_whole.md)
- [Open answers stay on a silent link, though a third cell reaches their home (open)](cut_stream_ignores_third_cell.md)
- [With many daily budgets, all routers stalled each other](daily_budgets_stall_all_routers.md)
- [A pause lengthens the minute of a router that died in it (open)](dead_routers_counts_are_redated.md)
- [A drain bills a long prompt at every engine, and never moves it (open)](drain_bills_but_never_moves.md)
- [A drain of a cell's last worker cuts the answers that came through other cells (open)](drain_cuts_forwarded_streams.md)
- [A drained engine gets work if it returns with more ranks (open)](drain_lost_with_new_ranks.md)
- [A drain silences a stream that has no version (open)](drain_silences_flowing_stream.md)
- [A batch to embed is counted past its deadline (open)](embedding_batch_is_counted_past_deadline.md)
- [Embeddings as bytes came without their shapes](embedding_bytes_lose_metadata.md)
- [With no engine in its file, `up` served their model from stand-ins](empty_engine_list_starts_stand_ins.md)
- [A token that is signed with ES512 gets 401 (open)](es512_token_is_refused.md)
- [A refusal for an estimate says that the budget is spent (open)](estimate_refuses_under_budget.md)
- [An `up` whose own engine was down killed a router that served](failed_start_kills_serving_router.md)
- [A router that boots with a fast clock forgets what was spent through it (open)](fast_boot_clock_loses_own_counts.md)
- [A faulty peer could abort a router, or fill its memory](faulty_peers_abort_routers.md)
- [Log lines stayed in the folder of a router that `up` no longer started](fewer_routers_strand_log_lines.md)
- [A long prompt that fits tours the engines while it is counted (open)](fitting_prompt_tours_while_counted.md)
- [An unstreamed chat on SGLang lost log-probabilities](folded_chat_loses_logprobs.md)
- [A whole response lacked fields that were not null](folded_response_loses_fields.md)
- [A forced answer comes back in more tokens (open)](forced_answer_is_respelt.md)
- [A forgotten router with a fast clock undoes a confirmed definition (open)](forgotten_fast_clock_undoes_definition.md)
- [A home whose memory is full refuses new conversations beside an idle cell (open)](full_home_refuses_beside_idle_cell.md)
- [A full router cut the ends of answers](full_router_cuts_answers_end.md)
- [A router with a full disk left the list, and forgot that](full_router_forgets_that_it_left.md)
- [The page of flags differed between machines](help_depends_on_memory.md)
- [A key whose name is hidden has no person's limits (open)](hidden_key_name_escapes_limits.md)
- [A sampled stream cannot move after a hidden token (open)](hidden_token_ends_sampled_stream.md)
- [A busy home ends streams that an idle cell could finish (open)](home_ends_stream_beside_idle_cell.md)
- [Cells get a model's conversations by their workers of all models (open)](home_ignores_models_workers.md)
- [A prompt that can never fit is told that engines are busy (open)](huge_prompt_is_called_overload.md)
- [SGLang calls a chat with images too long (open)](images_defeat_fitted_limit.md)
- [An interrupted `load` calls a hung cluster within the limits (open)](interrupted_load_hides_hang.md)
- [An engine that joined a bridge with no free files aborted it](joining_engine_aborts_full_bridge.md)
- [`tenant add KEY` made a key a tenant's name](key_as_name_is_printed.md)
- [A new key loses a comment under a provider's claims (open)](key_edit_drops_comment.md)
- [`add-key` passed a tenant's people to another tenant](key_edit_reorders_tenants.md)
- [Clients with no valid key could take most of the requests' memory](keyless_bodies_take_request_memory.md)
- [A killed restore left its own mark looking like another store's](killed_restore_disowns_blocks_folder.md)
- [A killed router's open requests are never billed (open)](killed_router_loses_open_bills.md)
- [A stand-in exits with 0 if its hung store is killed (open)](killed_store_leaves_stop_at_zero.md)
- [A late purge after a new secret (does not happen)](late_purge_after_new_secret.md)
- [Later turns do not mend a cell's copy (open)](later_turns_never_mend_cell_copy.md)
- [A busy conversation loses its cell's copy (open)](live_conversation_loses_its_cell_copy.md)
- [Two long prompts end every answer of a default llama.cpp (open)](llama_slots_share_one_window.md)
- [A bridge that could start no thread aborted](loads_abort_bridge_without_threads.md)
- [A logout token signed its person in](logout_token_is_accepted.md)
- [A chat with log-probabilities cannot move within a character (open)](logprobs_stream_dies_at_split_character.md)
- [Kimi's id for a long tool's name came back garbled](long_call_id_comes_back_garbled.md)
- [Counting an overlong prompt freezes SGLang (open)](long_prompts_count_freezes_sglang.md)
- [Removed keys work again once every ledger is lost (no fix)](lost_ledgers_revive_keys.md)
- [A request that is sent again without its image counts twice (open)](mended_request_is_logged_twice.md)
- [Migrating a folder that did not exist succeeded](missing_folder_is_migrated.md)
- [A move deleted the new block secret's blocks](move_deletes_new_secrets_blocks.md)
- [A moved answer ended with the opening of its stop string](moved_answer_keeps_half_of_stop.md)
- [A key that was moved to `revoked_keys` went on working](moved_key_works_in_bad_file.md)
- [A Responses stream that goes on elsewhere falls silent before its last events (open)](moved_response_falls_silent.md)
- [Two routers that came back at other addresses waited for each other for ever](moved_routers_never_meet.md)
- [A stream that changes routers or cells stops counting against its limit a minute later (open)](moved_stream_escapes_output_limit.md)
- [A stream leaves a bridge that soon returns, and is long silent (open)](moved_stream_silent_for_51s.md)
- [A key that has just been printed gets a 401 for up to half a second (open)](new_key_is_refused_at_first.md)
- [An event whose choice was a list aborted its bridge](odd_event_aborts_bridge.md)
- [An odd or long head ended an HTTP/2 connection](odd_header_ends_h2_connection.md)
- [One stray chunk hid the blocks that 0.3.0 had stored](old_blocks_are_hidden_by_a_twin.md)
- [A spent budget refuses just after midnight (open)](old_day_refuses_after_midnight.md)
- [A limit is not lowered for vLLM 0.31 (open)](older_vllm_limit_is_not_fitted.md)
- [A provider's last key worked after it was withdrawn](only_key_outlasts_withdrawal.md)
- [Open streams keep buffers that are not counted (open)](open_streams_keep_uncounted_buffers.md)
- [Another model answered after a silent outage](other_model_answers_after_cut.md)
- [A day's first request passes any budget (open)](oversized_request_passes_day_budget.md)
- [Four ways in which paged counts went missing](paged_counts_go_missing.md)
- [A pause lengthens another cell's minutes (open)](paused_cell_keeps_minutes_too_long.md)
- [A plain answer gains `<think>` (open)](plain_answer_gains_think_tag.md)
- [A prefetch has no rate-limit headers (open)](prefetch_lacks_limit_headers.md)
- [A prefill was refused on SGLang](prefill_is_refused_on_sglang.md)
- [A prune misses a name that only workers hold, if it left the file before the router first ran (open)](prune_leaves_workers_caches.md)
- [Each router listed a pruned name once more](pruned_name_is_listed_again.md)
- [Prompts that queue for over a minute pass the limit on computed tokens (open)](queued_prompts_pass_computed_limit.md)
- [Reasoning items were joined again and again](reasoning_items_are_joined_again_and_again.md)
- [A cell that had lost its folder took removed keys](rebuilt_cell_takes_removed_keys.md)
- [A first host that had lost its disk began a second cluster](rebuilt_first_host_splits_cluster.md)
- [A refusal had no line at a router that was killed seconds later (partly open)](refusal_line_lost_at_kill.md)
- [An engine that is listed again serves nobody until its open answers end (open)](relisted_engine_stays_out.md)
- [A cluster that never had a tenant confirmed its removal](removal_confirmed_by_wrong_cluster.md)
- [A renamed cell's usage counts twice (open)](renamed_cell_doubles_budget.md)
- [A sampled chat cannot move among lines that begin alike (open)](repeated_code_ends_sampled_stream.md)
- [`request` took a person's name for a password](request_mangles_names.md)
- [A restart renews what was spent in a cell that has gone (open)](restart_forgets_other_cells_day.md)
- [A heir confirmed copies, and then evicted them and its own blocks](retire_overfills_short_heir.md)
- [A store retired with blocks that it had never read](retire_skips_unread_segment.md)
- [An engine that is listed again gets no work (open)](returned_engine_stays_out.md)
- [A stream that returns to an engine is billed for its hits (open)](returning_stream_billed_twice.md)
- [A stream whose key was deleted by hand cannot change routers (open)](revoked_keys_stream_cannot_move.md)
- [A router of another id that joins this cluster goes unnoticed (open)](rival_router_goes_unnoticed.md)
- [Giving an engine a role cuts its open answers (open)](role_edit_cuts_answers.md)
- [`up --config` ignored edits of its engines after their owner's key was rotated](rotated_owner_freezes_engine_list.md)
- [A second `init` in one shell gave two cells one id](second_init_repeats_the_id.md)
- [A stream's second move aborted bridges](second_move_aborts_bridge.md)
- [A stream that has lost one router does not leave another that freezes (open)](second_router_fault_ends_stream.md)
- [A repeatable chat with a stop string cannot move after 64 tokens (open)](seeded_stream_with_stop_cannot_move.md)
- [A cell took another cell for a rival](shifted_cell_is_called_a_rival.md)
- [A short answer fails between its last token and its usage (open)](short_answer_fails_after_last_token.md)
- [A short freeze shut an owned llama.cpp for 13 s](short_freeze_shuts_owned_llama.md)
- [A cell that loses most of its workers keeps its conversations, and refuses them (open)](shrunken_cell_keeps_its_conversations.md)
- [A slow provider was never heard](slow_provider_locks_people_out.md)
- [A stream that began slowly dies with its only lost engine (open)](slow_start_spends_streams_move.md)
- [Short frames get a steady reader's answers reset (open)](small_frames_reset_steady_readers.md)
- [`status` forgets a dead store when the router restarts (open)](status_forgets_dead_store.md)
- [A steady HTTP/2 reader lost accepted answers](steady_reader_loses_streams.md)
- [A stop string after a whole call changed its argument](stop_after_call_eats_argument.md)
- [A stop sequence in the thinking left a message with no text](stop_in_thinking_loses_answer.md)
- [A message with tools and a stop sequence cannot move (open)](stop_sequence_binds_stream.md)
- [A stop string stays in the call that it cuts (partly open)](stop_string_stays_in_arguments.md)
- [A client's stop token left text in a streamed chat](stop_token_leaves_its_text.md)
- [A cell that stops leaves its last estimates charged (open)](stopping_cell_keeps_estimates.md)
- [A stand-in exited with 0 and its last writes undone](stopping_worker_drops_writes.md)
- [A store does not measure its blocks' own disk (open)](store_measures_the_wrong_disk.md)
- [Two stores on one folder of blocks deleted each other's](stores_on_one_blocks_disk_delete_each_others.md)
- [An error of llama.cpp's stream fails an unstreamed chat (open)](stream_error_fails_whole_chat.md)
- [A stream's header gives a forecast of its hits (open)](stream_header_miscounts_hits.md)
- [A `suffix` defeats the fitted limit (open)](suffix_defeats_fitted_limit.md)
- [A template's refusal was replaced by a false one](templates_refusal_is_hidden.md)
- [Reasoning lost its `<think>` if the engine thinks by default](think_tag_lost_with_engines_default.md)
- [One request's thinking budget changed other requests' answers](thinking_budget_changes_others.md)
- [Two cells both call an unspent budget spent (open)](two_cells_refuse_unspent_budget.md)
- [Two providers' people with one `sub` are one person (open)](two_providers_share_a_person.md)
- [An answer that changes cells counts its output twice (open)](two_tries_output_counts_twice.md)
- [A removal that was never sent prevented rotations](unsent_removal_blocks_rotation.md)
- [An unstreamed answer begins again when its home is cut off (open)](unstreamed_answer_restarts_in_other_cell.md)
- [An unverified address admitted a stranger to a tenant](unverified_email_enters_tenant.md)
- [`up` exited with 0 after a store's handover had failed](up_hides_failed_handover.md)
- [`up` killed a bridge that was still draining](up_kills_draining_bridge.md)
- [A waiting router does not save a `forget` (open)](waiting_router_does_not_save_forget.md)
- [An alias took the name of a withheld adapter](withheld_adapter_is_taken_for_alias.md)
- [A router that woke carried out an order whose command had long failed](woken_router_replays_old_command.md)
- [A router that woke took tokens of a withdrawn key](woken_router_takes_withdrawn_key.md)
- [A stand-in whose blocks were all saved exited with 1](worker_stop_misreports.md)
- [A migration under the wrong secret erased living caches](wrong_secret_at_migration_erases_caches.md)
