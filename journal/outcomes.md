# What became of each bug

Every bug that has been reported against 0.3.0 or since. A name is that of the script or report that showed it. K1 to K82, K101 to K189 and K201 to K290 are those that were compiled from
this journal and the manual. A test whose name begins with `known_issue_` shows an open bug, and fails once that is fixed.

## Against 0.7.0

Where a row here is about a bug that also has one further down, this one is the later. [The independent tests](independent-check-of-0.8.0.md) found many of these.

### Sick nodes, overload and endpoints

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| [Members that were starved of CPU deposed their leader](bugs/starved-members-depose-their-leader.md) | Fixed on three nodes. The scenario of 408 has not run again | | `members_that_are_all_starved_of_cpu_wait_longer_for_their_leader` |
| [K249: with very slow syncs, no change was acknowledged](bugs/slow-syncs-everywhere-stop-reads.md) | Fixed | | `a_stream_of_requests_is_committed_although_each_sync_outlasts_a_calls_timeout` |
| [K265: the refill after a restore starved questions](bugs/refill-starves-questions.md) | Fixed on one machine, and not run at 11B events. Open for questions that need over a third of the bucket | [restore-at-size](restore-at-size.md#one-window) | `a_look_up_at_the_bucket_does_not_wait_for_the_small_reads_of_a_scan` |
| [A hung disk stopped its whole node](bugs/hung-disk-stops-its-node.md) | Fixed. Reads from a disk cost more CPU | | `a_read_on_the_callers_thread_asks_nothing_of_the_device` |
| K277: the index was kept out of tests of stalled disks | Put back. The hang was the fixture's | [movements](movements.md) | `a_located_page_is_searched_by_its_holder_or_else_fetched` |
| [A node that was cut from the bucket held up all sign-offs](bugs/cut-node-blocks-all-sign-offs.md) | Fixed | | `a_node_that_cannot_reach_the_archive_keeps_the_lease_from_nobody` |
| [Copies from every node swamped one slow store](bugs/copies-swamp-a-slow-store.md) | Fixed. Not run with many nodes | | `copies_that_can_wait_go_to_a_store_only_when_it_has_time_for_them` |
| [Small attachments overran a small cache](bugs/attachments-overrun-a-small-cache.md) | Fixed | | `files_of_the_registers_pass_over_a_store_whose_cache_they_would_overrun` |
| [K259: overload was met with silence](bugs/overload-is-met-with-silence.md) | Fixed on slow disks. Open for a flood that takes all the CPU, which only `harness overload` shows | [prompt-refusals](prompt-refusals.md) | `at_five_and_ten_times_the_capacity_each_reply_comes_within_two_seconds_and_all_is_soon_normal_again` |
| [Questions that were slow by themselves were shed](bugs/slow-questions-were-shed.md) | Fixed on virtual time, and not run on real nodes. A burst on disks that are behind is still shed | [prompt-refusals](prompt-refusals.md) | `many_users_whose_questions_are_slow_by_themselves_are_all_answered` |
| [Slow reads bought hedges and scans without limit](bugs/slowness-bought-more-work.md) | Fixed | [retry-budget](retry-budget.md) | `at_ten_times_the_capacity_nearly_nothing_is_done_twice` |
| [A lost first run held up every wave of sums](bugs/lost-first-run-holds-up-the-waves.md) | Fixed. Not run again at 11B events | [backfill-phases](backfill-phases.md#why-the-waves-came-late) | `a_worker_that_could_not_write_a_run_reads_its_blocks_again_at_once` |
| [Runs that no merge can take counted as too many](bugs/full-runs-count-as-a-backlog.md) | Fixed in the model. Open for the fund of a million wallets (K261), and for a small worker's memory | | `full_runs_do_not_keep_merges_from_resting` |
| [A slow node keeps its job of sums](bugs/slow-node-keeps-its-sums.md) | Fixed for every kind of job. Not run again at 11B events | [sick-workers](sick-workers.md) | `a_job_whose_holder_hangs_is_done_beside_it_and_the_holder_rests` |
| [A hung first worker stops the close of periods](bugs/hung-first-worker-plans-nothing.md) | Fixed | [sick-workers](sick-workers.md) | `another_worker_plans_sums_while_the_first_is_up_and_does_nothing` |
| [A node that is cut from the bucket holds up new ABIs](bugs/cut-node-holds-up-new-abis.md) | Fixed | [sick-workers](sick-workers.md) | `a_sick_node_holds_up_no_decoding` |
| [Full stores refuse every larger fund](bugs/full-stores-refuse-large-funds.md) | Fixed | [sick-workers](sick-workers.md) | `no_sums_are_waited_for_while_the_stores_take_no_writes` |
| [A new ABI waits for the source](bugs/new-abi-waits-for-the-source.md) | Fixed | | `sums_are_planned_while_a_later_range_waits_for_the_source` |
| [One panic or one bad file stops other jobs](bugs/one-bad-job-stops-the-others.md) | Fixed | [sick-workers](sick-workers.md) | `a_job_that_panics_everywhere_is_named_and_holds_up_no_other` |
| [With slow syncs, idle nodes refused most questions](bugs/slow-syncs-hold-every-turn.md) | Fixed | | `questions_that_only_wait_for_slow_syncs_are_all_answered` |
| [K249: syncs of 2.8 s failed the query log, and made it sync more](bugs/slow-syncs-fail-the-query-log.md) | Fixed for syncs of up to 10 s | | `an_entry_that_waits_for_one_slow_sync_and_then_for_its_own_is_written` |
| [A standby with the only folder founded no cluster](bugs/standby-with-the-only-folder.md) | Fixed | | `a_standby_founds_a_new_cluster_if_it_alone_has_its_folder` |
| [A leader that could not write the record stayed](bugs/leader-that-cannot-record-stays.md) | Fixed | | `a_leader_whose_short_requests_alone_reach_the_archive_hands_over` |
| [A leader that lost its large packets stayed](bugs/leader-that-loses-large-packets-stays.md) | Fixed | [members-go-by-progress](members-go-by-progress.md) | `a_leader_whose_short_messages_alone_arrive_gives_way` |
| [A voter with the best log that could not found blocked a start](bugs/best-voter-blocks-every-start.md) | Fixed | [members-go-by-progress](members-go-by-progress.md) | `the_others_start_if_the_best_log_is_with_a_voter_that_cannot_call_them` |
| [One hung disk and one restart stopped the ledger](bugs/hung-disk-and-a-restart-stop-the-ledger.md) | Fixed | [members-go-by-progress](members-go-by-progress.md) | `a_voter_may_restart_while_anothers_disk_hangs_and_that_one_is_named` |
| [One hung disk filled the other stores](bugs/hung-disk-fills-the-other-stores.md) | Fixed | | `an_old_view_on_a_node_whose_disk_hangs_holds_files_back_no_longer_than_a_dead_nodes` |
| [`status` took silence for a query log with nothing overdue](bugs/silence-vouches-for-the-query-log.md) | Fixed | | `nothing_is_vouched_for_while_most_voters_are_silent` |
| [K269: an orderly stop left entries on the disks, and a notice of a loss](bugs/orderly-stop-leaves-entries-behind.md) | Fixed for a stop by SIGTERM. No fix is possible for the notice after a kill or a restore | | `orderly_restarts_of_all_nodes_name_no_loss_and_a_kill_still_does` |
| [A restored cluster lost its query log with no notice](bugs/restored-log-vanishes-with-no-notice.md) | Fixed | | `a_restored_cluster_that_loses_its_archive_before_it_starts_says_that_its_query_log_is_lost` |
| [Transactions that name wallets hid one that left below zero](bugs/wallet-column-hides-a-wallet-that-leaves-below-zero.md) | Fixed | | `a_wallet_that_leaves_below_zero_is_warned_of_and_replayed` |
| [Idle PostgreSQL connections ended a node](bugs/idle-postgres-connections-end-a-node.md) | Fixed | | `a_long_message_is_charged_from_its_first_bytes_and_leaves_nothing_behind` |
| [One analyst's uploads shut others' files out](bugs/one-users-uploads-shut-others-files-out.md) | Fixed | | `one_users_files_leave_room_for_anothers` |
| [A limit on the rate left most of it unused](bugs/refusals-waste-most-of-the-rate.md), and K254 | Fixed for 261 of 288 kinds of limit. The rest count by the second, and get 26 to 79% | [pacing-an-endpoint](pacing-an-endpoint.md) | `most_of_a_quota_for_each_second_or_minute_becomes_useful_calls`, `known_issue_a_seconds_quota_that_refuses_whole_batches_is_used_in_part` |
| [A long quota had a large block begun again and again](bugs/long-quota-window-starves-w.md) | Fixed in the client. A lease that moves while the quota is spent still loses its blocks | | `a_quota_that_outlasts_the_patience_costs_nothing_that_was_fetched`, `known_issue_ranges_change_hands_while_a_minutes_quota_is_spent` |
| [A head that was slightly behind was taken for a fork](bugs/balanced-endpoint-starves-the-tip.md) | Fixed | | `a_head_that_is_slightly_behind_costs_only_a_few_headers` |
| [One block with slow receipts stopped W](bugs/slow-receipts-stop-w.md) | Fixed | | `prompt_replies_do_not_take_back_the_time_that_slow_receipts_need` |
| [A block with over 256 MiB of receipts stopped W](bugs/large-receipts-stop-w.md) | Fixed | | `a_block_with_over_256_mib_of_receipts_is_fetched_in_parts` |
| [Large blocks after quiet ones ended a replay](bugs/sudden-large-blocks-end-a-replay.md) | Fixed | | `a_batch_that_large_blocks_overfill_gives_its_first_blocks` |
| [A withheld event was listed only when its range was stored](bugs/gap-waits-for-its-range.md) | Fixed. It still waits for the blocks before it to be fetched | | `a_withheld_event_is_listed_before_the_rest_of_its_range_is_fetched_sealed_or_stored` |
| [A half-deleted archive was called whole](bugs/half-lost-archive-is-called-whole.md) | Fixed | | `the_disks_may_go_once_status_vouches_for_an_archive_whose_deletion_was_interrupted` |
| [The log of a release before 0.5.0 was lost with the archive just after its move](bugs/moved-log-is-lost-with-the-archive.md) | Fixed | | `what_has_been_moved_outlives_an_archive_that_is_lost_at_once` |
| [That log was called archived before its move](bugs/moved-log-is-lost-with-the-archive.md) | Fixed | | `the_archive_lacks_an_earlier_versions_log_until_that_has_been_moved` |
| [The log of 0.5.0 had no copies while `status` passed](bugs/upgraded-log-has-no-copies-but-status-passes.md) | Fixed | | `the_stores_have_each_round_of_the_log_of_0_5_0_once_status_passes` |
| [A restore forgot a file of sign-offs that could be put back](bugs/restore-forgets-a-pack-that-is-put-back.md) | Fixed | | `a_file_of_entries_that_a_restore_has_split_counts_again_if_it_is_put_back` |
| [An older copy was refused beside a newer backup](bugs/older-copy-is-refused-with-the-latest-backup.md) | Fixed | | `a_copy_that_is_older_than_the_backup_is_restored_with_consent_and_keeps_its_query_log` |
| [ABIs within their limit ended a worker](bugs/abis-within-their-limits-end-nodes.md) | Fixed, with a new limit | | `an_abi_is_refused_if_all_tables_or_bindings_would_take_too_much_memory` |
| [A symbol in a question copied the whole token list](bugs/symbols-copy-the-token-list.md) | Fixed | | `the_list_is_passed_over_once_after_each_import_however_many_ask_by_symbol` |
| [Unread HTTP/2 replies ended a node](bugs/unread-http2-replies-end-a-node.md) | Fixed | | `a_reply_is_charged_for_as_long_as_its_connection_keeps_any_part` |
| [Lists within their limits ended nodes](bugs/lists-within-their-limits-end-nodes.md) | Such an import is refused, and the manual asks for more memory. A snapshot's peak is as before | [lists-in-memory](lists-in-memory.md) | `an_import_is_refused_if_any_node_is_too_small_for_it` |
| [Spilled files and earlier decoders had no owner](bugs/spilling-and-old-decoders-had-no-owner.md) | Fixed, except on the stores that run a query's parts under an earlier decoder | | `one_users_spilled_files_leave_room_for_anothers` |
| [A spent endpoint stalled W although another was sound](bugs/spent-endpoint-stalls-w.md) | Fixed in the simulation. Open at forks and gaps | | `a_spent_endpoint_holds_up_the_tip_only_once_and_is_used_again_when_its_quota_is_back` |
| [A short silence stopped W for 38 s more](bugs/silence-outlasts-its-cause.md) | Fixed in the client. Not run again on a cluster | | `a_call_that_an_outage_has_swallowed_again_is_answered_once_the_endpoint_is_back` |
| [A freed disk has attachments refused](bugs/freed-disk-refuses-attachments.md) | Open, with no fix tried | | None |
| [Earlier decoders hold up other users](bugs/earlier-decoders-hold-up-other-users.md) | Open after one attempt | | None |
| [A false copy's fault is not named](bugs/false-copy-is-not-named-by-another-node.md) | Open, with no fix tried | | See the entry |
| [Five faults of the new pacing](bugs/open-faults-of-the-new-pacing.md) | Open, with no fix tried | | See the entry |
| [Last year's prices passed on a sheet named `YE24`](bugs/sheet-of-prices-names-a-month.md) | Fixed | | `a_date_in_the_name_of_a_sheet_of_prices_is_the_bounds` |
| [More subtotals of one row were summed](bugs/subtotal-of-one-row.md) | Fixed for labels that speak of a total | | `the_subtotal_of_a_group_of_one_row_is_found` |
| [An owner of the tip on a narrow link holds W](bugs/narrow-tip-owner-holds-w.md) | Open. No fix has been tried | | `known_issue_an_owner_that_fetches_too_slowly_to_commit_keeps_the_tip_for_over_ten_seconds` |
| [Open transactions leave a stop no time for the query log](bugs/open-transactions-leave-the-stop-no-time.md) | Open. No fix has been tried | | None |
| [A bare majority waits for a voter that cannot found](bugs/best-voter-blocks-every-start.md) | Open | | `known_issue_a_bare_majority_waits_for_its_best_log_though_that_voter_cannot_found` |
| [A restarted spool was no witness without the archive, and its handover outlived an older copy](bugs/orderly-stop-leaves-entries-behind.md) | Fixed before any release had it | | `a_node_that_restarts_without_the_archive_holds_entries_and_its_image_is_doubted_with_anothers` |
| [A repeated `set-archive` began no repair](bugs/half-lost-archive-is-called-whole.md) | Fixed | | `the_disks_may_go_once_status_vouches_for_an_archive_whose_deletion_was_interrupted` |
| [An older copy ignored a newer backup's W](bugs/older-copy-is-refused-with-the-latest-backup.md) | Fixed before any release had it | | `a_copy_that_is_older_than_the_backup_is_restored_with_consent_and_keeps_its_query_log` |
| [A hung disk that got no writes still filled the other stores](bugs/hung-disk-fills-the-other-stores.md) | Fixed | | `a_node_with_any_hung_disk_says_that_it_takes_no_writes` |

### Backfill, large clusters, and the third test of backups

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| [`backup` replaced the last copy of entries that its cluster had never heard of](bugs/backup-replaces-entries-it-does-not-list.md) | Fixed | | `a_backup_replaces_no_file_with_entries_that_an_older_archive_lacked_or_has_others_for` |
| [A loss of the query log that a check had noted passed with nobody's consent](bugs/noted-loss-passes-unasked.md) | Fixed | | `a_lost_part_of_the_query_log_fails_each_check_and_restore_that_is_not_told_of_it` |
| [A planned restore shut out the rounds of the query log since its backup](bugs/restore-misses-the-log-since-the-backup.md) | Fixed | | `a_restore_refuses_a_query_log_that_has_gone_back_since_its_backup` |
| [A package left out the warnings of its saved runs](bugs/package-drops-a-saved-runs-warnings.md) | Fixed | | `each_warning_of_a_saved_run_is_in_the_package_of_the_fund_that_it_is_about` |
| [Each node read every fund's history after each start](bugs/each-node-traces-every-fund.md) | Fixed | [Design](suspects.md) | `a_nodes_first_question_about_a_sound_fund_reads_no_leg_that_its_stored_sums_have` |
| [A movement hid a wallet that left below zero beside another](bugs/movements-hide-a-wallet-that-leaves-with-another.md) | Fixed, but for a sum of zero | [Design](suspects.md) | `a_negative_balance_is_marked_unless_it_has_the_zero_addresss` |
| [A mirror on a narrow link was made a relay](bugs/narrow-relay-stalls-others.md) | Fixed | [Design](mirrors-go-by-progress.md) | `a_mirror_leaves_a_relay_that_trickles` |
| [Mirrors stayed with a member that was behind](bugs/mirrors-stay-with-a-lagging-member.md) | Fixed | [Design](mirrors-go-by-progress.md) | `mirrors_leave_a_member_that_hears_its_leader_and_is_behind` |
| [A node that was behind could be sent whole states for ever](bugs/slow-snapshot-is-sent-for-ever.md) | Fixed, but for a link that keeps resetting connections | [Design](mirrors-go-by-progress.md) | `a_mirror_gets_a_snapshot_that_takes_longer_than_the_time_between_outages` |
| [`status` did not say whose problem it printed](bugs/status-names-no-node.md) | Fixed | | `a_problem_is_printed_with_the_nodes_that_have_it` |
| [K248: restarted members worked on an outdated state](bugs/members-work-on-an-outdated-state.md) | Fixed | [restart-under-load](restart-under-load.md) | `a_member_shows_nothing_of_its_disk_until_it_has_caught_up` |
| [K250: a start waited 20 s for a member that hung again](bugs/start-waits-for-a-member-that-hangs-again.md) | Fixed | [restart-under-load](restart-under-load.md) | `a_member_that_stood_still_before_is_not_awaited_for_longer_when_it_hangs_again` |
| [Each node called every other for the query log](bugs/query-log-calls-every-node.md) | Fixed | [restart-under-load](restart-under-load.md#the-connections) | `a_late_archive_does_not_make_a_writer_call_every_node` |
| [The tip's legs could have a whole run of history refused](bugs/the-tips-legs-in-a-run-of-history.md) | Fixed | [Lone runs](lone-runs.md) | `the_tips_legs_do_not_wait_in_a_run_of_history` |
| [The search for wallets below zero never let a large cluster fall idle](bugs/suspects-look-back-through-hot-wallets.md) | Fixed | [Design](suspects.md) | `a_job_does_not_look_back_through_a_very_busy_wallet_and_questions_still_judge_it` |
| [The locator's last merge waited 70 s after a large backfill](bugs/locator-yielded-to-the-tip.md) | Fixed | [Phases](backfill-phases.md) | `many_workers_merge_without_waiting_for_the_index_by_account` |
| [A fenced range cost its worker a whole run](bugs/a-fenced-range-cost-a-whole-run.md) | Fixed | [One machine](one-machine.md) | `a_worker_drops_the_legs_of_a_range_that_another_has_stored_in_its_place` |
| [A write that was advancing was given up](bugs/an-advancing-write-was-given-up.md) | Fixed | [One machine](one-machine.md) | `a_slow_write_to_a_folder_is_finished_and_not_left_to_a_later_upload` |
| [The checker slept through its signal, and a scenario never ended](bugs/checker-sleeps-through-its-signal.md) | Fixed | | `test_sigterm_stops_the_clients_whichever_thread_it_is_given_to`, `a_run_that_never_ends_fails_with_the_ends_of_its_logs`, `test_a_job_past_its_limit_fails_with_its_output_and_its_processes` |
| [Demos that started together could pick the same ports](bugs/demos-pick-the-same-ports.md) | Fixed | | `demos_that_start_together_pick_ports_apart` |
| [Tests that raced what they tested](bugs/tests-that-raced-their-subject.md) | Fixed | | `a_scan_of_the_breaks_reserves_its_memory_before_it_reads_and_ends_with_its_statement`, `a_scan_that_finds_too_many_legs_is_given_up_once_and_fewer_blocks_are_read` |

### The archive, backups and restores

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| [`status` called the archive whole without the registers](bugs/archived-without-the-registers.md) | Fixed | [One list of what must be kept](one-list-of-what-must-be-kept.md) | `the_registers_count_as_unarchived_until_each_file_is_back_and_recorded` |
| [`status` called an empty archive whole](bugs/empty-archive-called-whole.md) | Fixed | [One list of what must be kept](one-list-of-what-must-be-kept.md) | `the_disks_may_go_once_status_vouches_for_a_new_archive` |
| [A repair of the archive was shown before the record had it](bugs/repair-shown-before-it-is-recorded.md) | Fixed | [One list of what must be kept](one-list-of-what-must-be-kept.md) | `the_query_log_is_back_only_once_the_record_says_so` |
| [After a restore, only the archive had the registers](bugs/restored-registers-have-one-copy.md) | Fixed | [One list of what must be kept](one-list-of-what-must-be-kept.md) | `a_restored_cluster_passes_its_check_only_once_the_registers_would_outlive_the_archive` |
| [`backup` and `restore` passed while only the stores had part of the query log](bugs/restore-shuts-out-the-query-log.md) | Fixed | [One list of what must be kept](one-list-of-what-must-be-kept.md) | `a_restore_refuses_to_shut_out_the_only_whole_copies_of_the_query_log` |
| [`restore` left a register lost that its backup had](bugs/restore-ignores-the-backups-registers.md) | Fixed | | `a_restore_and_a_rehearsal_take_from_the_backup_what_has_rotted_in_the_archive` |
| [A failed `backup` replaced the last copy of a register](bugs/backup-replaces-a-better-one.md) | Fixed | | `a_backup_that_lacks_a_file_of_the_registers_replaces_none_that_has_it` |
| [`check` passed damaged copies of the query log](bugs/check-passes-damaged-copies-of-the-log.md) | Fixed | | `a_check_fails_once_for_damaged_copies_on_the_stores_and_names_those` |
| [A bucket's folder markers made `restore` refuse](bugs/folder-markers-defeat-restore.md) | Fixed | | `a_folders_own_marker_is_none_of_its_objects` |
| [A rotten entry of the record could outlive a `check`](bugs/rotten-entry-outlives-a-check.md) | Fixed | | `an_old_entry_is_read_again_within_minutes_however_fast_the_record_grows` |
| [A restore from an older archive used IDs again, and warned of nothing](bugs/restore-from-an-older-archive-is-silent.md) | Fixed | | `a_restore_from_an_older_copy_says_how_new_that_is_uses_no_id_again_and_warns` |
| [A second restore of one backup used the first one's IDs](bugs/second-restore-reuses-ids.md) | Fixed | | `a_second_restore_of_one_backup_skips_the_numbers_of_a_large_run_that_took_a_second` |
| [A new disk counted as proof that no change was lost](bugs/new-disk-vouches-for-a-lost-record.md) | Fixed | | `new_disks_do_not_show_that_the_last_old_one_has_all_that_a_lost_archive_had` |
| [Newer disks hid an accepted loss](bugs/newer-disks-void-an-accepted-loss.md) | Fixed | | `disks_that_are_ahead_of_an_older_copy_give_up_what_may_have_come_later_still` |
| [A restored cluster founded itself without its registers](bugs/restored-cluster-founds-itself-empty.md) | Fixed: the loss is told | | `a_restored_cluster_that_loses_its_archive_before_it_starts_says_that_its_registers_are_lost` |

### The registers' storage

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| [A live copy of the archive lost old sign-offs](bugs/live-copy-loses-old-sign-offs.md) | Fixed, for up to 10,000 entries during the copy | [Design](losses-and-room-of-the-registers.md) | `a_copy_of_the_archive_whose_packs_are_older_than_its_record_has_every_earlier_entry` |
| [One damaged attachment shut every restored register](bugs/one-bad-object-shuts-every-register.md) | Fixed | | `a_damaged_attachment_of_a_restored_backup_shuts_no_register_and_is_taken_if_it_comes_back` |
| [A lost attachment failed every check and backup](bugs/lost-attachment-fails-checks-for-good.md) | Fixed | | `a_lost_attachment_fails_checks_and_backups_and_its_package_only_until_it_is_given_up` |
| [Whole entries were dropped with a lost one](bugs/whole-entries-dropped-with-a-lost-one.md) | Fixed, but for sign-offs of what was lost | [Design](losses-and-room-of-the-registers.md) | `later_runs_outlive_a_lost_one_but_no_sign_off_passes_to_another_difference` |
| [Saved runs filled every node's memory](bugs/saved-runs-end-every-node.md) | Fixed | [Design](losses-and-room-of-the-registers.md) | `no_kind_of_entry_takes_more_memory_than_it_is_charged` |
| [Scans of `breaks` ended a node](bugs/scans-of-breaks-end-a-node.md) | Fixed | | `a_scan_of_the_breaks_reserves_its_memory_before_it_reads_and_ends_with_its_statement` |
| [One user could use up the registers' room](bugs/one-user-ends-saving-for-all.md) | Fixed | [Design](losses-and-room-of-the-registers.md) | `each_person_leaves_room_for_the_next_and_together_they_stay_within_it` |
| [One user's explanations held up the others'](bugs/bulk-sign-off-shuts-others-out.md) | Fixed | | `one_users_backlog_holds_up_another_for_one_entry` |

### The query log

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| [Nodes that had given up the store role kept the query log to themselves](bugs/former-stores-keep-the-log.md) | Fixed | [The query log's copies](query-log-copies.md) | `former_stores_give_a_lost_archive_its_log_back` |
| [A lost archive sent the query log's readers in a circle](bugs/lost-archive-sends-readers-in-circles.md) | Fixed | | `what_was_past_the_share_is_named_once_the_archive_is_lost_and_the_rest_is_read` |
| [The query log called a refused question answered](bugs/refused-question-logged-as-answered.md) | Fixed, unless its node then dies | | `a_refusal_that_no_spool_takes_goes_into_the_next_round` |
| [The query log dropped a line that it could not parse](bugs/unparsed-line-dropped-from-the-log.md) | Fixed | | `a_line_that_passes_its_checksum_and_is_no_entry_is_named` |
| [A down store's part of the query log got no new copy](bugs/down-store-leaves-one-copy-of-the-log.md) | Fixed while the share has room | [The query log's copies](query-log-copies.md) | `the_part_of_a_store_that_stays_down_is_copied_again_until_it_is_back` |
| [A restart renewed every allowance of the query log](bugs/restart-renews-allowances.md) | Fixed | | `a_restart_renews_no_allowance` |
| [A removed node can read what is archived later](bugs/removed-nodes-keys-stay-valid.md) | Open: a new key would shut out earlier backups | [Why a rotation gives the archive no new key](rotating-the-archives-key.md) | `known_issue_a_removed_nodes_key_opens_what_is_archived_after_a_rotation` |

### Breaks and packages

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| [Breaks that nobody had corrected were called cleared](bugs/uncorrected-breaks-were-cleared.md) | Fixed | [cleared-needs-a-witness](cleared-needs-a-witness.md) | `whatever_the_books_the_options_and_the_order_of_runs_only_what_agrees_exactly_is_cleared` |
| [The witness took equal sums for a pairing](bugs/sums-stood-in-for-a-pairing.md) | Fixed | [cleared-needs-a-witness](cleared-needs-a-witness.md) | `nothing_without_a_hash_pairs_off_and_nothing_cancels` |
| [A quarter's run cleared an invented row that had only been redated](bugs/a-quarter-cleared-a-redated-row.md) | Fixed | [cleared-needs-a-witness](cleared-needs-a-witness.md) | `a_row_with_no_movement_is_cleared_only_by_a_run_of_all_the_period_in_which_it_was_found` |
| [What a run of 0.7.0 had not kept was guessed](bugs/old-runs-were-guessed-at.md) | Fixed |  | `a_package_tells_what_a_last_run_of_0_7_has_not_kept_of_its_own_funds` |
| [A client's own certificate was said to be of other books](bugs/own-certificate-was-of-other-books.md) | Fixed |  | `another_clients_small_differences_do_not_make_a_certificate_one_of_other_books` |
| [Rounding that added up to nothing had no warning](bugs/cancelling-rounding-had-no-warning.md) | Fixed |  | `rounding_that_cancels_is_warned_of` |
| [An approved break and its file were missing from a package](bugs/another-registers-break-left-the-package.md) | Fixed |  | `a_run_in_another_register_loses_no_break_and_whoever_it_affects_is_told` |
| [Nobody was told that a sign-off or a run missed the package](bugs/sign-off-missed-the-package-silently.md) | Fixed |  | `a_run_in_another_register_loses_no_break_and_whoever_it_affects_is_told` |
| [A lost file of one register made another's superseded break approved again](bugs/lost-register-revived-a-superseded-break.md) | Fixed |  | `a_lost_run_of_another_register_stops_the_listings_of_its_period` |
| [A new package rested on disputed blocks](bugs/package-signed-disputed-blocks.md) | Fixed |  | `nothing_that_rests_on_disputed_blocks_is_approved_or_packaged` |
| [The rounding of transactions left no trace in a register or a package](bugs/saved-run-lost-its-rounding.md) | Fixed |  | `the_rounding_of_transactions_is_warned_of_and_is_a_break_once_it_reaches_the_threshold` |
| [A package said that right books do not agree](bugs/right-books-were-said-not-to-agree.md) | Fixed |  | `a_package_warns_of_its_own_funds_only_and_of_each_that_nothing_has_compared` |
| [A fund whose books were never compared had no warning](bugs/uncompared-fund-had-no-warning.md) | Fixed |  | `a_package_warns_of_its_own_funds_only_and_of_each_that_nothing_has_compared` |
| [A certificate of another sheet passed for one of the saved books](bugs/another-sheet-passed-for-the-saved-books.md) | Fixed |  | `a_certificate_that_read_the_saved_file_in_another_way_is_warned_of` |
| [One client's package and listings named other clients](bugs/package-named-other-clients.md) | Fixed |  | `nothing_that_was_typed_for_one_client_reaches_anothers_analyst_or_package` |
| [A token's symbol could reorder a package's page](bugs/page-kept-reordering-marks.md) | Fixed |  | `no_text_can_reorder_a_page` |

### The console

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| [A double click approved a break unread](bugs/double-click-approves-a-break.md) | Fixed | [Design](one-control-for-changes.md) | `a break is explained and approved only after a question that quotes the explanation` |
| [A double click on Try again closed a period](bugs/double-click-closes-a-period.md) | Fixed | [Design](one-control-for-changes.md) | `the question that follows Try again closes nothing by itself` |
| [The console saved runs that nobody meant to save](bugs/reconcile-saves-a-run-unasked.md) | Fixed | [Design](one-control-for-changes.md) | `a run is saved by its own question, once, and never by Reconcile or Enter` |
| [A period was closed on lists that changed after its question](bugs/close-takes-newer-lists.md) | Fixed | [Design](one-control-for-changes.md) | `a period is closed on no lists but those that its question named` |
| [The sign-off form dropped a note, or replaced an approval on Enter](bugs/sign-off-drops-input.md) | Fixed | [Design](one-control-for-changes.md) | `Enter replaces no approved explanation, and a note outlasts a conflict` |
| [The console left out what the command line says of runs, breaks and packages](bugs/console-omits-warnings-of-breaks.md) | Fixed |  | `a run that takes another register's place says so, as do that register and its break` |
| [Some of the console's refusals had no way on](bugs/console-dead-ends.md) | Fixed |  | `a corrected table of one's own can be chosen again` |
| [The console had wrong words and hidden columns](bugs/console-small-faults.md) | Fixed |  | `refusals name the screen's controls` |

### SQL and warnings

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| [A period that was cut at `at` was called final](bugs/period-cut-at-the-bound-is-final.md) | Fixed | [Design](limits-against-the-bound.md) | `a_limit_past_the_bound_is_refused_unless_the_figures_so_far_are_asked_for` |
| [A final answer changed through a renamed mark](bugs/renamed-mark-is-final.md) | Fixed |  | `a_mark_is_known_by_its_call_and_not_by_its_name` |
| [A fund that was granted during a transaction was answered under the old digest](bugs/fund-granted-in-a-transaction.md) | Fixed |  | `a_fund_that_is_granted_during_a_transaction_waits_for_the_next` |
| [The console's SQL frame and its export named different blocks](bugs/sql-frame-and-export-name-other-blocks.md) | Fixed |  | `balances_and_movements_are_final_at_a_stated_end` |
| [SQL had no warning of unexplained events](bugs/sql-drops-warnings.md) | Fixed | [Design](warnings-of-a-query.md) | `sql_has_the_warnings_of_the_same_question_in_every_format_and_at_every_later_bound` |
| [A query's warning depended on how far it had read ahead](bugs/sql-warning-comes-and-goes.md) | Fixed | [Design](warnings-of-a-query.md) | `a_query_has_the_warnings_of_its_calls_however_few_of_their_rows_it_takes` |
| [A CSV export lacked a warning that JSON had](bugs/csv-export-lacks-a-late-warning.md) | Fixed | [Design](warnings-of-a-query.md) | `a_long_file_of_movements_has_its_warnings_beside_its_last_row` |
| [A reconciliation signed the marks of another block](bugs/sheet-kept-with-other-marks.md) | Fixed | [Design](keys-of-caches.md) | `a_reconciliation_has_its_own_blocks_marks_whatever_its_node_was_asked_before` |
| [`--every` dropped a token's later warning](bugs/every-drops-a-later-mark.md) | Fixed |  | `intervals_and_pages_lose_no_warning` |
| [Balances by wallet dropped an item's warning](bugs/by-wallet-drops-an-items-warning.md) | Fixed |  | `intervals_and_pages_lose_no_warning` |
| [The console's first page hid the warnings of later pages](bugs/first-page-hides-later-warnings.md) | Fixed |  | `intervals_and_pages_lose_no_warning` |
| [An ABI took the table `breaks`](bugs/abi-takes-the-table-breaks.md) | Fixed |  | `a_new_event_takes_the_name_of_no_built_in_table_and_a_stored_one_keeps_its_own` |
| [`COPY` sent control characters as they were](bugs/copy-sends-control-characters.md) | Fixed |  | `copy_writes_no_character_that_drives_a_terminal_or_reorders_text` |
| [PostgreSQL refused a user's name in another letter case](bugs/postgres-name-in-another-case.md) | Fixed |  | `a_users_name_may_be_in_any_letter_case` |
| [A number in an aggregate's order sorted by a column](bugs/constant-sorts-an-aggregate.md) | Fixed | | `a_number_in_an_aggregates_order_is_a_constant` |
| [A provisional transaction outlived a fork](bugs/transaction-outlives-a-fork.md) | Fixed | | `a_provisional_transaction_ends_once_a_fork_has_replaced_its_block` |
| [A final answer gained warnings if a block and a date both limited it](bugs/block-or-date-gives-no-end.md) | Fixed | [Design](warnings-of-a-query.md) | `a_query_has_the_warnings_of_its_calls_however_few_of_their_rows_it_takes` |
| [A filter on `as_of` was cut at the bound, and called final](bugs/filter-on-as-of-is-cut.md) | Fixed | | `a_filter_on_an_intervals_name_needs_a_call_that_names_its_end` |

### Books and holdings

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| [A fund's sum hid a wallet's negative balance](bugs/sum-hides-a-negative-wallet.md) | Fixed | [Design](wallets-below-zero.md) | `a_funds_sum_hides_no_wallets_negative_balance` |
| [Rows of zero turned an invented holding into rounding](bugs/rows-of-zero-hide-a-holding.md) | Fixed | | `no_row_of_a_sum_loosens_the_rounding_of_another` |
| [A price's date and its heading's currency went unread](bugs/price-date-and-currency-unread.md) | Fixed | | `a_price_of_another_day_is_refused_until_its_date_is_ignored` |
| [A rounded receipt that recurs, booked in two rows, got false breaks](bugs/rounded-splits-get-false-breaks.md) | Fixed | | `a_rounded_receipt_that_recurs_is_matched_with_its_parts_on_every_day` |
| [Books that gave a listed token another symbol agreed](bugs/wrong-symbol-agrees.md) | Fixed | | `a_symbol_beside_a_listed_address_is_that_of_the_list` |
| [Dates with a time of midnight got false breaks](bugs/midnight-dates-get-false-breaks.md) | Fixed | | `a_date_stands_for_all_the_moments_that_it_could_mean` |
| [A fund whose wallets were all left empty got no warning](bugs/empty-wallets-get-no-warning.md) | Fixed | | `a_column_of_wallets_that_a_fund_leaves_empty_is_warned_of` |
| [Rows that were left out decided how the others were read](bugs/rows-left-out-settle-the-notation.md) | Fixed | | `the_rows_of_a_fund_that_is_not_asked_about_decide_nothing` |
| [Subtotals with no exact label were summed with their rows](bugs/subtotal-is-summed-with-its-rows.md) | Fixed for those below their rows | | `a_row_that_is_the_sum_of_those_just_above_it_needs_the_users_choice` |
| [A conditional format scaled an amount unnoticed](bugs/conditional-format-scales-unnoticed.md) | Fixed | | `a_conditional_format_that_scales_an_amount_is_refused_until_it_is_named` |
| [The other sheets of a workbook of prices](bugs/other-sheets-of-prices.md) | Fixed | | `all_text_on_the_other_sheets_of_prices_must_be_named` |
| [Guarded codes lost their zeros](bugs/guarded-codes-lose-their-zeros.md) | Fixed | | `a_column_has_the_type_that_its_values_show_and_every_digit` |
| [A comma in a heading split a table of semicolons](bugs/comma-in-a-heading-splits-a-table.md) | Fixed | | `a_comma_in_a_heading_is_no_delimiter_where_the_rows_show_another` |

### Rights, disputes, the ledger and disks

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| [One person explained and approved the same break](bugs/one-person-approved-their-own-explanation.md) | Fixed. An admin who makes two tokens gets no warning | [Design](who-a-person-is.md) | `a_package_says_if_one_of_a_sign_offs_two_people_made_the_others_token`, `one-person.test.js` |
| [`sign-in end` left a token working](bugs/sign-out-goes-by-name.md) | Fixed | [Design](who-a-person-is.md) | `a_sign_out_reaches_a_person_under_every_name` |
| [A sign-out did not hold through a change of provider](bugs/sign-out-under-another-audience.md) (K237) | Fixed | | `sign-in.test.js` |
| [A removed user went on downloading](bugs/removed-user-keeps-downloading.md) | Fixed | | `a_removed_admin_gets_no_more_of_a_reply_that_has_begun` |
| [A revocation undid another admin's change](bugs/revocation-undoes-a-waiting-change.md) (K211) | Fixed | | `a_change_is_not_acknowledged_if_a_revocation_that_could_not_see_it_replaces_it` |
| [A signer's other history made no dispute](bugs/signers-other-history-goes-unseen.md) | Fixed | | `a_signers_other_history_is_a_dispute_though_it_is_shorter_or_no_endpoint_is_up` |
| [A full disk cut the list of breaks](bugs/full-disk-cuts-a-list-silently.md) | Fixed | | `a_full_disk_is_an_error_whatever_a_check_has_found_and_a_closed_pipe_is_none` |
| [Mirrors waited for each other in a ring](bugs/mirrors-wait-in-a-ring.md) (K246, K247) | Fixed on one machine. Not yet run on many | [Design](relay-tickets.md) | `in_no_order_of_referrals_do_mirrors_wait_for_each_other` |
| [A slow disk's reads left their queue](bugs/slow-disk-leaves-its-queue.md) (K258) | Fixed | | `a_slow_device_keeps_its_queue_and_is_given_only_a_few_reads_at_once` |
| [A demo's node died at once on SIGTERM](bugs/demo-node-dies-on-sigterm.md) | Fixed | | `the_demo_certifies_its_chain_and_resumes` |
| [A test of merges failed by chance](bugs/sixteen-runs-rest-as-five.md) (K275) | The test was wrong, and is replaced | | `runs_that_are_all_there_when_merging_begins_become_one` |
| [A test's probe could have its own upload refused](bugs/probe-can-refuse-the-upload.md) (K279) | That race is closed. No cause is proved | | `no_route_makes_more_of_a_body_than_its_sender_may_hold` |

### Memory and turns

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| [Ten lines of a statement took more memory than the node had](bugs/swept-wallet-statement-outgrows-the-node.md) | Fixed | [Owners and memory](owners-and-memory.md) | `what_a_swept_wallet_carries_in_a_period_takes_two_postings_for_each_asset` |
| [One large fund ended the workers again and again](bugs/large-fund-ends-every-worker.md) | Fixed | [Owners and memory](owners-and-memory.md) | `a_large_job_waits_for_the_memory_that_other_jobs_hold` |
| [One analyst's abandoned questions made others' large funds `not_ready`](bugs/abandoned-sums-starve-other-funds.md) | Fixed | [Owners and memory](owners-and-memory.md) | `the_sums_that_one_user_has_abandoned_cost_another_no_answer` |
| [A flood of requests for the list of funds starved every question](bugs/fund-lists-starve-every-question.md) | Fixed | [Owners and memory](owners-and-memory.md) | `a_flood_of_lists_is_refused_and_leaves_the_others_their_answers` |
| [Legs were read before any memory was reserved for them](bugs/legs-were-read-before-memory-was-reserved.md) | Fixed | [Owners and memory](owners-and-memory.md) | `a_scan_that_finds_too_many_legs_is_given_up_once_and_fewer_blocks_are_read` |
| [A panic in a merge would have ended the worker](bugs/panic-in-a-merge-ends-the-worker.md) | Fixed | | `a_panic_in_a_job_reaches_its_task_and_spares_the_process` |

### Found since, or left open

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| [A backup was neither kept nor used for a file of entries that a restore had split](bugs/split-file-hides-the-backups-entries.md) | Fixed | | `a_backup_is_kept_and_used_for_the_rest_of_a_file_that_a_restore_has_split` |
| [After any restore, an older backup gave nothing of a file that had grown](bugs/earlier-restore-voids-the-backups-entries.md) | Fixed within 10,000 entries | | `a_backup_from_before_an_earlier_restore_still_gives_the_beginning_of_a_rotten_file` |
| [`restore` took an absent query log for an empty one](bugs/absent-log-passes-for-an-empty-one.md) | Fixed | | `a_restore_refuses_an_archive_that_lacks_the_end_of_the_query_log_or_all_of_it` |
| [After a restart, `status` vouched for a query log that was only in the spools](bugs/restart-hides-an-unarchived-log.md) | Fixed | | `an_entry_that_is_overdue_in_the_archive_is_seen_after_a_restart_and_a_new_one_is_no_fault` |
| [Two former stores that were off kept a new archive from counting as whole](bugs/stopped-former-stores-hold-up-the-archive.md) | Fixed | | `former_stores_that_are_off_are_waited_for_only_while_the_log_lacks_something` |
| [A lost part of the query log failed every later `check` and `restore`](bugs/lost-part-of-the-log-fails-checks-for-good.md) | Fixed | | `an_object_with_no_copy_fails_every_check_that_does_not_accept_it_with_every_store_up` |
| [Provisional questions about many negative items ended a node](bugs/crossings-end-a-node.md) | Fixed | [Design](suspects.md) | `a_wallet_with_more_dips_than_a_question_holds_is_judged_all_the_same` |
| [A statement hid a wallet that left below zero](bugs/wallet-leaves-below-zero-unseen.md) | Fixed | [Design](wallets-below-zero.md) | `a_wallet_that_leaves_below_zero_is_warned_of_and_replayed` |
| [`period diff` hid a wallet's negative balance](bugs/period-diff-hides-a-negative-wallet.md) | Fixed | | `a_restated_sum_hides_no_wallets_negative_balance` |
| [The advice for one table's total dropped a row of another](bugs/drop-takes-another-tables-row.md) | Fixed | | `a_refusal_names_every_table_that_would_lose_a_row_by_its_advice` |
| [A subtotal beside an average was summed](bugs/subtotal-beside-an-average.md) | Fixed, but for a round one with a bare label | | `a_subtotal_is_found_beside_an_average` |
| [A workbook of prices could state another currency, scale or date](bugs/workbook-of-prices-says-more.md) | Fixed, but for some names of sheets and files | | `the_currency_in_a_prices_format_is_that_of_the_others_and_of_its_table` |
| [Rounded books got a break for leaving out wallets of dust](bugs/omitted-dust-wallets-get-a-break.md) | Fixed | | `rounded_books_need_no_rows_for_the_wallets_that_round_to_zero` |
| [The subtotal of a group of one row was summed with it](bugs/subtotal-of-one-row.md) | Fixed | | `the_subtotal_of_a_group_of_one_row_is_found` |
| [A sheet of prices could name another month](bugs/sheet-of-prices-names-a-month.md) | Fixed | | `a_date_in_the_name_of_a_sheet_of_prices_is_the_bounds` |
| [Three tests failed when the fixes first ran together](bugs/tests-that-the-fixes-outran.md) | Mended | | |
| [A user whose first request was late lost the connection to another's flood](bugs/late-first-request-loses-its-connection.md) | Fixed by reading. The failure was not repeated | | `a_connection_whose_request_begins_as_it_is_evicted_stays` |
| A full share leaves a down store's part of the query log with one copy | Open | | `known_issue_a_full_share_leaves_a_down_stores_part_with_one_copy` |
| A refusal that no disk took dies with its node | Open | | `known_issue_a_refusal_that_no_disk_took_dies_with_its_node` |

## Against 0.6.0

Where a row here is about a bug that also has one further down, this one is the later.

### The query log

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| [A round without a copy took the whole query log](bugs/uncopied-round-takes-the-whole-log.md) | Fixed | [design](query-log-copies.md) | `rounds_that_no_store_takes_stay_in_the_spools_and_outlive_the_archive` |
| [The log's copies filled the stores](bugs/logs-copies-fill-the-stores.md) | Fixed | [design](query-log-copies.md) | `the_oldest_copies_give_way_and_are_not_fetched_again_until_there_is_room` |
| [A new disk was ready before the log's copies](bugs/ready-before-the-logs-copies.md) | Fixed | [design](query-log-copies.md) | `a_new_disk_is_ready_only_with_its_copies_so_all_may_be_replaced_in_turn` |
| [Failed rounds filled the spools with files](bugs/failed-rounds-fill-the-spools.md) | Fixed | | `an_archive_that_takes_no_writes_ends_no_further_streams` |
| [The checker excused any named loss](bugs/checker-excuses-any-named-loss.md) | Fixed | | `test_where_losses_are_allowed_one_excuses_only_its_own_time_and_nothing_that_was_archived` |
| [A total restart names a possible loss](bugs/possible-losses-that-are-not-real.md) | No fix is possible | | `the_time_is_named_if_every_disk_goes_back_while_the_archive_is_out_of_reach` |

### Finds in the fixes

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| [`resume_after` lay past an export's rows](bugs/resume-after-lies-past-the-rows.md) | Fixed. Only plain limits give one | [design](where-an-export-ends.md) | `an_export_is_for_resuming_only_if_plain_limits_alone_end_its_rows` |
| [Answers that read past their end were called final](bugs/final-answers-read-past-their-end.md) | Fixed | | `every_answer_says_whether_it_is_final` |
| [A comparison with NULL closed a table](bugs/null-closes-a-table.md) | Fixed | | `a_test_that_keeps_rows_with_no_block_closes_no_table` |
| [Guessed text was ordered after `USING` or `INTERSECT`](bugs/shared-column-orders-guessed-text.md) | Fixed | | `it_is_ordered_in_no_way_until_its_type_is_stated` |
| [A decimal comma after an apostrophe or a no-break space](bugs/decimal-comma-after-other-separators.md) | Fixed | | `every_spelling_of_a_number_is_refused_if_its_comma_is_bare` |
| [`--total-row drop` took a real row](bugs/drop-took-a-real-row.md) | Fixed. Of several possible totals, the user labels the real ones | | `a_row_with_no_label_is_dropped_only_if_no_other_may_be_the_total` |
| [A total of distant terms was counted twice](bugs/total-of-distant-terms-counted-twice.md) | Fixed | | `a_total_is_found_however_far_apart_its_terms_are` |
| [A restore with a backup reused a version](bugs/restore-reuses-a-version.md) | Fixed. Versions skip in every restore | | `every_restore_skips_versions` |
| [Short questions filled the query log's share](bugs/short-questions-fill-the-logs-share.md) | Fixed | | `neither_short_questions_nor_their_refusals_fill_the_share` |
| [One analyst's attachments filled the stores](bugs/attachments-fill-the-stores.md) | Fixed. They have a tenth of the stores' room | | `attachments_and_their_copies_take_a_tenth_of_the_stores` |
| [The query log's copies exceeded their share](bugs/count-forgets-a-copy-of-the-log.md) | Fixed | | `a_count_does_not_forget_a_copy_that_is_being_written` |
| [A repeat could make a second entry in a register](bugs/repeat-during-a-mend-makes-a-second-entry.md) | Fixed | | `a_repeat_makes_no_second_entry_if_the_file_of_its_first_comes_back_just_then` |
| [A filter on a rank by day was answered](bugs/rank-by-period-is-answered.md) | Fixed | [design](five-rules-for-periods.md) | `no_spelling_of_a_limit_past_the_watermark_is_answered` |

### Stalls

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| `slow-stores-are-asked-for-whole-pages`, again | Fixed: too many background scans computed at once. One question in about 300 still times out | [slow-stores-are-asked-for-whole-pages](bugs/slow-stores-are-asked-for-whole-pages.md) | `all_scans_may_wait_at_once_but_only_one_for_each_core_computes` |
| slow-syncs-everywhere-stop-reads | Fixed for syncs of 2 s, where 1 question of 901 still failed. Longer ones are open | [slow-syncs-everywhere-stop-reads](bugs/slow-syncs-everywhere-stop-reads.md) | None in CI |
| A third of the workers stood still at 11B events | Fixed | [one-slow-server-sets-the-buckets-pace](bugs/one-slow-server-sets-the-buckets-pace.md) | `only_an_upload_that_is_far_slower_than_its_like_is_sent_again` |
| unknown-rate-limit-starves-w | Fixed, and [paced anew](pacing-an-endpoint.md) since | [unknown-rate-limit-starves-w](bugs/unknown-rate-limit-starves-w.md) | `a_limit_in_any_words_slows_the_calls_and_is_waited_out` |
| short-list-of-receipts-stops-w | Fixed | [short-list-of-receipts-stops-w](bugs/short-list-of-receipts-stops-w.md) | `single_receipts_are_asked_for_if_a_blocks_list_is_short` |

### Admins' changes and sign-in

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| `close-takes-another-admins-reply`, `implied-id-takes-anothers-close` | Fixed | [close-takes-anothers-reply](bugs/close-takes-anothers-reply.md) | `no_request_is_taken_for_the_repeat_of_another` |
| `old-token-outlives-its-sign-out` | Fixed | [raised-limit-undoes-a-sign-out](bugs/raised-limit-undoes-a-sign-out.md) | `an_admins_sign_out_voids_the_access_tokens_that_were_issued_before_it`, `sign-in.test.js` |
| `user-shows-before-it-is-safe` | Fixed. Sessions and passwords are not held back | [user-shows-before-it-is-safe](bugs/user-shows-before-it-is-safe.md) | `without_the_archive_no_user_gains_a_right_and_any_can_lose_one` |
| A dispute waits behind slow commits | Fixed. All questions wait for its commit | [dispute-waits-behind-slow-commits](bugs/dispute-waits-behind-slow-commits.md) | `no_read_is_confirmed_while_a_dispute_waits_for_its_commit_though_its_finder_dies` |
| A removed node's keys stay valid (K49, K138) | Fixed for its certificate. `archive.key` and `wrapping.key` stay valid | [removed-nodes-keys-stay-valid](bugs/removed-nodes-keys-stay-valid.md) | `a_removed_nodes_keys_are_refused_under_any_name` |
| `disabled-admins-import-lands-late` | Fixed, the last second too | [disabled-admins-import-lands-late](bugs/disabled-admins-import-lands-late.md) | `a_request_that_reaches_the_leader_after_its_deadline_is_refused` |
| `sign-in end` found nobody, once | Fixed. A sign-in failed on a connection that the provider had just closed | [sign-in-end-finds-nobody](bugs/sign-in-end-finds-nobody.md) | `sign-in.test.js` |

### Chains and restores

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| logs-outside-the-root-are-left-out, native-coin-is-a-false-token | Fixed. The chains are refused, and existing clusters warn | [bridged-deposits-are-left-out](bugs/bridged-deposits-are-left-out.md) | `a_chain_whose_holdings_would_be_wrong_is_refused_by_name_and_an_unknown_one_needs_consent` |
| unexplained-token-is-not-compared | Fixed | [uncompared-token-passed-for-agreement](bugs/uncompared-token-passed-for-agreement.md) | `balances_compares_items_and_tokens_with_only_unexplained_events_and_fails_for_any_that_it_cannot` |
| A passing failure of the archive passes for damage | Fixed. Rot in a pack is mended a minute later | [passing-failure-passed-for-damage](bugs/passing-failure-passed-for-damage.md) | `an_object_that_keeps_failing_while_others_are_read_is_neither_damaged_nor_absent` |
| restore-reuses-a-version | Fixed | [restore-reuses-a-version](bugs/restore-reuses-a-version.md) | `every_restore_skips_versions` |
| An original that went back vouches for a stale copy | Fixed | [original-that-went-back-vouched-for-a-copy](bugs/original-that-went-back-vouched-for-a-copy.md) | `an_archive_that_went_back_past_a_copy_does_not_vouch_for_it` |
| A rehearsal frees another's packs | Not a bug: the loser stops before it reserves or frees | The same | None |

### Holdings, reconciliation and the console

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| Running balances were wrong if the stored sums lacked earlier blocks. No release had it | Fixed | [running-balances-over-a-hole-in-the-sums](bugs/running-balances-over-a-hole-in-the-sums.md) | `running_balances_have_what_a_wallet_brings_from_blocks_that_the_stored_sums_lack` |
| Nothing ties one year to the next | Fixed | [nothing-tied-one-year-to-the-next](bugs/nothing-tied-one-year-to-the-next.md) | `a_package_and_verify_show_each_opening_that_is_not_the_last_closing` |
| Other runs changed a package's breaks. No release had it | Fixed | [register-of-breaks](register-of-breaks.md#whose-standing-it-is) | `nothing_that_is_done_elsewhere_changes_a_package` |
| Saving a closed period again clears, in the register alone, a break that a newer fund list found. No release had it | A known issue | [independent-check-of-0.7.0-last-fixes](independent-check-of-0.7.0-last-fixes.md) | None |
| Books that said less cleared a break. No release had it | Fixed | [vaguer-books-clear-a-break](bugs/vaguer-books-clear-a-break.md) | `books_that_leave_out_a_wallet_or_a_hash_clear_no_break_that_it_showed` |
| A row that was moved to another date kept its approval. No release had it | Fixed | [redated-row-keeps-its-approval](bugs/redated-row-keeps-its-approval.md) | `a_row_in_the_wrong_period_loses_its_sign_off_if_its_date_changes` |
| A package did not warn of lost entries, or of what was set aside. No release had it | Fixed | [package-is-silent-on-what-it-lacks](bugs/package-is-silent-on-what-it-lacks.md) | `a_backup_alone_has_every_entry_and_file` |
| A row of zeros hid an own table's total | Fixed | [row-of-zeros-hides-a-total](bugs/row-of-zeros-hides-a-total.md) | `a_row_of_zeros_hides_no_total` |
| A long CSV file lacked a warning, and a link made an answer final. No release had either | Fixed | [marks-lost-in-a-file-and-a-link](bugs/marks-lost-in-a-file-and-a-link.md) | `a_negative_balance_is_marked_and_warned_of_in_every_answer` |
| Reordered books add breaks | Fixed for up to 8 unmatched rows of one date and sign | [register-of-breaks](register-of-breaks.md#split-rows) | `the_order_of_the_rows_changes_no_break` |
| A negative balance is certified with no warning | Fixed | [negative-balance-is-not-marked](bugs/negative-balance-is-not-marked.md) | `a_negative_balance_is_marked_and_warned_of_in_every_answer` |
| The console omits a warning that its certificate has | Fixed | [console-omits-a-warning](bugs/console-omits-a-warning.md) | `certificates_and_packages_have_the_warnings_of_their_answers` |
| Movements have no key | Fixed | [movements-have-no-key](bugs/movements-have-no-key.md) | `each_movement_has_one_key_of_its_own_in_every_list` |
| Books with assets in the wrong wallet agree | Fixed, for balances and transactions | [assets-in-the-wrong-wallet-agreed](bugs/assets-in-the-wrong-wallet-agreed.md) | `balances_are_compared_by_wallet_unless_their_sums_are_asked_for` |
| A difference in a negative balance is immaterial | Fixed | [a-negative-balance-was-immaterial](bugs/a-negative-balance-was-immaterial.md) | `only_an_exclusion_sets_aside_a_difference_in_a_negative_balance` |
| prices-in-millions-hide-a-break | Fixed, by a check of the figures | [prices-in-millions-hid-a-break](bugs/prices-in-millions-hid-a-break.md) | `a_threshold_above_a_tenth_of_the_value_compared_and_a_days_net_amount_need_consent` |
| Two cancelling slips pass for netting | Fixed. A net row needs `--netting day` | [two-slips-passed-for-netting](bugs/two-slips-passed-for-netting.md) | `errors_that_cancel_within_a_day_never_show_that_books_are_netted` |
| A link replaces a closed period's start, and the console's smaller faults | Fixed | [link-replaces-a-periods-start](bugs/link-replaces-a-periods-start.md) | The console's `closed.test.js` and `access.test.js` |

### SQL and users' files

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| month-frame-gives-negative-totals, negative-interval-frames-nothing | Fixed, by refusing such frames | [frame-starts-after-it-ends](bugs/frame-starts-after-it-ends.md) | `a_frame_that_may_start_after_it_ends_is_refused` |
| month-that-has-not-begun-is-certified, period-counted-from-data-is-certified | Fixed | [month-that-has-not-begun](bugs/month-that-has-not-begun.md) | `a_month_without_its_year_and_a_period_that_is_counted_from_data_are_refused` |
| An export names a later block than its rows reach | Fixed | [export-names-a-later-block](bugs/export-names-a-later-block.md) | `an_export_names_the_last_block_that_it_reads_and_where_to_resume` |
| duckdb-orders-amounts-as-text | Not fixed. Each other type gives another wrong answer | [duckdb-orders-amounts-as-text](bugs/duckdb-orders-amounts-as-text.md) | |
| dates-sort-as-text | Fixed. Text with digits needs `::text` to be ordered | [dates-sort-as-text](bugs/dates-sort-as-text.md) | `it_is_ordered_in_no_way_until_its_type_is_stated` |
| round-total-is-counted-twice | Fixed. A row that adds up by chance needs `--total-row keep` | [round-total-is-counted-twice](bugs/round-total-is-counted-twice.md) | `a_first_or_last_row_that_is_the_sum_of_the_others_is_refused_whatever_its_label` |
| One heading turned an own table's check of scales off | The check is withdrawn. Each answer shows every column's type and sum | [rules-for-own-tables](rules-for-own-tables.md#scales) | `an_own_table_has_the_numbers_that_its_cells_hold_whatever_their_format` |
| K122 | Fixed. Whole amounts before a block need `--unit base`, `--at` or quotation marks | [long-fraction-is-read-as-a-bound](bugs/long-fraction-is-read-as-a-bound.md) | `the_unit_is_asked_for_only_where_it_tells_a_decimal_comma_from_two_cells` |

## Against 0.5.0

### Admins' changes and sign-in

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| `repeated-import-loses-the-next` | Fixed. A new format of the ledger | [repeated-import-loses-the-next](bugs/repeated-import-loses-the-next.md) | `no_import_passes_one_that_waits_because_an_earlier_one_was_sent_twice`, `admins_changes_behave_as_if_they_were_made_one_at_a_time` |
| `repeat-of-a-standing-change-is-refused`, and a repeated `PUT` of a user | Fixed, at no cost in speed | [repeat-of-a-standing-change-is-refused](bugs/repeat-of-a-standing-change-is-refused.md) | `a_repeat_succeeds_while_an_import_of_another_fund_waits`, `the_repeat_of_a_change_that_stands_gets_the_first_reply` |
| `lost-removal-is-called-done` | Fixed. The ledger keeps 8,192 receipts | [lost-removal-is-called-done](bugs/lost-removal-is-called-done.md) | `a_removal_succeeds_only_if_the_archive_has_that_very_change` |
| K111, changes of users | Fixed for commands: none takes what it sees for success. An unacknowledged change still shows before it is recorded. For a revocation no fix is possible while it must bite without the archive. Holding back additions was not tried | [lost-removal-is-called-done](bugs/lost-removal-is-called-done.md) | `a_change_has_a_receipt_that_keeps_any_other_attempt_from_making_it_again` |
| `logout-succeeds-unrecorded` | Fixed. `logout` fails while the archive is gone | [logout-succeeds-unrecorded](bugs/logout-succeeds-unrecorded.md) | `without_the_archive_no_sign_out_passes_for_done_and_no_refused_change_is_promised` |
| `proxys-503-undoes-a-correction` | Fixed. Behind such a proxy a command gives up sooner | [proxys-503-undoes-a-correction](bugs/proxys-503-undoes-a-correction.md) | `a_proxys_retry_after_does_not_give_a_repeat_a_new_revision` |
| `committed-import-is-never-made` | Fixed. Waiting imports stay in memory | [committed-import-is-never-made](bugs/committed-import-is-never-made.md) | `a_large_import_that_is_committed_is_made_however_long_it_waits` |
| `period-closes-without-an-earlier-import` | Fixed. A close is refused while a change of its lists waits | [period-closes-without-an-earlier-import](bugs/period-closes-without-an-earlier-import.md) | `a_period_is_not_closed_without_an_import_that_was_committed_before_it` |
| `two-spellings-become-two-funds`, and the removal of a fund that is on its way | Fixed. The 404 of `funds remove` waits for the archive | [two-spellings-become-two-funds](bugs/two-spellings-become-two-funds.md) | `a_funds_first_import_is_shut_out_by_another_spelling_or_by_its_removal` |
| `repeat-hides-removed-wallets` | Fixed | [repeat-hides-removed-wallets](bugs/repeat-hides-removed-wallets.md) | `a_command_whose_reply_is_lost_still_tells_what_it_did` |
| `unverified-address-signs-in` | Fixed. A provider must now say that an address is verified | [unverified-address-signs-in](bugs/unverified-address-signs-in.md) | `an_address_is_a_name_only_if_the_provider_says_that_it_has_verified_that_address` |
| `late-renewal-gives-admin-back` | Fixed. That person may have to sign in again | [late-renewal-gives-admin-back](bugs/late-renewal-gives-admin-back.md) | `a_renewal_counts_for_nothing_once_another_node_has_claimed_its_session` |
| `disabled-admins-import-lands-late` | Fixed, but for about a second after a session lapses by the clock alone | [disabled-admins-import-lands-late](bugs/disabled-admins-import-lands-late.md) | `a_change_is_committed_only_while_its_senders_session_is_an_admins` |
| `shorter-session-hours-do-not-apply` | Fixed | [shorter-session-hours-do-not-apply](bugs/shorter-session-hours-do-not-apply.md) | `fewer_session_hours_apply_to_those_who_are_signed_in` |
| `other-case-passes-for-another-name` | Fixed | [other-case-passes-for-another-name](bugs/other-case-passes-for-another-name.md) | `names_that_differ_only_in_case_are_one_name` |
| `users add` replaces a user, and K144's misspelt fund | Fixed. Each now needs an option | [users-add-replaces-silently](bugs/users-add-replaces-silently.md) | `adding_a_user_replaces_one_only_on_the_admins_word`, `a_misspelt_fund_is_not_given_to_a_user_unnoticed` |
| `fresh-entra-token-is-too-old`, `group-overage-is-not-named`, and Google's and Entra ID's defaults | Fixed, and not tried against the hosted providers | [hosted-providers-fail-at-the-defaults](bugs/hosted-providers-fail-at-the-defaults.md) | `google_and_entra_id_are_asked_for_a_refresh_token_in_their_own_ways`, `someone_whose_groups_do_not_fit_in_a_token_is_told_so`, `sign-in.test.js` |
| `parallel-job-revokes-its-own-tokens` | Fixed, up to 4,096 tokens | [parallel-job-revokes-its-own-tokens](bugs/parallel-job-revokes-its-own-tokens.md) | `a_programs_access_tokens_end_neither_each_other_nor_a_session` |
| `provider-fault-ends-every-session`, `refresh-without-id-token-signs-out` | Fixed. The sessions lapse and are kept, and `status` says why | [provider-fault-ends-every-session](bugs/provider-fault-ends-every-session.md) | `an_outage_is_no_verdict_on_a_person`, `a_refresh_that_says_nothing_of_the_groups_is_no_verdict` |
| `one-slow-renewal-locks-others-out` | Fixed. More calls may be open to a slow provider | [one-slow-renewal-locks-others-out](bugs/one-slow-renewal-locks-others-out.md) | `sign-in.test.js` |
| `upgrade-forgets-the-fences` | Fixed. No release had it | [upgrade-forgot-the-fences](bugs/upgrade-forgot-the-fences.md) | `a_change_of_0_5_shuts_out_older_ones_after_the_upgrade_and_no_others` |
| `unverified-address-gets-its-group` | Fixed. The provider must say that the address is verified | [unverified-address-got-its-group](bugs/unverified-address-got-its-group.md) | `an_address_is_a_group_only_if_it_is_verified` |
| `second-removal-removes-another-user` | Fixed. `users remove` and `users set` need the listed spelling, as in 0.5.0 | [second-removal-removed-another-user](bugs/second-removal-removed-another-user.md) | `adding_a_user_replaces_one_only_on_the_admins_word` |
| K174 | Open. No fix is possible for a node that is killed while the provider answers. One for an orderly stop was not tried | [restarts-sign-people-out](bugs/restarts-sign-people-out.md) | None |

### The archive's owner, restores and conflicts

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| one-node-keeps-the-old-archive | Fixed. A cold start makes about nine more requests, and a record is mended only while most voters reach the archive | [node-keeps-the-old-archive](bugs/node-keeps-the-old-archive.md) | `a_leader_does_not_mend_an_old_copy_of_the_archive` |
| replaced-cluster-takes-the-archive-back | Fixed | [replaced-cluster-takes-the-archive-back](bugs/replaced-cluster-takes-the-archive-back.md) | `a_replaced_cluster_that_remembers_more_than_its_successor_has_recorded_stays_down` |
| unrecorded-dispute-is-not-resolved, old-backup-revives-fallen-branch, disputes-backup-freezes-again | Fixed | [restore-mixes-backup-and-record](bugs/restore-mixes-backup-and-record.md) | `a_dispute_that_only_a_backup_has_is_resolved_once_and_no_backup_brings_its_branch_back` |
| restore-in-a-dispute-lowers-w | Fixed. The nodes answer 503 until a source has served that segment | [resolved-dispute-lowers-w](bugs/resolved-dispute-lowers-w.md) | `after_a_resolved_dispute_no_w_is_shown_below_the_blocks_that_stayed_certified` |
| second-keep-keeps-the-first | Fixed | [second-keep-keeps-the-first](bugs/second-keep-keeps-the-first.md) | `the_last_choice_of_a_ledger_is_the_one_that_is_kept` |
| second-restore-lowers-w | Fixed, also after `--keep` | [second-restore-lowers-w](bugs/second-restore-lowers-w.md) | `successors_wait_for_the_w_that_their_predecessor_waited_for` |
| conflict-listing-omits-periods | Fixed | [conflict-listing-omits-periods](bugs/conflict-listing-omits-periods.md) | `the_listing_of_a_ledger_has_its_periods_sign_in_removed_nodes_and_dispute` |
| two-restores-stop-a-live-cluster, restore-misses-a-slow-cluster | Fixed. `restore` takes 25 s, where it took 3 or 6 | [roll-call-misses-a-live-cluster](bugs/roll-call-misses-a-live-cluster.md) | `two_roll_calls_at_once_both_find_the_node_that_answers_the_later` |
| restore-strands-an-upgrades-history | Fixed. `restore` lists the packs first | [restore-strands-history](bugs/restore-strands-history.md) | `a_restore_refuses_to_shut_out_the_only_disks_that_have_certified_blocks` |
| unread-note-hides-a-conflict, K103 | Fixed, but for a stop during the note's own sync. A mirror syncs once for each entry | [unread-note-hides-a-conflict](bugs/unread-note-hides-a-conflict.md) | `a_mirror_that_cannot_read_its_note_says_so_and_checks_it_once_it_can` |
| K101, trust-disk-in-an-upgrade-drops-live-voters | Fixed. The member that has more raises a conflict, even if that was never committed | [half-undone-upgrade](bugs/half-undone-upgrade.md) | `a_voter_that_kept_an_abandoned_upgrade_does_not_replace_the_others_later_ledger` |
| K102 | No fix is possible: every byte is as it was at a moment when starting was right | [unread-note-hides-a-conflict](bugs/unread-note-hides-a-conflict.md) | `outside_the_fault_model_changes_are_lost_unnoticed_if_every_disk_goes_back_with_the_archive` |
| K104 | Fixed where the backup or the old copy names the later archive, and an old backup needs `--accept-loss`. No fix is possible if nothing names it, or the backup's place is lost | [restore-from-an-old-copy](bugs/restore-from-an-old-copy.md) | `a_restore_refuses_an_old_copy_of_the_archive` |
| K110, `trust-disk` | Fixed in part: no version is reused and no lower W is shown. A change that only the lost voters had cannot be kept | [trust-disk-gives-up-too-much](bugs/trust-disk-gives-up-too-much.md) | `a_minority_that_is_trusted_without_the_record_reuses_no_version_and_shows_no_lower_w` |
| slow-archive-keeps-replaced-voters | Fixed. A start at new addresses and a take-over wait 25 s. Open for clones that keep their addresses in a network of their own | [slow-look-counts-as-good](bugs/slow-look-counts-as-good.md) | `old_processes_whose_archive_is_slow_answer_nothing_either` |
| K114, K116 | No fix is possible while questions are answered in an outage of the archive | [slow-look-counts-as-good](bugs/slow-look-counts-as-good.md) | `outside_the_fault_model_old_processes_that_reach_nobody_answer_from_the_past` |
| K115 | Fixed, for one more read in 10 s | [frozen-cluster-misses-its-successor](bugs/frozen-cluster-misses-its-successor.md) | `a_cluster_that_was_frozen_during_a_restore_stops_though_no_entry_follows_its_last` |
| K143 | The secret is fixed: such a restore rotates the key. No fix is possible for edits, since those backups have no checksum | [backup-of-0.3.0-keeps-a-shared-secret](bugs/backup-of-0.3.0-keeps-a-shared-secret.md) | `a_restore_replaces_a_signing_key_only_if_every_node_may_have_had_its_secret` |
| set-archive-replaces-the-wrapping-key, and a mistyped place | Fixed. A new, empty place needs `--empty` | [set-archive-makes-what-is-missing](bugs/set-archive-makes-what-is-missing.md) | `set_archive_draws_no_key_in_place_of_one_that_was_moved_away` |
| added-nodes-are-forgotten | Fixed | [added-nodes-are-forgotten](bugs/added-nodes-are-forgotten.md) | `nodes_that_are_added_at_once_are_all_listed` |

### Last copies, disputes and the signer

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| last-whole-copy-is-evicted | Fixed, for eviction and drains. Each drop reads the other copies | [a-size-vouched-for-a-rotten-copy](bugs/a-size-vouched-for-a-rotten-copy.md) | `eviction_keeps_the_last_whole_copy_beside_a_rotten_one` |
| whole-last-copies-are-deleted | Fixed. A disk that comes back is read in full | [a-late-disk-lost-its-last-copies](bugs/a-late-disk-lost-its-last-copies.md) | `a_disk_that_is_mounted_late_gives_back_files_that_are_listed_in_a_lost_bucket` |
| rotten-pack-is-never-fetched-again, rotten-record-entry-defeats-restore, rotten-record-entry-stops-w | Fixed. Reading such an object takes 5 s to fail | [rot-in-a-bucket-passed-for-an-outage](bugs/rot-in-a-bucket-passed-for-an-outage.md) | `an_object_that_keeps_failing_while_others_are_read_is_neither_damaged_nor_absent` |
| removal-strands-the-last-copies, k109-removal-trusts-a-deleted-pack | Fixed. A removal reads another copy of each of the node's files | [removal-trusted-the-list-of-copies](bugs/removal-trusted-the-list-of-copies.md) | `a_down_nodes_copy_is_the_last_until_another_reads_whole` |
| K109 | No last copy now goes, and no `check` or `backup` passes, on account of an unread object. No fix is possible once the only copy is deleted | [removal-trusted-the-list-of-copies](bugs/removal-trusted-the-list-of-copies.md#what-cannot-be-fixed) | `check_and_backup_fail_while_a_restore_would_lack_the_record_or_blocks` |
| K110, `nodes remove --force` | Fixed for a node that is up. No fix is possible for one that is down, since its disk cannot be read. Its files count again on any store | [removal-trusted-the-list-of-copies](bugs/removal-trusted-the-list-of-copies.md) | `not_even_force_removes_a_running_node_before_its_last_whole_copies_are_handed_on` |
| put-back-packs-are-collected | Fixed: the packs stay. The blocks are still a gap in the running cluster | [put-back-packs-were-collected](bugs/put-back-packs-were-collected.md) | `a_replaced_pack_stays_while_blocks_that_it_may_hold_are_lost` |
| check-skips-a-new-stores-share, and `check` or `backup` beside a broken archive | Fixed. A backup reads the whole archive | [check-and-backup-passed-a-broken-archive](bugs/check-and-backup-passed-a-broken-archive.md) | `check_and_backup_fail_while_a_restore_would_lack_the_record_or_blocks` |
| K141 | Fixed. Every pack is hashed with SHA-256 at both ends | [packs-were-sent-unsigned](bugs/packs-were-sent-unsigned.md) | `the_signature_of_a_packs_upload_covers_its_bytes` |
| K112, fork-drops-saved-blocks | Fixed: rolled-back blocks are kept until a checkpoint decides. No fix is possible for unlinked blocks in provisional answers, or for the loss of all three disks | [an-unsigned-branch-deleted-saved-blocks](bugs/an-unsigned-branch-deleted-saved-blocks.md) | `saved_blocks_below_a_fork_within_their_segment_need_no_endpoint` |
| dispute-begins-too-high, corvid-dispute-begins-too-high | Fixed | [a-failed-request-passed-for-agreement](bugs/a-failed-request-passed-for-agreement.md) | `a_dispute_is_followed_down_once_older_checkpoints_can_be_had` |
| signer-signs-an-orphan, lost-finality-has-no-reason | Fixed, for forks of under 4,096 blocks. The signer makes a call for every block | [the-signer-signed-an-orphan](bugs/the-signer-signed-an-orphan.md) | `an_orphan_from_another_node_behind_one_endpoint_is_not_signed` |
| named-token-is-not-compared, pruned-state-hides-a-difference | Fixed | [balances-passed-without-comparing](bugs/balances-passed-without-comparing.md) | `a_call_on_state_that_is_gone_does_not_pass_for_one_that_the_contract_refused` |
| one-endpoint-stops-the-signer, signer-refuses-what-two-agree-on, slow-endpoint-never-gives-w | Fixed | [one-endpoint-stalled-the-signer](bugs/one-endpoint-stalled-the-signer.md) | `a_vote_goes_on_after_its_caller_has_given_up` |

### The query log, kept plans, and later finds in audits

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| total-is-still-counted-twice, table-with-no-total-is-refused | Fixed | [the entry](bugs/own-table-counts-its-total-twice.md) | `a_total_is_told_by_all_its_columns`, `a_total_is_told_by_an_exact_label_or_by_its_figures` |
| refilled-archive-lacks-the-log, check-passes-a-lost-round, damaged-slots-stop-the-log, log-user-misses-entries-of-0.5.0 | Fixed. An idle cluster lists the last slot once a minute | [the entry](bugs/only-copy-of-the-query-log.md) | `a_lost_archive_is_filled_again_unasked`, `a_check_fails_once_for_any_round_that_it_has_put_back`, `every_slot_may_be_damaged`, `its_spans_may_have_any_user` |
| kept-plan-answers-for-another | Fixed | [the entry](bugs/kept-plan-answers-for-another.md) | `a_table_in_a_later_branch_is_read_at_each_questions_own_bound` |
| backup-leaves-the-log-unarchived | Fixed | [the entry](bugs/backup-leaves-the-log-unarchived.md) | `a_backup_fails_while_the_archive_takes_no_entries` |
| put-back-round-hides-entries, finished-copy-hides-log-entries | Fixed, for one more write in each round | [round-numbers-are-reused](bugs/round-numbers-are-reused.md) | `objects_that_come_back_after_later_rounds_end_their_loss_and_hide_nothing` |
| mended-round-stays-lost | Fixed | [round-numbers-are-reused](bugs/round-numbers-are-reused.md) | `a_newest_round_that_was_damaged_for_a_while_is_read_again_though_no_disk_remembers_it` |
| K108 | Fixed for the archived log, which takes twice its size on the stores. Entries whose holders all lose their disks before a round are still a named loss | [only-copy-of-the-query-log](bugs/only-copy-of-the-query-log.md) | `a_lost_archive_is_filled_again_unasked`, `the_stores_copies_are_mended_from_the_archive` |
| backup-misses-a-lost-round, backup-misses-a-hole-in-the-log | Fixed. `backup` reads up to 2,000 objects, and `check` all | [backup-misses-a-lost-round](bugs/backup-misses-a-lost-round.md) | `a_backup_and_a_check_name_an_earlier_object_that_has_lost_every_copy` |
| K105, K106 | Fixed. Each restart of most nodes now names a possible loss | [restart-hides-older-disks](bugs/restart-hides-older-disks.md) | `the_time_is_named_if_every_disk_goes_back_while_the_archive_is_out_of_reach`, `the_time_is_named_if_the_holders_go_back_to_images_from_after_the_last_mark` |
| restore-during-upgrade-drops-the-old-log | Fixed | [the entry](bugs/restore-during-upgrade-drops-the-old-log.md) | `the_first_round_names_the_pieces_that_wait_whoever_writes_it` |

### Reconciliation and users' files

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| guessed-unit-makes-millions-immaterial | Fixed. Round amounts in base units need `--unit base` beside a policy | [guessed-unit-makes-millions-immaterial](bugs/guessed-unit-makes-millions-immaterial.md) | `nothing_is_immaterial_by_a_guessed_unit_another_rows_price_or_in_small_parts`, `right_books_pass_in_every_style_and_no_options_pass_a_material_error` |
| spam-list-excludes-the-real-token | Fixed. Exclusions need addresses, and a note in two files is named twice | [spam-list-excludes-the-real-token](bugs/spam-list-excludes-the-real-token.md) | `what_is_ignored_in_the_books_is_read_in_the_other_files`, `a_symbol_excludes_no_token` |
| truncated-books-may-overstate | Fixed. Certificates with a policy or transactions have a third format | [truncated-books-may-overstate](bugs/truncated-books-may-overstate.md) | `truncated_parts_cannot_be_more_than_their_movement`, `each_version_is_replayed_under_its_own_rules` |
| item-with-no-price-is-immaterial | Fixed, at no cost | [item-with-no-price-is-immaterial](bugs/item-with-no-price-is-immaterial.md) | `nothing_is_immaterial_by_a_guessed_unit_another_rows_price_or_in_small_parts` |
| item-ids-go-unread-under-non-fungible | Fixed. Such IDs are refused, also in right books | [item-ids-go-unread-under-non-fungible](bugs/item-ids-go-unread-under-non-fungible.md) | `an_id_that_a_tokens_rule_would_drop_is_refused` |
| K127 | Fixed. Every net row now needs `--netting day` | [a-days-net-amount](bugs/a-days-net-amount.md) | `errors_that_cancel_within_a_day_never_show_that_books_are_netted` |
| direction-beside-debit-goes-unread | Fixed. A `Dr/Cr` of a running balance must be ignored | [direction-beside-debit-goes-unread](bugs/direction-beside-debit-goes-unread.md) | `a_sign_may_be_written_in_several_ways_but_not_in_two_that_differ` |
| invented-row-is-immaterial | Fixed. A small slip in a large row is a break until it has its hash | [invented-row-is-immaterial](bugs/invented-row-is-immaterial.md) | `a_pair_with_no_hash_is_immaterial_only_if_both_its_sides_are` |
| pence-pass-for-pounds | Fixed, at no cost | [pence-pass-for-pounds](bugs/pence-pass-for-pounds.md) | `pence_are_not_pounds` |
| equal-amounts-are-called-cut | Fixed, at no cost | [equal-amounts-are-called-cut](bugs/equal-amounts-are-called-cut.md) | `the_rows_of_one_side_of_an_internal_transfer_may_split_it_but_not_cancel` |
| console 6 | Fixed. Small differences that together reach the threshold exit 1 | [small-differences-add-up-to-agreement](bugs/small-differences-add-up-to-agreement.md) | `nothing_is_immaterial_by_a_guessed_unit_another_rows_price_or_in_small_parts` |
| K128 | Fixed for an amount with one wrong digit, or two swapped. No fix is possible for a reversal, which looks like an invented pair, or for an earlier error, since the file has no opening balance | [mistyped-amount-is-called-a-duplicate](bugs/mistyped-amount-is-called-a-duplicate.md) | `a_mistyped_amount_that_equals_a_nearby_row_is_no_duplicate`, `known_issue_an_entry_and_its_reversal_are_two_breaks` |
| own-table-counts-its-total-twice | Fixed for an exact label, and for a first or last row | [own-table-counts-its-total-twice](bugs/own-table-counts-its-total-twice.md) | `a_total_is_told_by_an_exact_label_or_by_its_figures` |
| own-table-alters-times | Fixed. Ambiguous times are refused | [own-table-alters-times](bugs/own-table-alters-times.md) | `a_time_is_kept_as_it_is_written_or_refused` |
| K125 | Fixed. A query must name a column of a table of text alone | [own-table-trusts-usual-headings](bugs/own-table-trusts-usual-headings.md) | `a_first_row_is_in_doubt_unless_the_file_shows_it_to_be_headings` |
| K126 | Fixed. Such a column needs its type in its heading | [own-table-trusts-usual-headings](bugs/own-table-trusts-usual-headings.md) | `text_with_digits_is_in_doubt_of_its_order_until_its_type_is_stated` |
| K136 | Fixed. Certificates of different logs need a link, or a run each | [unlinked-certificates-pass-together](bugs/unlinked-certificates-pass-together.md) | `files_from_before_and_after_a_new_key_belong_to_one_log` |
| disputed-until-block-is-accepted | Fixed. A block past a certificate's log needs its own proof beside a longer log | [disputed-until-block-is-accepted](bugs/disputed-until-block-is-accepted.md) | `transactions_that_rest_on_a_block_past_their_log_need_that_block_linked_too` |
| sql-books-count-a-strangers-wallet | Fixed. Such books are refused in SQL | [sql-books-count-a-strangers-wallet](bugs/sql-books-count-a-strangers-wallet.md) | `sql_counts_no_row_of_a_wallet_that_the_fund_does_not_own` |
| workbook-times-are-altered | Fixed, at no cost | [workbook-duration-becomes-a-date](bugs/workbook-duration-becomes-a-date.md) | `a_time_keeps_its_milliseconds_and_a_duration_gets_no_date` |

### Periods and the console

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| period-closes-without-the-new-abi | Fixed. A close, and `period diff`, wait until the newest decoder is built | [close-lacked-the-new-abi](bugs/close-lacked-the-new-abi.md) | `a_close_and_a_comparison_have_the_abi_that_was_just_added` |
| diff-passes-new-decimals, console 5 | Fixed. After a correction of decimals, every fund is read | [diff-passed-new-decimals](bugs/diff-passed-new-decimals.md) | `corrected_decimals_restate_a_balance` |
| package-takes-another-periods-certificate | Fixed. New manifests have the third format, and older ones get a warning | [package-took-another-periods-certificate](bugs/package-took-another-periods-certificate.md) | `a_package_takes_no_certificate_that_starts_or_is_cut_off_elsewhere` |
| closed-periods-breaks-change-with-w | Fixed. A movement after the close is found only with `--until` | [closed-periods-breaks-moved-with-w](bugs/closed-periods-breaks-moved-with-w.md) | `a_closed_period_s_breaks_stay_as_w_moves` |
| cursor-overrides-the-period | Fixed | [cursor-overrode-the-period](bugs/cursor-overrode-the-period.md) | `a_cursor_goes_on_under_its_own_period_and_no_other` |
| closed-period-stops-answering | Fixed. The ledger's period has a new field | [closed-period-stopped-answering](bugs/closed-period-stopped-answering.md) | `a_closed_period_answers_after_the_clock_falls` |
| A period that ends below a dispute | Fixed for new periods, whose log ends at their last block. Two periods need a link. Those of 0.5.0 keep the longer log that their certificates have signed | [periods-log-had-later-blocks](bugs/periods-log-had-later-blocks.md) | `a_period_s_certificates_rest_on_no_block_of_a_later_dispute` |
| console 1, 2, 16 | Fixed. A close takes one more click | [console-closed-unsubmitted-terms](bugs/console-closed-unsubmitted-terms.md) | `closed.test.js` |
| console 4, 10, 12, 15 | Fixed | [console-pages-dropped-the-period](bugs/console-pages-dropped-the-period.md) | `closed.test.js` |
| console 7, 8, 9 | Fixed | [console-links-led-to-other-blocks](bugs/console-links-led-to-other-blocks.md) | `closed.test.js` |
| console 11, 13 | Fixed | [console-fields-misled-under-a-period](bugs/console-fields-misled-under-a-period.md) | `closed.test.js` |
| console 3, 14, 17 | Fixed. The console names `users add`, and adds no user itself | [console-replaced-a-group](bugs/console-replaced-a-group.md) | `access.test.js` |
| console 17, the mark ‡ | Fixed | [transactions-breaks-lacked-marks](bugs/transactions-breaks-lacked-marks.md) | `closed.test.js` |

### SQL, items and ether

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| union-of-three-swaps-columns | Fixed, at no cost but one renaming step in the plan | [union-of-three-swaps-columns](bugs/union-of-three-swaps-columns.md) | `the_branches_of_a_union_within_a_wider_one_meet_by_position` |
| address-in-list-lowers-other-text | Fixed, at no cost | [address-in-list-lowers-other-text](bugs/address-in-list-lowers-other-text.md) | `a_literal_is_read_in_lower_case_only_where_it_meets_hex` |
| bytes-are-measured-as-hex | Fixed by a refusal. Saved queries that mean the hex must add `::text` | [bytes-are-measured-as-hex](bugs/bytes-are-measured-as-hex.md) | `what_postgres_does_to_the_bytes_of_a_bytea_is_not_done_to_its_hex` |
| K119 | Fixed for `block / 2100 <> 1`, which now needs a closed table. No fix is possible for a scale, a count of rows or a look back, which have the form of usual queries. A later period that is left out by a label with no order stays open | [period-ends-where-a-later-one-is-left-out](bugs/period-ends-where-a-later-one-is-left-out.md) | `no_spelling_of_a_limit_past_the_watermark_is_answered` |
| amsterdam-ether-is-a-false-token | Fixed, with no new index. Certificates of Ethereum have the third format, and a closed period loses its false row | [ether-is-a-false-token](bugs/ether-is-a-false-token.md) | `on_ethereum_the_logs_of_ether_are_no_tokens`, `ethers_logs_are_a_token_only_in_a_certificate_of_the_earlier_rule`, `both_verifiers_warn_of_ether_that_was_taken_for_a_token` |
| one-items-movements-are-certified-empty | Fixed. A question about one item of a `non_fungible` token is refused | [token-id-has-two-meanings](bugs/token-id-has-two-meanings.md) | `no_abi_removes_a_mark_and_a_rule_gives_the_true_balance` |
| movements-do-not-join-their-statement | Fixed. The ID is now `moved_id`, which CSV and SQL lack | [token-id-has-two-meanings](bugs/token-id-has-two-meanings.md) | `no_abi_removes_a_mark_and_a_rule_gives_the_true_balance` |
| K117 | Fixed in that the count is marked unexplained, as are those of contracts whose two reports pair up. No fix is possible for the count: the events are those of separate moves | [guessed-count-passes-as-explained](bugs/guessed-count-passes-as-explained.md) | `a_count_that_is_a_guess_between_two_standards_is_unexplained`, `known_issue_a_move_whose_two_reports_name_other_parties_counts_twice` |
| K118 | The same. The events are those of one move in two standards | [guessed-count-passes-as-explained](bugs/guessed-count-passes-as-explained.md) | `a_count_that_is_a_guess_between_two_standards_is_unexplained`, `known_issue_a_round_in_one_standard_and_a_move_in_the_other_look_like_an_echo` |

### Tests that failed now and then

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| K187, `a_faulty_new_version…` | Fixed: compaction starved decoding on a busy node. A worker may run one job more | [compaction-starves-decoding](bugs/compaction-starves-decoding.md) | `a_new_version_does_not_wait_for_compaction_to_catch_up` |
| K187, `sealed_keys_become_runs…` | Open. It did not fail in 3 starved runs, nor did a shorter copy in 348 crowded or paused ones | [tests-on-a-starved-machine](bugs/tests-on-a-starved-machine.md) | None |
| checker-test-drops-a-row-that-may-yet-come | The test was wrong, by reading, and picks another page | [checker-test-drops-a-row-that-may-yet-come](bugs/checker-test-drops-a-row-that-may-yet-come.md) | `test_a_row_lost_or_repeated_between_pages` |
| K187, the outside scripts | Open, and not tried | None | None |
| K179 | Open. The causes of two of the five failures are still only likely, though an experiment confirmed the mechanism of one. Both were closed in 0.5.0 | [tests-on-a-starved-machine](bugs/tests-on-a-starved-machine.md) | None |
| K178 | Fixed for the cause that could be repeated. That of the first failure is unknown | [the entry](bugs/older-disks-fails-now-and-then.md) | `test_one_examination_tests_every_promise_that_needs_no_last_listing` |
| K186 | Fixed | [the entry](bugs/older-disks-fails-now-and-then.md) | The checker's tests of named losses |

### Moves, restores, the ledger, and finds in later fixes

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| old-images-run-on-the-left-copy | Fixed. It costs one more read in each comparison | [old-images-run-on-the-left-copy](bugs/old-images-run-on-the-left-copy.md) | `most_nodes_do_not_start_on_the_copy_that_a_move_left_behind` |
| set-archive-takes-an-outdated-copy, emptied-place-clears-the-old-copy | Fixed, for a rehearsal and a damaged note too | [set-archive-takes-an-outdated-copy](bugs/set-archive-takes-an-outdated-copy.md) | `a_move_to_an_outdated_copy_needs_consent`, `a_restore_refuses_an_old_copy_of_the_archive` |
| move-leaves-no-note | Fixed. A renamed folder now needs `--accept-older-copy` | [move-leaves-no-note](bugs/move-leaves-no-note.md) | `a_move_to_an_outdated_copy_needs_consent` |
| restore-passes-a-cut-pack | Fixed. A plain restore reads all that the stores held | [restore-passes-a-cut-pack](bugs/restore-passes-a-cut-pack.md) | `a_restore_refuses_to_shut_out_the_only_disks_that_have_certified_blocks` |
| take-over-never-wins | Fixed | [take-over-never-wins](bugs/take-over-never-wins.md) | `a_take_over_stops_a_busy_cluster_that_is_nearer_to_the_archive` |
| dispute-returns-and-w-is-lost | Fixed | [dispute-returns-and-w-is-lost](bugs/dispute-returns-and-w-is-lost.md) | `a_restore_finds_the_last_undisputed_checkpoint_within_a_segment` |
| one-new-node-stops-the-old-cluster | Fixed | [one-new-node-stops-the-old-cluster](bugs/one-new-node-stops-the-old-cluster.md) | `a_node_of_an_earlier_release_cannot_connect` |
| going-back-drops-the-log | The manual's needless step is gone. 0.5.0's own restore still starts an empty log, and cannot be changed | [one-new-node-stops-the-old-cluster](bugs/one-new-node-stops-the-old-cluster.md#the-way-back-dropped-the-query-log) | None |
| check-finds-a-hole-that-stays | Fixed | [check-finds-a-hole-that-stays](bugs/check-finds-a-hole-that-stays.md) | `a_record_starts_anew_on_another_nodes_word_that_it_is_flawed` |
| late-slot-leaves-no-copy | Fixed | [late-slot-leaves-no-copy](bugs/late-slot-leaves-no-copy.md) | `a_round_whose_writer_failed_at_its_slot_gets_its_copies_before_the_spools_let_go` |
| archived-through-w-before-the-log | Fixed | [archived-through-w-before-the-log](bugs/archived-through-w-before-the-log.md) | `a_mended_archive_is_owed_the_log_until_enough_stores_have_put_it_back` |
| staggered-start-hides-a-loss, outage-hides-a-rolling-loss | Fixed. More restarts name a possible loss | [staggered-start-hides-a-loss](bugs/staggered-start-hides-a-loss.md) | `the_time_is_named_if_voters_come_back_on_images_in_two_groups`, `the_time_is_named_while_the_archive_is_still_out_of_reach` |
| restarts-without-archive-lose-the-quorum | Fixed | [restarts-without-archive-lose-the-quorum](bugs/restarts-without-archive-lose-the-quorum.md) | `restarted_voters_get_their_seats_back_while_another_change_of_voters_waits_for_the_archive` |
| slow-import-is-appended-again, K151 | Fixed. A large request among hundreds of mirrors was not tried | [slow-import-is-appended-again](bugs/slow-import-is-appended-again.md) | `a_request_that_is_repeated_while_it_waits_for_a_sync_is_appended_once` |
| K166, the Raft log | Fixed | [raft-log-unbounded-in-bytes](bugs/raft-log-unbounded-in-bytes.md) | `a_log_of_few_but_large_requests_is_cut_short` |
| rolling-restart-names-a-loss | Fixed. It came from the fix of staggered-start-hides-a-loss. A node is ready a few seconds later | [staggered-start-hides-a-loss](bugs/staggered-start-hides-a-loss.md) | `a_rolling_restart_names_no_loss` |
| K158 | Fixed for a voter that missed starts. Its other waits are needed | [voter-that-missed-two-starts](bugs/voter-that-missed-two-starts.md) | `a_voter_that_missed_two_cold_starts_joins_without_the_archive` |
| K157, K159 | No safe change was found. Both wait for an operator, and lose nothing | [voter-that-missed-two-starts](bugs/voter-that-missed-two-starts.md#waits-that-stay) | `a_damaged_entry_after_an_open_cut_waits_for_an_operator_since_it_may_hold_more`, `known_issue_a_node_never_takes_the_ledger_role_that_its_zone_lacks` |
| stale-signer-hides-a-dispute | Fixed. With several signers, each checkpoint costs one more call | [stale-signer-hides-a-dispute](bugs/stale-signer-hides-a-dispute.md) | `a_signer_that_stopped_on_another_history_does_not_hide_the_endpoints` |
| old-folder-ends-the-successor | Fixed | [old-folder-ends-the-successor](bugs/old-folder-ends-the-successor.md) | `a_restore_refuses_an_old_copy_of_the_archive` |
| copied-note-ends-the-cluster | Fixed | [copied-note-ends-the-cluster](bugs/copied-note-ends-the-cluster.md) | `a_move_to_an_outdated_copy_needs_consent` |
| accept-older-begins-empty | Fixed | [accept-older-begins-empty](bugs/accept-older-begins-empty.md) | `a_move_needs_a_copy_and_a_node_that_has_missed_it_ends` |
| new-key-waits-for-a-false-w | Fixed | [new-key-waits-for-a-false-w](bugs/new-key-waits-for-a-false-w.md) | `a_successor_with_a_new_chain_key_does_not_wait_for_blocks_that_only_the_old_key_signed` |
| title-of-brackets-cannot-be-stopped | Fixed | [title-of-brackets-cannot-be-stopped](bugs/title-of-brackets-cannot-be-stopped.md) | `a_title_may_have_harmless_words_the_files_funds_and_the_bounds_day` |
| formats-are-misjudged | Fixed. An unknown currency must still be named | [formats-are-misjudged](bugs/formats-are-misjudged.md) | `a_format_that_scales_an_amount_is_refused_until_it_is_named` |
| page-footer-ends-a-node | Fixed | [page-footer-ends-a-node](bugs/page-footer-ends-a-node.md) | `a_comment_a_text_box_or_a_page_header_of_books_is_refused_until_it_is_named` |
| row-passes-as-a-title | Fixed | [row-passes-as-a-title](bugs/row-passes-as-a-title.md) | `a_row_above_the_header_is_no_title_though_its_amount_is_the_year` |
| w-stands-with-no-reason | Fixed | [w-stands-with-no-reason](bugs/w-stands-with-no-reason.md) | `a_watched_endpoints_latest_failure_stands_until_it_replies`, `an_endpoint_that_stops_below_the_signers_checkpoint_is_named` |
| pattern-in-a-cell-ends-a-node | Fixed by the limits on patterns | [one-search-cannot-be-stopped](bugs/one-search-cannot-be-stopped.md) | `what_one_call_would_take_too_much_for_is_refused` |
| dispute-invents-a-fall-in-time | Fixed | [dispute-invents-a-fall-in-time](bugs/dispute-invents-a-fall-in-time.md) | `the_times_of_two_histories_make_no_fall` |
| replay-never-gives-up | Fixed | [replay-never-gives-up](bugs/replay-never-gives-up.md) | `a_rate_limit_that_outlasted_the_patience_is_not_waited_for_again` |
| late-mark-names-a-loss-for-good | Fixed. It made a test fail now and then | [late-mark-names-a-loss-for-good](bugs/late-mark-names-a-loss-for-good.md) | `a_mark_that_outlives_a_lost_round_names_no_loss_once_that_is_back` |
| number-formats-end-a-node | Fixed | [number-formats-end-a-node](bugs/number-formats-end-a-node.md) | `a_long_format_in_many_styles_is_refused_before_it_is_parsed` |

### Endpoints and the signer

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| flaky-endpoint-stops-the-signer | Fixed. An error that stays is reported 0.3 s later | [flaky-endpoint-stops-the-signer](bugs/flaky-endpoint-stops-the-signer.md) | `an_endpoint_that_takes_no_batches_and_fails_now_and_then_is_enough` |
| lagging-endpoint-hides-a-disagreement | Fixed. `status` reports it even while W follows the lagging endpoint | [lagging-endpoint-hides-a-disagreement](bugs/lagging-endpoint-hides-a-disagreement.md) | `a_disagreement_is_shown_while_an_endpoint_that_lags_makes_a_quorum_below_it` |
| small-reply-fills-a-node | Fixed, in the signer, `balances` and replays too. A log with a short address now spoils its whole reply | [small-reply-fills-a-node](bugs/small-reply-fills-a-node.md) | `no_list_in_a_block_is_kept_if_its_items_are_empty` |
| split-history-stops-w | Fixed. Up to 64 more requests for such a window | [split-history-stops-w](bugs/split-history-stops-w.md) | `two_endpoints_whose_histories_meet_inside_a_window_are_enough` |
| signer-needs-all-history | Fixed. With such a signer, every header is read once more before W starts | [signer-needs-all-history](bugs/signer-needs-all-history.md) | `old_blocks_are_signed_although_the_signers_endpoint_has_pruned_them` |
| second-signer-is-never-asked | Fixed. Each poll goes to every signer | [second-signer-is-never-asked](bugs/second-signer-is-never-asked.md) | `a_sound_signer_is_heard_beside_one_that_is_stale_and_one_with_another_key` |
| no-fallback-to-single-receipts | Fixed. One more call for a block whose receipts are absent | [no-fallback-to-single-receipts](bugs/no-fallback-to-single-receipts.md) | `single_receipts_are_enough_however_a_blocks_are_refused` |
| old-receipts-with-a-status-stop-w | Fixed. Receipts with no root cannot be proved, and the gap says so | [old-receipts-with-a-status-stop-w](bugs/old-receipts-with-a-status-stop-w.md) | `the_header_decides_between_a_receipts_status_and_its_root` |
| cut-batch-is-never-halved | Fixed. An endpoint that hangs up on everything gets a dozen requests | [cut-batch-is-never-halved](bugs/cut-batch-is-never-halved.md) | `a_batch_on_which_the_endpoint_hangs_up_is_halved` |
| one-token-fails-all-balances | Fixed for the known nodes' words. An error in other words still fails the question | [one-token-fails-all-balances](bugs/one-token-fails-all-balances.md) | `a_token_that_gives_no_number_does_not_fail_the_others` |
| replay-ends-at-retry-after | Fixed. A spent quota ends a replay after five minutes | [replay-ends-at-retry-after](bugs/replay-ends-at-retry-after.md) | `a_replay_waits_as_long_as_its_endpoint_asks` |
| retry-after-as-a-date-is-ignored | Fixed, at no cost | [replay-ends-at-retry-after](bugs/replay-ends-at-retry-after.md) | `retry_after_may_be_a_date_by_the_endpoints_own_clock` |
| silent-endpoint-delays-balances | Fixed. A question of over 2 s goes to a second endpoint too | [silent-endpoint-delays-balances](bugs/silent-endpoint-delays-balances.md) | `a_silent_endpoint_is_overtaken_and_then_asked_last` |
| slow-blocks-stop-w | Fixed. A request that timed out is repeated once, to measure it | [slow-blocks-stop-w](bugs/slow-blocks-stop-w.md) | `an_endpoint_that_is_slow_only_for_blocks_is_waited_for` |
| narrow-source-never-backfills | Fixed. A lone endpoint that trickles is read to the end | [narrow-source-never-backfills](bugs/narrow-source-never-backfills.md) | `a_reply_that_crawls_is_read_to_its_end_if_no_endpoint_is_quicker` |
| slow-endpoint-never-gives-w | Fixed. The signer has up to eight batches under way for a vote | [flaky-endpoint-stops-the-signer](bugs/flaky-endpoint-stops-the-signer.md) | `a_vote_goes_on_after_its_caller_has_given_up` |
| K142, a replay's memory | Fixed. A very large replay reads the headers twice | [invented-blocks-fill-a-replay](bugs/invented-blocks-fill-a-replay.md) | `large_sums_are_kept_only_of_blocks_whose_headers_lead_to_the_certified_one` |
| K156 | Fixed by `restore --chain-key`, which fetches the whole chain again. Provisional answers still wait while no signer answers | [signers-key-cannot-be-replaced](bugs/signers-key-cannot-be-replaced.md) | `a_restore_replaces_a_lost_chain_key_and_earlier_certificates_stay_valid` |
| K139 | A stolen key is withdrawn in the same way. Open, and not tried: a majority of lying endpoints, which needs validators' signatures, and the port's lack of authentication | [signers-key-cannot-be-replaced](bugs/signers-key-cannot-be-replaced.md) | `outside_the_fault_model_most_endpoints_can_have_a_false_block_signed` |
| A replay judges finality by height | Fixed. Up to 4,096 more calls | [replay-judges-finality-by-height](bugs/replay-judges-finality-by-height.md) | `a_block_is_not_called_finalized_if_the_endpoints_finalized_block_is_of_another_history` |
| The signer links only 4,096 blocks | Fixed if the endpoint shows both histories. Open if it serves only the fork there, which only reading every header at each start would show | [long-fork-misleads-the-signer](bugs/long-fork-misleads-the-signer.md) | `outside_the_fault_model_a_long_fork_is_signed_if_the_endpoint_serves_nothing_else_there` |

### Leases, the tip and why W stands

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| rate-limit-repeats-the-backfill | Fixed. A holder that hangs while it sends heartbeats may keep its range for 2 minutes, not 20 s | [ranges-taken-from-working-holders](bugs/ranges-taken-from-working-holders.md) | `behind_a_rate_limit_each_range_stays_with_its_first_holder` |
| slow-endpoint-unseats-the-tip | Fixed. A few owners are still tried, and each has four times as long as the last | [slow-endpoint-unseats-the-tip](bugs/slow-endpoint-unseats-the-tip.md) | `the_tip_soon_stays_with_one_owner_if_the_endpoint_is_slow_for_all` |
| span-limit-stops-the-tip | Fixed. Each request finds the limit again | [span-limit-stops-the-tip](bugs/span-limit-stops-the-tip.md) | `the_tip_is_followed_although_the_endpoint_limits_spans` |
| two-full-zones-hide-a-tip-gap | Fixed, at no cost | [two-full-zones-hide-a-tip-gap](bugs/two-full-zones-hide-a-tip-gap.md) | `gaps_in_history_and_at_the_tip_are_listed_while_the_stores_that_take_writes_are_too_few_or_in_one_zone` |
| K168 | Fixed. Blocks that are checked meanwhile are fetched twice. A gap still clears only once its block is stored | [gaps-in-history-on-full-disks](bugs/gaps-in-history-on-full-disks.md) | `gaps_in_history_and_at_the_tip_are_listed_while_the_stores_that_take_writes_are_too_few_or_in_one_zone` |
| wait-outlasts-a-fallen-clock | Fixed. `gaps --check` now also exits 1 in a dispute | [one-answer-to-why-w-stands](bugs/one-answer-to-why-w-stands.md) | `a_fall_in_time_between_stored_segments_is_in_the_way_of_the_blocks_from_there_on` |
| new-abis-restart-decoding | Fixed. More than four ABIs at once may take several passes over history, and decoding takes more of a busy machine | [new-abis-restart-decoding](bugs/new-abis-restart-decoding.md) | `versions_take_over_although_abis_come_faster_than_history_is_decoded` |
| abi-in-a-dispute-blocks-periods | Fixed. Disputed blocks are decoded too | [abi-in-a-dispute-blocks-periods](bugs/abi-in-a-dispute-blocks-periods.md) | `new_decoder_versions_take_over_during_a_dispute` |
| frozen-cluster-refetches-nothing | Fixed. A lost segment that reaches into the dispute needs an endpoint with the history that it had | [abi-in-a-dispute-blocks-periods](bugs/abi-in-a-dispute-blocks-periods.md) | `undisputed_blocks_that_are_lost_during_a_dispute_are_fetched_again` |
| K153 | The flood of proposals is fixed: workers that were listed as down shared one turn. Shown with 189 proposers in one process, and not with real nodes | [contract-proposals-flood-the-ledger](bugs/contract-proposals-flood-the-ledger.md) | `hundreds_of_workers_propose_one_at_a_time_even_if_they_are_listed_as_down` |
| K162 | Conversions are fixed: two at once, so questions queue for longer. Peak memory was not measured again. Still slow: look-ups scan history until the locator is rebuilt | [look-ups-after-an-upgrade](bugs/look-ups-after-an-upgrade.md) | `few_files_of_format_1_are_read_whole_at_once_and_readers_that_have_stopped_keep_no_other_out` |

### The archive's and the stores' stalls

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| small-cache-empties-other-stores | Fixed. The ledger has one more field for each store | [small-cache-empties-other-stores](bugs/small-cache-empties-other-stores.md) | `balance_moves_nothing_into_a_cache_that_would_evict_it` |
| narrow-link-never-archives, narrow-link-never-evicts | Fixed. A large write that hangs may be waited for longer | [narrow-link-to-the-archive](bugs/narrow-link-to-the-archive.md) | `packs_that_share_a_narrow_link_are_written_and_read_at_the_first_try` |
| K148 | Fixed for W with small disks and a slow bucket: the symptom was reproduced on 0.5.0, and is gone. That the first trial had this cause cannot be shown. Its waits after a third restore and for `check` were not tried again | [narrow-link-to-the-archive](bugs/narrow-link-to-the-archive.md) | `a_last_copy_is_read_back_once_over_a_narrow_link_and_then_evicted` |
| Narrow links between stores | Fixed | [narrow-link-between-stores](bugs/narrow-link-between-stores.md) | `a_write_over_a_narrow_link_takes_as_long_as_it_needs` |
| K165, stores and links | Fixed for the store that drops large packets. The relay of the second lead no longer exists. The writes that failed for 16 s were not followed | [narrow-link-between-stores](bugs/narrow-link-between-stores.md) | `a_complaint_of_a_store_that_gets_only_short_messages_stands_until_it_gets_all` |
| lost-reply-fails-a-stored-pack | Fixed. The pack is read back once | [lost-reply-fails-a-stored-pack](bugs/lost-reply-fails-a-stored-pack.md) | `a_pack_that_meets_itself_is_stored_and_one_that_meets_another_is_not` |
| wrong-clocks-lose-the-bucket | Fixed. TLS certificates and temporary credentials still go by the node's clock | [wrong-clocks-lose-the-bucket](bugs/wrong-clocks-lose-the-bucket.md) | `a_request_that_is_refused_for_its_time_is_signed_again_by_the_buckets_clock` |
| A refused copy failed a read of the query log | Fixed | [refused-copy-fails-a-read-of-the-log](bugs/refused-copy-fails-a-read-of-the-log.md) | `a_copy_that_the_archive_will_not_take_back_is_read_all_the_same_and_fails_a_check_and_a_backup` |
| K170, the hanging collector | Fixed. Two nodes may collect at once after a slow request | [hanging-collector-keeps-its-turn](bugs/hanging-collector-keeps-its-turn.md) | `a_collector_whose_archive_is_slow_is_passed_over_by_one_whose_archive_is_not` |
| K161 | Fixed for the wiped disk, up to 92%, and for a cache that stayed full for good. Open: tiny disks are still marked full for moments, and a merge of over a fifth of one waits | [full-stores-wait-for-room-in-vain](bugs/full-stores-wait-for-room-in-vain.md) | `an_empty_disk_is_filled_as_far_as_the_others_are`, `known_issue_a_write_of_over_a_fifth_of_a_cache_may_never_find_room` |
| K160 | No fix is possible for the waits: a W that moved would promise a restore that lacks blocks. Unsigned payloads went with K141. Amazon S3 and NFS are untried | [waits-and-packs-that-stay](bugs/waits-and-packs-that-stay.md) | None |
| K164 | The archive answers for paused holders. No fix is possible for files that it lacks, or for a reader that cannot be told from a dead one | [waits-and-packs-that-stay](bugs/waits-and-packs-that-stay.md) | `a_file_whose_holders_are_all_paused_is_read_from_the_archive` |
| K166, packs | No safe fix is possible: they look like those of a record whose end may yet be put back | [waits-and-packs-that-stay](bugs/waits-and-packs-that-stay.md) | `known_issue_a_pack_of_a_lease_that_was_never_recorded_stays` |

### Requests' memory

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| many-funds-end-every-node | Fixed. Each list has a limit, and a change makes one more pass over its list. History counts and is never dropped. | [many-funds-end-every-node](bugs/many-funds-end-every-node.md) | `funds_that_wait_for_the_record_count_against_the_limit_and_a_removal_makes_room` |
| own-tables-end-a-node | Fixed. Each allocation adds to a counter, and files that need over a user's memory get `limit`. | [own-tables-end-a-node](bugs/own-tables-end-a-node.md) | `no_route_makes_more_of_a_body_than_its_sender_may_hold` |
| prices-end-a-node | Fixed. The smallest node takes about five million prices. | [prices-end-a-node](bugs/prices-end-a-node.md) | `no_route_makes_more_of_a_body_than_its_sender_may_hold` |
| own-tables-cannot-be-stopped | Fixed, for every file | [own-tables-cannot-be-stopped](bugs/own-tables-cannot-be-stopped.md) | `reading_a_file_stops_at_a_hang_up_and_at_a_revocation` |
| Leads: a line of 120 million commas, a cell of 60 MB | Fixed. A row may have 2 MiB, and an own table's cell 1 MiB. | [one-row-fills-a-node](bugs/one-row-fills-a-node.md) | `a_row_or_a_cell_that_is_too_long_is_refused_at_its_line` |
| short-pages-fill-a-node (review 10) | Fixed. Over a million movements in one block get `limit` on the smallest node. | [short-pages-fill-a-node](bugs/short-pages-fill-a-node.md) | `a_short_page_is_charged_for_all_of_its_block_and_not_for_the_next` |
| Lead: `movements` in SQL never ends | Fixed | [short-pages-fill-a-node](bugs/short-pages-fill-a-node.md) | `a_whole_list_reads_each_block_once` |
| Lead: a workbook's 23:59:59.9996 | Fixed | [workbook-time-is-rounded-into-the-next-day](bugs/workbook-time-is-rounded-into-the-next-day.md) | `the_last_instant_of_a_day_is_not_rounded_into_the_next` |
| Lead: `EST` in July | Had been fixed: own tables refuse it | [workbook-duration-becomes-a-date](bugs/workbook-duration-becomes-a-date.md) | `a_time_is_kept_as_it_is_written_or_refused` |
| K150 | Open in part. Bodies are now measured, and the overload loads passed on two cores under `prlimit --data` of 5 GiB. They have not run in a control group. Memory that a query takes with no charge can still end another user's request first. | [uncharged-memory-ends-a-node](bugs/uncharged-memory-ends-a-node.md) | `known_issue_growth_that_nobody_is_charged_for_ends_another_users_request_first` |

### Long reports, and more on books and packages

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| zero-row-hides-a-round-trip | Fixed. Every net row now needs `--netting day` | [one-fund-vouched-for-another](bugs/one-fund-vouched-for-another.md) | `a_net_row_is_noticed_in_any_fund_and_token` |
| daily-net-rows-get-false-breaks | Fixed. Its rows are also those of books that omit a round trip, so they are refused until `--netting day` is given. The script is [adapted](patches/daily-net-rows-get-false-breaks.patch) | [one-fund-vouched-for-another](bugs/one-fund-vouched-for-another.md) | `a_days_net_row_stands_for_what_came_and_went` |
| One fund's amount proves the unit for a file | Fixed. More files need `--unit base` beside a policy | [one-fund-vouched-for-another](bugs/one-fund-vouched-for-another.md) | `nothing_is_immaterial_by_a_guessed_unit_another_rows_price_or_in_small_parts` |
| The formats `[$TEUR]`, `[$kUSD]` and `\-#,##0` | Fixed. An unknown currency in brackets needs `--ignore-text` | [format-hid-a-scale-or-a-sign](bugs/format-hid-a-scale-or-a-sign.md) | `a_format_that_scales_an_amount_is_refused_until_it_is_named` |
| An `as_of` with a date alone | Fixed. It is the end of that day | [a-date-agreed-with-any-time-of-its-day](bugs/a-date-agreed-with-any-time-of-its-day.md) | `books_are_read_alike_by_reconcile_certify_and_sql` |
| `FETCH` and HTTP cursors in a dispute | Fixed, at no cost | [cursors-outlived-a-dispute](bugs/cursors-outlived-a-dispute.md) | `a_dispute_ends_the_cursors_of_its_blocks` |
| linked-packages-are-rejected | Fixed. Such a link has the third format. Over HTTP the caller gives `until_blocks` | [linked-packages-are-rejected](bugs/linked-packages-are-rejected.md) | `a_package_with_transactions_verifies_with_any_file_that_it_is_linked_to` |
| since-takes-a-certificate-out-of-its-period | Fixed. Such a certificate has the third format | [linked-packages-are-rejected](bugs/linked-packages-are-rejected.md) | `a_certificate_stays_in_its_period_s_log_though_the_earlier_file_s_is_longer` |
| matching-holds-up-large-funds | Fixed. A large reconciliation now shares the cores equally with backfill | [matching-ran-on-and-held-others-up](bugs/matching-ran-on-and-held-others-up.md) | `matching_gives_way_to_other_answers_and_stops_when_its_client_has_gone` |
| matching-cannot-be-stopped | Fixed, for signing and packages too | [matching-ran-on-and-held-others-up](bugs/matching-ran-on-and-held-others-up.md) | `matching_that_is_no_longer_wanted_stops_before_it_has_a_break` |
| Time grows with funds times rules | Fixed. A package that would list over 30 million rules is refused at once | [funds-times-rules](bugs/funds-times-rules.md) | `a_package_that_would_repeat_the_rules_without_end_is_refused` |
| K142 (rejecting a certificate) | Fixed. A forgery takes 0.3 to 1.1 GB. verify.py reads a file of over 8 MiB twice. One that the cluster's own key signed is bounded only by 2^24 values | [forged-certificate-took-gigabytes](bugs/forged-certificate-took-gigabytes.md) | `nothing_is_built_from_a_large_file_before_its_shape_and_its_signature_are_checked` |
| A plain title, and a header that lacks a column | Fixed. A title with a firm's name, or in another language, must still be named | [plain-title-was-refused](bugs/plain-title-was-refused.md) | `a_title_passes_with_the_day_that_ends_at_the_bound_and_no_other` |

### SQL's memory and hangs, and more wrong rows

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| union-filter-skips-the-cast | Fixed, at no cost that was seen | [union-filter-skips-the-cast](bugs/union-filter-skips-the-cast.md) | `a_filter_above_nested_unions_sees_their_converted_values` |
| left-out-period-passes-w | Fixed. Leaving out a period as long as a decade needs a limit on the block | [left-out-period-passes-w](bugs/left-out-period-passes-w.md) | `no_spelling_of_a_limit_past_the_watermark_is_answered` |
| Lead: an upper-case address through a cast or `nullif` | Fixed. A subquery's `text` column still compares as in PostgreSQL, and `coalesce(topic3, data)` is still a hash | [cast-literal-misses-hex](bugs/cast-literal-misses-hex.md) | `a_literal_is_read_in_lower_case_only_where_it_meets_hex` |
| searched-text-ends-a-node (SQL's part of K150) | Fixed. A call on two very long texts gets `limit`, and a filter on a subquery's value of over 64 KiB runs on one node | [searched-text-ends-a-node](bugs/searched-text-ends-a-node.md) | `nothing_that_is_listed_copies_a_long_value_without_limit_or_works_on_after_its_time` |
| one-search-cannot-be-stopped (K154) | Fixed. Patterns have limits, and a very large search that returns its match gets `limit` | [one-search-cannot-be-stopped](bugs/one-search-cannot-be-stopped.md) | `one_search_ends_with_its_query` |
| K154, the planner | Fixed for every shape that was probed, which is no proof. Four new limits on a statement | [planning-cannot-be-stopped](bugs/planning-cannot-be-stopped.md) | `planning_ends_with_its_query` |
| Lead: `NOT IN` never ends | Fixed, also for `IN` and `EXISTS`. One more hash look-up for each row of the subquery, not measured | [not-in-never-ends](bugs/not-in-never-ends.md) | `a_value_that_a_subquery_repeats_is_compared_once` |
| window-planning-runs-on | Fixed by a limit of 100 calls | [window-planning-runs-on](bugs/window-planning-runs-on.md) | `what_a_pass_that_cannot_be_stopped_would_take_long_for_is_refused` |
| sliced-arrays-refused | Fixed | [sliced-arrays-refused](bugs/sliced-arrays-refused.md) | `lists_that_are_built_in_slices_are_charged_for_their_own_bytes` |
| nested-nullif-doubles | Fixed | [nested-nullif-doubles](bugs/nested-nullif-doubles.md) | `nested_nullif_of_hex_does_not_double_the_plan` |
| K165, nested joins that swap | Fixed, at no cost | [nested-joins-swap-for-ever](bugs/nested-joins-swap-for-ever.md) | `nested_joins_with_no_equality_each_swap_their_sides_once` |

### Overload

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| K145 | Partly fixed. Reads of a busy bucket no longer stop W and all answers: with a zone lost on one machine, 47% of questions were answered, where 3% had been. After a pause, a node needs four round trips to reach its full number of reads. Open: 25% still waited over 15 s for the bucket | [reads-crowd-out-the-record](bugs/reads-crowd-out-the-record.md), [overload](overload.md) | `a_crowd_of_reads_on_a_narrow_link_leaves_room_for_the_record` |
| K146 | Partly fixed by the same change. After a restart under load, W stood for 4 s and not 23. Open: 19% of questions waited over 15 s. Not tried with 46 nodes, or with the bucket stopped | [overload](overload.md) | `a_crowd_of_reads_on_a_narrow_link_leaves_room_for_the_record` |
| K147 | Not shown to be fixed. A sum failed once on one machine because reads crowded the bucket, which is fixed. That run was not repeated, and a smaller one passed both before and after | [overload](overload.md) | `a_crowd_of_reads_on_a_narrow_link_leaves_room_for_the_record` |
| K149 | Partly fixed. Just after a backfill, 19% of questions had no reply in 15 s, where 45% had none, in one noisy run each. A crowd may now be refused a turn that would have come in time. The locator's merge is unchanged | [late-look-ups-began-again](bugs/late-look-ups-began-again.md), [crowds-were-refused-late](bugs/crowds-were-refused-late.md) | `a_look_up_that_is_late_does_not_begin_again_as_a_wide_query`, `costly_questions_of_many_users_are_answered_or_refused_at_once` |
| Questions that have a turn are slow in an overload | Partly fixed. With a zone lost for 90 s, 12% had no reply in 15 s, where 27% had none. Open for the first half minute, and for SQL look-ups | [crowds-were-refused-late](bugs/crowds-were-refused-late.md) | `a_lasting_overload_by_many_users_gets_the_capacity_in_timely_answers`, `a_crowd_that_finds_turns_free_is_not_left_waiting_for_all_of_them` |
| K152 | Open, not attempted | [overload](overload.md) | None |
| K155 | Open at tens of thousands of requests a second, which was not tried. At 500 a second on a debug build, 6% had no reply in 15 s, where 30% had none, in one noisy run each | [overload](overload.md) | None at that rate |

### Copies of the archive, the ledger's links, and more on users' files

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| older-copy-reuses-versions | Fixed, also for `set-archive`, unless no backup names the lost archive. Numbers jump after a move too | [older-copy-reuses-versions](bugs/older-copy-reuses-versions.md) | `a_restore_from_a_copy_gives_no_version_a_number_that_the_lost_archive_may_have_had`, `disks_that_have_no_more_than_an_older_copy_give_up_what_it_lacks` |
| restore-shuts-out-the-logs-copies | Fixed. A restore just after a mending may need consent | [restore-shuts-out-the-logs-copies](bugs/restore-shuts-out-the-logs-copies.md) | `a_restore_waits_until_a_lost_archive_has_the_query_log_again` |
| set-archive-beside-a-live-cluster | Fixed. A move takes 25 s | [set-archive-beside-a-live-cluster](bugs/set-archive-beside-a-live-cluster.md) | `the_archive_of_a_running_cluster_is_not_left_behind` |
| old-cluster-takes-the-remade-archive | Fixed | [old-cluster-takes-the-remade-archive](bugs/old-cluster-takes-the-remade-archive.md) | `a_replaced_cluster_begins_no_record_in_an_archive_that_was_made_anew_for_its_successor` |
| old-folder-ends-a-successor-of-0.5.0 | Fixed | [old-folder-ends-a-successor-of-0.5.0](bugs/old-folder-ends-a-successor-of-0.5.0.md) | `a_replaced_cluster_cannot_move_an_archive_that_names_no_owner` |
| failed-roll-call-passes-for-silence | Fixed. An old place that takes no writes needs consent | [failed-roll-call-passes-for-silence](bugs/failed-roll-call-passes-for-silence.md) | `a_roll_call_that_cannot_be_made_does_not_pass_for_silence` |
| killed-restore-cannot-be-repeated | Fixed. It is part of K176 | [killed-restore-cannot-be-repeated](bugs/killed-restore-cannot-be-repeated.md) | `a_restore_that_fails_at_its_last_files_can_be_run_again_and_one_that_has_ended_cannot` |
| forced-loss-blocks-every-removal | Fixed | [forced-loss-blocks-every-removal](bugs/forced-loss-blocks-every-removal.md) | `a_piece_that_was_given_up_by_force_holds_up_no_later_removal` |
| old-lost-piece-holds-every-store | Fixed for stores that join from now on. It is the rest of K176 | [old-lost-piece-holds-every-store](bugs/old-lost-piece-holds-every-store.md) | `a_piece_that_0_3_lost_holds_up_the_removal_of_no_store_that_joined_later` |
| replaced-cluster-writes-the-log | Fixed | [replaced-cluster-writes-the-log](bugs/replaced-cluster-writes-the-log.md) | `a_replaced_cluster_archives_its_last_entries_and_gives_its_successor_no_false_loss` |
| refused-change-reads-as-made | Fixed | [refused-change-reads-as-made](bugs/refused-change-reads-as-made.md) | `the_note_of_a_change_says_no_success_unless_the_log_has_its_outcome` |
| query-log-upkeep-leads | Three are fixed, and three more are no new bugs | [query-log-upkeep-leads](bugs/query-log-upkeep-leads.md) | `a_node_that_collectors_cannot_read_makes_its_own_round`, `a_mended_archive_is_owed_the_log_until_enough_stores_have_put_it_back` |
| possible-losses-that-are-not-real | K169, and K170's unlogged refusals. No fix is possible while questions are answered without the archive | [possible-losses-that-are-not-real](bugs/possible-losses-that-are-not-real.md) | Three `known_issue_` tests |
| per-mille-and-ambiguous-titles | Fixed. Three like leads are no bugs | [per-mille-and-ambiguous-titles](bugs/per-mille-and-ambiguous-titles.md) | `a_rate_or_a_currency_counts_under_each_of_its_signs`, `a_title_whose_date_could_be_another_day_is_refused` |
| dated-total-is-counted-twice | Fixed | [dated-total-is-counted-twice](bugs/dated-total-is-counted-twice.md) | `a_total_is_told_by_all_its_columns` |
| empty-memo-is-taken-for-a-total | Fixed for long tables. A short one that could be either is still refused | [empty-memo-is-taken-for-a-total](bugs/empty-memo-is-taken-for-a-total.md) | `a_ledger_is_not_refused_for_a_row_that_adds_up_by_chance` |
| large-books-get-limit | Fixed | [large-books-get-limit](bugs/large-books-get-limit.md) | `breaks_are_charged_as_they_are_found` |
| bare-limit-on-receipts-stops-w | Fixed. A real limit may be waited for 10 s longer | [bare-limit-on-receipts-stops-w](bugs/bare-limit-on-receipts-stops-w.md) | `single_receipts_are_enough_if_only_a_blocks_meet_a_bare_limit` |
| silent-spare-signer-slows-backfill | Fixed | [silent-spare-signer-slows-backfill](bugs/silent-spare-signer-slows-backfill.md) | `a_silent_spare_signer_is_only_probed`, `a_signer_that_was_silent_is_heard_again_beside_a_stale_one` |
| chain-of-links-is-rejected | No bug: those links do not prove one history | [chain-of-links-is-rejected](bugs/chain-of-links-is-rejected.md) | None |
| narrow-voter-never-catches-up | Fixed. A transfer is given up only when it stands still. An import that most voters get slowly can still end in 503 and be applied afterwards. | [narrow-voter-never-caught-up](bugs/narrow-voter-never-caught-up.md) | `voters_behind_narrow_links_get_a_large_entry_and_a_large_snapshot` |
| trust-disk-fails-with-two-survivors | Fixed, for one call while the mark is there | [trust-was-spent-on-a-dead-generation](bugs/trust-was-spent-on-a-dead-generation.md) | `the_operators_word_holds_beside_a_survivor_that_has_yet_to_miss_the_others` |
| A dispute cannot commit while most voters' disks hang | Fixed. Questions get 503 once nothing has committed for 10 s, and a dispute can wait that long. | [dispute-could-not-commit](bugs/dispute-could-not-commit.md) | `a_ledger_that_can_commit_nothing_stops_confirming_reads` |
| slow-import-stops-reads | Open. It is the cost of that fix | [dispute-could-not-commit](bugs/dispute-could-not-commit.md) | None |
| status-is-clean-while-nothing-commits | Fixed by the same change | [dispute-could-not-commit](bugs/dispute-could-not-commit.md) | The same |

### Errors and false reports

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| sql-calls-a-limit-unavailable | Fixed. An earlier fix had added the arm for `limit`. Errors are now classed once, and the script's fund is answered. An unknown fund in SQL gets `unknown_fund` for `invalid` | [interfaces-classed-errors-apart](bugs/interfaces-classed-errors-apart.md) | `every_interface_gives_the_same_rows_and_the_same_refusals` |
| K173 | Fixed. A running SQL query gets 503 or 401 where it got 403 | [errors-that-gave-wrong-advice](bugs/errors-that-gave-wrong-advice.md) | `a_user_who_loses_a_fund_during_a_query_is_told_to_ask_again`, `in_a_dispute_no_interface_says_to_ask_later_and_gaps_has_the_blocks` |
| K135, blocks below a fork | Fixed, unless the segment cannot be read within 1 s. A rollback waits for that read | [reports-that-were-slightly-false](bugs/reports-that-were-slightly-false.md) | `a_fork_that_outlasts_the_tips_owner_is_listed_with_only_its_orphans` |
| K135, an evicted copy | Fixed. The warnings of 0.2.0 are still unexplained | [reports-that-were-slightly-false](bugs/reports-that-were-slightly-false.md) | `a_read_of_an_absent_copy_is_taken_for_damage_only_while_the_copy_is_listed` |
| K135, late endpoints | No fix is possible for `lag_blocks`, since late endpoints serve what a stopped chain would. `status` and the console now say whose tip it is, and give W's age | [reports-that-were-slightly-false](bugs/reports-that-were-slightly-false.md) | `the_age_of_w_shows_that_every_endpoint_is_late` |
| K135, a block that only some workers can fetch | Open, and no fix was built. Waiting for every worker would delay each true gap, and asking them needs calls between workers | [reports-that-were-slightly-false](bugs/reports-that-were-slightly-false.md) | `known_issue_a_block_that_only_another_worker_can_fetch_is_listed_for_a_while` |
| K163, a fund that often takes a busy wallet | Fixed. Its movements come in short pages, and each reads the wallet's history again | [fund-that-often-takes-a-wallet](bugs/fund-that-often-takes-a-wallet.md) | `a_fund_that_takes_a_busy_wallet_hundreds_of_times_is_answered` |
| K167 | No fix is possible: a receipts root shows that a copy is false, and not where | [ethereum-gap-names-no-event](bugs/ethereum-gap-names-no-event.md) | `false_logs_stop_w_at_their_block_and_are_named_once_a_true_copy_comes` |
| K175 | Open, and no fix was built. It needs certificates in parts, and pages for `balances`. The refusals now have the code `limit` | [large-funds-meet-limits](bugs/large-funds-meet-limits.md) | `known_issue_the_balances_of_20_000_wallets_are_refused` |

### Valid SQL that failed

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| The test of long values failed now and then | Fixed: slices of a long list kept the room of the whole. Sliced results are copied once more | [slices-of-a-list-keep-their-room](bugs/slices-of-a-list-keep-their-room.md) | `nothing_that_is_listed_copies_a_long_value_without_limit_or_works_on_after_its_time` |
| SQL's tests of time rested on the wall clock | Fixed; two tests take twice as long | [sql-tests-read-the-wall-clock](bugs/sql-tests-read-the-wall-clock.md) | `a_thread_that_never_sleeps_is_not_at_rest` |
| nested-calls-copy-a-literal | Fixed, at no cost. Each level of `length` doubled a name, with or without a literal | [nested-calls-copy-a-literal](bugs/nested-calls-copy-a-literal.md) | `nested_calls_take_memory_by_their_number` |
| `block::smallint <> 0` was refused | Fixed; one more evaluation for each probe | [narrow-cast-is-past-the-watermark](bugs/narrow-cast-is-past-the-watermark.md) | `a_narrow_cast_of_a_block_is_judged_as_the_block_is` |
| range-number-is-months | Fixed. It is refused | [range-number-is-months](bugs/range-number-is-months.md) | `a_frames_offset_may_be_a_fraction_only_over_floats` |
| K172, guards | Fixed. A guard that is long, may fail, or has a subquery or a total is not taken inside, as the manual says | [guard-does-not-reach-into-a-subquery](bugs/guard-does-not-reach-into-a-subquery.md) | `a_guard_reaches_into_a_subquery` |
| K172 and the smaller finds in SQL: errors in the engine's words | Fixed: five forms are answered. Three are refused by name: a lateral total beside a subquery, an interval added in a recursive step, and `array_agg` through `postgres_fdw` | [valid-sql-fails-in-the-engines-words](bugs/valid-sql-fails-in-the-engines-words.md) | `a_list_may_begin_with_a_subquery_and_a_subquery_with_values_or_a_bracket` and the others of forms.rs |
| K172, parameters; parameter-twice-conflicts; `datetime.max` | Fixed, at no cost. Infinity, which asyncpg sends for `datetime.max`, is refused by name | [parameters-are-refused-when-described](bugs/parameters-are-refused-when-described.md) | `a_statement_with_a_parameter_is_described_as_it_is_run` |
| Upper-case addresses in DuckDB's `IN` | No fix is possible here: DuckDB compares the text itself. The manual now says so |  | None |
| K163, beside a cursor | Still `limit`, but the refusal names the memory that the user's other statements hold on that node. To wait could deadlock, and to overdraw takes others' memory | [limit-hides-the-users-other-statements](bugs/limit-hides-the-users-other-statements.md) | `a_refusal_for_memory_that_its_user_holds_elsewhere_says_so` |
| K163, a join's parts | Fixed earlier: the least part is tried again alone. One that does not fit alone meets the stated limit | [refused-by-the-clock](bugs/refused-by-the-clock.md) | `a_long_value_is_not_copied_into_more_rows_than_there_is_memory_for` |
| K163, a wide grouping | Open: not tried again at 3 billion events. An error only |  | None |
| K113 | Open by its nature: it names no fault, and no test can show that none is left. The comparisons with PostgreSQL run in CI, and 900 new conditions with subqueries showed no wrong answer |  | The tests of generated.rs |
| K131 | No bug. Without trailing zeros a number has the same value, and every `real` is exactly a `double precision`. A quotient that never ends must be rounded, and the guarantee names the manual's rule. For NUL no fix is possible: PostgreSQL's text cannot hold one |  | `answers_are_exact_and_equal_those_over_http` |
| K132 | No fix is possible for an invented branch: nothing signs a block above the last checkpoint, so it looks like a real one. Such answers are asked for and marked. Records beyond a hole are no bug: each is a stored block's, the manual lists them, and `at` leaves them out |  | None |
| K133 | No fix is possible. psql writes rows as they come, and an export of any size cannot be held back until its end. The statement still fails. Over HTTP/2 it is the client that drops the reason, and the transfer still fails | [stalled-client-misses-why-export-failed](bugs/stalled-client-misses-why-export-failed.md) | `a_client_that_stalls_learns_why_its_export_failed` |

### The manual, and what no check can tell

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| K134, lost files | Fixed, at no cost. `check` lists such blocks as not checked | [audit-passes-over-a-lost-file](bugs/audit-passes-over-a-lost-file.md) | `a_sum_whose_input_is_lost_does_not_pass_the_audit` |
| K134, the rest | The background audit still samples, and `check` does not. Open, and not tried: a second matcher for replays | [what-no-check-can-tell](what-no-check-can-tell.md#faults-that-a-check-can-miss) | None |
| K104, a version's number with a slow clock | Fixed. Such numbers are larger | [slow-clock-reuses-a-version](bugs/slow-clock-reuses-a-version.md) | `no_lost_versions_number_is_used_again_if_the_clock_is_behind_an_earlier_restores` |
| `resolve-conflict` deleted the ledgers that were not chosen | Fixed. Each stays on its disk until an admin deletes it | [conflict-deletes-the-other-ledger](bugs/conflict-deletes-the-other-ledger.md) | `a_ledger_that_is_given_up_stays_on_its_disk` |
| K140, an access token after its sign-out | Fixed. The ledger has two more fields | [signed-out-access-token-works-again](bugs/signed-out-access-token-works-again.md) | `an_access_token_that_was_signed_out_opens_no_session_again` |
| K140, the rest | They stay. To end the delay, the provider would be asked before each answer. To end an admin's tokens would lock out those whom they added | [what-no-check-can-tell](what-no-check-can-tell.md#keys-and-rights) | None |
| K120 | No fix is possible on Corvid. Open on Ethereum, and not tried: each answer would have to ask each contract | [what-no-check-can-tell](what-no-check-can-tell.md#balances-that-move-with-no-event) | `known_issue_a_balance_that_moves_with_no_event_is_reported_by_its_events` |
| K121 | No fix is possible without an ABI: the bytes are those of a usual transfer | [what-no-check-can-tell](what-no-check-can-tell.md#events-that-look-alike) | None can show it |
| K124 | No fix is possible: the file is that of right books | [what-no-check-can-tell](what-no-check-can-tell.md#digits-that-were-lost) | None can show it |
| K129 | No fix is possible: the block may not exist yet | [what-no-check-can-tell](what-no-check-can-tell.md#a-clock-that-falls-later) | None |
| K130 | It cannot be noticed, since the computation is never sent here. Other types might prevent it, which was not tried | [what-no-check-can-tell](what-no-check-can-tell.md#what-a-client-computes) | None |
| K137 | No fix is possible offline: the file and the keys are unchanged | [certificates-outlive-a-dispute](bugs/certificates-outlive-a-dispute.md) | `known_issue_a_certificate_of_a_block_that_is_disputed_later_still_verifies` |
| K138 | No fix is possible for a stolen key. Open, and not tried: a removed node's keys stay valid | [what-no-check-can-tell](what-no-check-can-tell.md#keys-and-rights) | None |
| K144, the version's number | Open. Numbers for each user would mean nothing to another, so that was not tried | [what-no-check-can-tell](what-no-check-can-tell.md#keys-and-rights) | `outside_the_fault_model_the_versions_number_shows_that_another_fund_has_changed` |
| K177, and the manual's contradictions | Fixed, but for those that rest on an open bug | [contradictions-in-the-manual](contradictions-in-the-manual.md) | Those in `named_tests.rs` |

### The checker

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| K189, the checker's part | Fixed: scenarios judge concurrent, repeated and late changes, periods, transactions, materiality, sign-in, restores and changes of members. It costs two more scenarios of about two minutes. Parquet and a half-built index are still not judged | [checker-misses-a-lost-import](bugs/checker-misses-a-lost-import.md) | `test_an_edit_that_is_lost_or_comes_back` |
| `restore.toml` failed now and then | Fixed in the load | [early-period-is-never-restated](bugs/early-period-is-never-restated.md) | The scenario |
| One reply of a page that was fetched twice | Fixed, at no cost | [checker-judges-one-reply-for-a-page](bugs/checker-judges-one-reply-for-a-page.md) | `test_either_reply_for_a_page_that_was_fetched_twice` |

### Tests that could not fail, and slow disks

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| K183 | Fixed. CI repeats the tests of the ledger, store and query log, the end-to-end tests of faults and every short scenario with 100 ms added to each sync. That adds an estimated five or six minutes | [tests-never-met-a-slow-disk](bugs/tests-never-met-a-slow-disk.md) | The `slow_` stages of `.ci/run` |
| With slow syncs, a starting store took repairs that did not fit | Fixed. It takes none until it has listed its folder | [starting-store-takes-repairs-that-do-not-fit](bugs/starting-store-takes-repairs-that-do-not-fit.md) | `a_store_that_is_nearly_full_takes_new_files_and_refuses_repairs` |
| `.ci/run` failed in a clone | Fixed. It names the tests that it leaves out | [ci-needed-a-folder-outside-the-clone](bugs/ci-needed-a-folder-outside-the-clone.md) | None. Its lines were run by hand |
| K185 | The archive goes away during a restart again. The other four tests stay eased, for their stated reasons | [tests-that-could-not-fail](bugs/tests-that-could-not-fail.md) | `a_cold_start_loses_nothing_wherever_the_archive_goes_away_in_it`, `archive-at-start.toml` |
| K188 | Both fixes have tests. Open: the ten adapted scripts were not reviewed, or run on 0.3.0 | [tests-that-could-not-fail](bugs/tests-that-could-not-fail.md) | `an_only_voter_does_not_resign_while_an_entry_is_slow_to_apply`, `new_disks_get_ready_though_the_only_copy_of_a_file_is_on_a_store_that_stays_down` |
| K179, K187 | Open. One more starved run did not fail `sealed_keys_become_runs…`, and reading gave one untried lead. K179's two likely causes stay unproved, and those tests pass with slow syncs | [tests-on-a-starved-machine](bugs/tests-on-a-starved-machine.md) | None, since it cannot be made to fail |

### Rehearsals, resolved disputes and fast clocks

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| K171, a late rehearsal | Fixed. A rehearsal keeps its packs in the archive until it is deleted | [late-rehearsal-lacks-merged-files](bugs/late-rehearsal-lacks-merged-files.md) | `a_pack_that_only_a_rehearsal_lists_stays_until_that_is_deleted` |
| K171, a resolved dispute | Fixed. The ledger has one more field, and questions get 503 while one segment is stored again | [resolved-dispute-needs-a-source](bugs/resolved-dispute-needs-a-source.md) | `a_restore_finds_the_last_undisputed_checkpoint_within_a_segment` |
| A fast clock holds off admins' changes | Fixed, if most clocks are right. Nodes compare clocks before they end or renew sessions | [fast-clock-holds-off-admins](bugs/fast-clock-holds-off-admins.md) | `a_clock_is_outvoted_only_by_most_of_those_that_are_read` |

### Before the release of 0.6.0

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| A later period that is left out by its label, a pattern or its parts | Fixed, and since by the five rules for periods | [later-period-left-out-by-its-label](bugs/later-period-left-out-by-its-label.md) | `no_spelling_of_a_limit_past_the_watermark_is_answered`, `a_month_without_its_year_and_a_period_that_is_counted_from_data_are_refused` |
| bracketed-interval-refused | Fixed, and a negative interval is now refused | [bracketed-interval-is-refused-in-a-frame](bugs/bracketed-interval-is-refused-in-a-frame.md) | `a_frames_offset_may_be_a_fraction_only_over_floats`, `a_frame_that_may_start_after_it_ends_is_refused` |
| guard-in-a-total | Fixed; a `CASE` for each such row | [guard-in-a-total](bugs/guard-in-a-total.md) | `a_guard_reaches_into_a_subquery` |
| `sql --books` got `limit` at 4.5 million rows | Fixed, at no cost. A list's unused room was charged | [table-of-books-gets-limit](bugs/table-of-books-gets-limit.md) | `the_table_of_books_is_made_in_little_more_memory_than_it_keeps` |
| K122 | Fixed, unless the chain has an amount of about that size at that block. Short whole amounts before a block need `--at`, and so do long ones that are all far off | [long-fraction-is-read-as-a-bound](bugs/long-fraction-is-read-as-a-bound.md) | `the_fraction_of_a_long_amount_passes_for_no_block` |
| K123 | Fixed for number formats, and for the usual wordings in a name or on another sheet. Such files need `--ignore-text`, or `::numeric` in an own table. Other wordings stay open | [scale-in-a-name-or-on-a-cover](bugs/scale-in-a-name-or-on-a-cover.md) | `a_scale_in_a_files_name_is_refused_until_it_is_named` |
| zone-abbreviation-makes-text | Fixed. Notes that mostly start with a date and a time need `::text` | [zone-abbreviation-makes-text](bugs/zone-abbreviation-makes-text.md) | `text_with_digits_is_in_doubt_of_its_order_until_its_type_is_stated` |
| short-table-is-refused-for-a-total | Fixed by `--total-row keep` | [short-table-is-refused-for-a-total](bugs/short-table-is-refused-for-a-total.md) | `a_total_is_told_by_an_exact_label_or_by_its_figures` |
| The new checks of scales, times and labels miss some cases, and refuse harmless ones | Replaced by rules, but for the words that mark a scale in books and prices | [checks-of-words-err-both-ways](bugs/checks-of-words-err-both-ways.md) | `text_with_digits_is_in_doubt_of_its_order_until_its_type_is_stated` |
| `sign-in end` found nobody, once, in a console test | Open, and its cause is unknown | [sign-in-end-finds-nobody](bugs/sign-in-end-finds-nobody.md) | None |
| `slow-stores-are-asked-for-whole-pages`, again | Open, and its cause is not traced | [independent-check-of-0.6.0](independent-check-of-0.6.0.md) | None |
| A copy was restored while the archive's folder was not mounted, or had been made anew | Fixed. A backup from before a move needs `--accept-older-copy` once the old place is deleted | [journal](bugs/restore-passes-an-absent-original.md) | `a_copy_is_not_restored_while_the_archive_is_only_away` |
| A refused `set-archive` and a failed rehearsal left reservations | Fixed | [journal](bugs/failed-commands-leave-reservations.md) | `the_archive_of_a_running_cluster_is_not_left_behind` |
| A raised `revocation_seconds` undid a sign-out | Fixed for a live session, and open for a token that was already too old. A sign-out is kept for its token's life, at most a day and five minutes | [journal](bugs/raised-limit-undoes-a-sign-out.md) | `a_sign_out_lasts_as_long_as_its_token_though_revocation_seconds_is_raised` |
| A slow round named a later loss too late | Fixed. A round has one more field | [journal](bugs/slow-round-names-a-loss-too-late.md) | `a_loss_after_a_slow_round_is_named_from_that_rounds_beginning` |
| Questions get 503 behind one large entry | Open. A list of tokens would have to go in parts | [journal](bugs/dispute-could-not-commit.md) | None |
| A row that happens to be the sum of others is refused | Open, with no fix tried | [refusals-that-0.5.0-did-not-make](bugs/refusals-that-0.5.0-did-not-make.md) | None |
| `prove event --in` past a period's end, a rare currency's format, and the reason given for `12/31/35` | Open, with no fix tried. The changelog has the steps | [refusals-that-0.5.0-did-not-make](bugs/refusals-that-0.5.0-did-not-make.md) | None |
| `backup` fails after a restore from a bucket | Open, and its cause is not traced | [backup-fails-after-a-restore](bugs/backup-fails-after-a-restore.md) | None |

### Open, with no fix tried yet

| Kind | Bugs |
|---|---|
| A lost entry of the query log | K107, for a node that dies as a question arrives. Its other two cases should now be [named as a restart](bugs/restart-hides-older-disks.md), but have no test |
| Growth without bound | K166, for the record's entries and the members' sockets |
| Tests | K182. K180, K181 and K184 were fixed in 0.5.0 |

## Against 0.4.0, and since

### The record, restores and zones

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| Disks that go back undo acknowledged changes | Fixed | [record](record.md) | `nothing_is_lost_if_every_machine_goes_back`, `two_disk_images_lose_nothing_without_the_only_voter_that_has_the_entries` |
| Two zones of three cannot restart | Fixed | [record](record.md) | `a_majority_restarts_one_by_one_and_all_at_once_and_the_others_keep_their_seats` |
| A moved member's old process confirms an older disk | Fixed, while it reaches the archive | [record](record.md) | `a_replaced_process_does_not_confirm_an_older_disk_of_two` |
| A restore on a slow clock gives a version's number again | Fixed, with the archive | [record](record.md) | `a_restore_from_the_record_keeps_every_version_and_skips_none_whatever_its_clock_says` |
| restore-lowers-w | Fixed, if there is an archive to restore from | [restore-lowers-w](bugs/restore-lowers-w.md) | `a_restore_loses_nothing_that_came_after_the_backup`, `a_restored_cluster_shows_no_lower_w_than_the_old_one_whatever_its_source_says` |
| command-acknowledges-an-unrecorded-change | Fixed before any release had it | [command-acknowledges-an-unrecorded-change](bugs/command-acknowledges-an-unrecorded-change.md) | `w_and_changes_wait_for_an_archive_that_is_gone_and_status_says_so` |
| voters-ignore-zones | Fixed. A cluster of 0.4.0 whose ledger nodes are in two zones needs one edit, which status names | [voters-ignore-zones](bugs/voters-ignore-zones.md) | `the_ledger_role_goes_round_the_zones_in_whatever_order_the_nodes_are_listed`, `a_zone_that_was_given_three_votes_hands_enough_over_to_be_lost` |
| restart-in-zone-outage-stops-all | Fixed | [voters-ignore-zones](bugs/voters-ignore-zones.md) | `a_standby_fills_in_for_a_lost_zone_and_the_next_zone_may_go_once_that_is_back` |
| zone-repair-fills-the-disks | Fixed | [zone-repair-fills-the-disks](bugs/zone-repair-fills-the-disks.md) | `repair_after_a_zones_loss_leaves_room_for_the_tip_and_goes_on_when_there_is_more` |
| copies-in-one-zone | Fixed | [copies-in-one-zone](bugs/copies-in-one-zone.md) | `a_commit_needs_copies_in_two_zones_even_while_two_copies_do` |
| A restarted store raises no conflict when the archive and the voters go back | Fixed | [the entry](bugs/restarted-mirror-forgets-the-record.md) | `a_mirror_that_has_restarted_notices_that_too_until_a_ledger_is_kept` |
| An empty ledger can be kept in place of a damaged record | Fixed | [the entry](bugs/empty-ledger-is-kept.md) | `empty_disks_name_a_damaged_end_of_the_record_and_none_of_them_can_be_kept` |
| restore-drops-the-backups-dispute | Fixed | [restore-drops-the-backups-dispute](bugs/restore-drops-the-backups-dispute.md) | `a_cluster_that_is_lost_while_its_archive_is_gone_hands_on_its_dispute_and_names_the_gap_in_its_log` |
| cut-off-cluster-loses-entries-unnamed | Named as a loss by `restore`. Disks that go back meanwhile stay unnoticed | [cut-off-cluster-loses-entries-unnamed](bugs/cut-off-cluster-loses-entries-unnamed.md) | `a_cluster_that_is_lost_while_the_archive_is_gone_leaves_a_named_loss_however_often_it_is_restored` |
| old-backup-ignores-take-over | Fixed | [old-backup-ignores-take-over](bugs/old-backup-ignores-take-over.md) | `a_backup_that_names_no_archive_cannot_take_over` |
| A member that cannot reach the archive gives up the only log with a change | Fixed | [the entry](bugs/member-without-the-archive-gives-up-its-log.md) | `a_member_that_remembers_more_keeps_its_log_until_it_reaches_the_archive` |
| The leader reads a large import again each second | Fixed | [the entry](bugs/scrub-rereads-a-large-import.md) | `the_leader_does_not_read_a_large_entry_again_each_second` |
| A damaged last entry that no log knows of needs an operator | Stays, since mending it unasked can lose a change that was shown | [record](record.md#a-damaged-entry-that-no-log-knows-of) | `a_damaged_entry_after_an_open_cut_waits_for_an_operator_since_it_may_hold_more` |
| A test of repair failed on a busy machine | Fixed in the test | [the entry](bugs/repair-test-expects-the-first-choice.md) | `a_node_that_stays_down_is_replaced_in_its_zone_and_its_return_leaves_no_surplus` |

### The query log

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| lost-zone-loses-logged-questions | Fixed | [lost-zone-loses-logged-questions](bugs/lost-zone-loses-logged-questions.md) | `the_loss_of_any_zone_with_its_disks_loses_no_entry_and_names_none`, `every_answer_is_logged_and_no_loss_named_while_zones_are_frozen_wiped_and_rolled_back` |
| killed-question-has-no-entry, K62 | Fixed | [killed-question-has-no-entry](bugs/killed-question-has-no-entry.md) | `a_question_whose_node_is_killed_has_an_entry` |
| K6 | Named as a loss, unless the images are newer than the last mark | [query-log-in-the-archive](query-log-in-the-archive.md) | `an_entry_is_named_as_lost_for_good_if_all_its_holders_are_wiped_or_go_back`, `entries_that_every_disk_has_lost_are_named_and_fail_a_backup` |
| K63 | Fixed | The same | `any_one_disk_may_be_lost_or_go_back_while_every_node_restarts` |
| `backup` and `log` beside full disks | Fixed | The same | `a_backup_is_taken_and_logged_when_no_disk_has_any_room`, `a_backlog_beyond_a_readers_memory_shows_its_newest_part_and_any_short_period` |
| slow-round-is-made-by-every-node | Fixed for rounds of up to 15 s | [slow-round-is-made-by-every-node](bugs/slow-round-is-made-by-every-node.md) | `a_slow_round_is_made_once_however_many_nodes_are_due_or_asked` |
| older-disks-without-the-archive | Named as a loss if another node keeps its disk | [older-disks-without-the-archive](bugs/older-disks-without-the-archive.md) | `other_nodes_show_that_all_holders_went_back_while_the_archive_was_out_of_reach` |
| An archive that went back and grew again hid a loss in the query log | Fixed before any release had it | [regrown-archive-hides-lost-rounds](bugs/regrown-archive-hides-lost-rounds.md) | `an_archive_that_goes_back_is_noticed_after_it_has_used_the_lost_numbers_again` |
| replacing-stream-does-not-wait-for-its-mark | Fixed, while the archive takes a mark within 0.25 s | [replacing-stream-does-not-wait-for-its-mark](bugs/replacing-stream-does-not-wait-for-its-mark.md) | `a_stream_that_replaces_another_waits_for_its_mark_too`, `two_silent_holders_are_named_until_one_returns` |
| test-seeks-a-refusal-under-its-path | The test was wrong, and is corrected | [test-seeks-a-refusal-under-its-path](bugs/test-seeks-a-refusal-under-its-path.md) | `a_refusal_by_any_check_leaves_one_entry_with_its_reason` |
| staggered-new-disks-name-no-loss | Fixed | [the entry](bugs/staggered-new-disks-name-no-loss.md) | `emptied_disks_name_that_time_even_if_a_minority_of_them_starts_first` |

### SQL and gaps

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| page-sorted-again-loses-rows | Fixed | [page-sorted-again-loses-rows](bugs/page-sorted-again-loses-rows.md) | `a_page_that_is_sorted_again_keeps_its_rows` |
| sort-above-limit-takes-other-rows | Fixed | [sort-above-limit-takes-other-rows](bugs/sort-above-limit-takes-other-rows.md) | `a_sort_above_a_limit_keeps_the_rows_that_the_limit_takes` |
| recursive-union-loses-rows | Fixed | [recursive-union-loses-rows](bugs/recursive-union-loses-rows.md) | `a_recursive_union_keeps_the_rows_after_two_that_mirror_each_other` |
| lateral-with-a-total-adds-rows | Fixed | [lateral-with-a-total-adds-rows](bugs/lateral-with-a-total-adds-rows.md) | `a_total_beside_the_correlated_rows_of_a_subquery_changes_no_row` |
| range-frame-cuts-null-peers | Fixed | [range-frame-cuts-null-peers](bugs/range-frame-cuts-null-peers.md) | `a_range_frame_has_all_null_peers_whatever_batches_they_are_in` |
| case-of-addresses-panics | Fixed | [case-of-addresses-panics](bugs/case-of-addresses-panics.md) | `case_labels_addresses_and_hashes`, `a_panic_is_an_internal_error_and_the_node_goes_on` |
| guard-in-join-condition-is-skipped | Fixed | [guard-in-join-condition-is-skipped](bugs/guard-in-join-condition-is-skipped.md) | `a_guard_holds_in_the_condition_of_a_join_with_no_equality` |
| fdw-condition-has-two-meanings | Fixed; two comparisons are refused | [fdw-condition-has-two-meanings](bugs/fdw-condition-has-two-meanings.md) | `for_postgres_fdw_an_expression_means_what_it_does_on_the_text` |
| Five usual forms were refused | Four are answered, and one has advice | [usual-sql-gets-planner-errors](bugs/usual-sql-gets-planner-errors.md) | `a_lateral_subquery_may_have_only_results` and others |
| average-balance-passes-watermark | Fixed | [average-balance-passes-watermark](bugs/average-balance-passes-watermark.md) | `an_average_balance_is_refused_until_its_period_is_over`, `a_query_that_is_certified_before_its_end_gives_the_same_rows_after_it` |
| The manual's first query disagrees with `statement` | Fixed | [manual-example-disagrees-with-statement](bugs/manual-example-disagrees-with-statement.md) | `the_manuals_queries_agree_with_statements_and_holdings` |
| gap-pages-skip-faults | Fixed | [gap-pages-skip-faults](bugs/gap-pages-skip-faults.md) | `a_fault_that_lasts_is_listed_once_whatever_the_source_does_between_pages` |
| fdw-measures-bytes-as-text | Fixed; other uses are refused | [fdw-measures-bytes-as-text](bugs/fdw-measures-bytes-as-text.md) | `for_postgres_fdw_computed_bytes_are_read_as_bytes_or_refused` |
| values-of-two-types-are-refused | Fixed | [values-of-two-types-are-refused](bugs/values-of-two-types-are-refused.md) | `a_column_of_values_has_the_type_in_which_its_cells_meet` |

### Files, books and evidence

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| multi-token-assets-are-omitted | Fixed: they are flagged | [multi-token-assets-are-omitted](bugs/multi-token-assets-are-omitted.md) | `a_standard_event_that_is_in_no_balance_is_flagged_in_every_answer_with_or_without_an_abi` |
| books-claim-foreign-wallets | Fixed | [books-claim-foreign-wallets](bugs/books-claim-foreign-wallets.md) | `a_shared_wallet_is_shown_and_one_that_is_not_owned_is_a_break` |
| certificate-names-other-clients | Fixed | [certificate-names-other-clients](bugs/certificate-names-other-clients.md) | `no_certificate_names_another_fund_a_user_or_a_file` |
| verify-accepts-two-histories | Fixed for files that have a hash of the same blocks. Others are called unlinked | [verify-accepts-two-histories](bugs/verify-accepts-two-histories.md) | `files_of_two_histories_conflict_and_those_of_one_never_do` |
| deposit-that-indexes-its-amount (found by an independent test) | Fixed | [deposit-that-indexes-its-amount](bugs/deposit-that-indexes-its-amount.md) | `a_standard_event_that_is_in_no_balance_is_flagged_in_every_answer_with_or_without_an_abi` |
| digest-reveals-hidden-change (found by an independent test) | Fixed | [digest-reveals-hidden-change](bugs/digest-reveals-hidden-change.md) | `nothing_that_a_limited_user_gets_depends_on_the_wallets_of_other_funds` |
| file-slips-are-certified, K16 | Fixed; no fix is possible for digits that were lost from books which then agree | [file-slips-are-certified](bugs/file-slips-are-certified.md) | `text_on_any_line_of_books_is_refused_until_it_is_named`, `a_block_with_a_bare_comma_is_refused_in_any_row_and_layout`, `digits_that_a_spreadsheet_saved_as_zeros_make_no_break`, `no_formula_is_read_from_a_workbook_that_is_yet_to_be_calculated` |
| Twelve faults of the console of 0.4.0, and a workbook's date beside `--at` | Fixed | [console-hides-its-scope](bugs/console-hides-its-scope.md) | `console/test/scope.test.js` |
| unread-token-has-no-warning (found by an independent test) | Fixed | [unread-token-has-no-warning](bugs/unread-token-has-no-warning.md) | `the_transfers_of_an_unread_token_are_warned_of_and_counted_by_a_replay` |
| Five spellings of an end past W pass the new rule | Fixed. An answer that counts rows is marked as so far | [limit-rule-has-gaps](bugs/limit-rule-has-gaps.md) | `no_spelling_of_a_limit_past_the_watermark_is_answered`, `an_answer_is_final_only_if_all_its_tables_are_closed` |
| A refusal names `rows.block` for a table function | Fixed | [refusal-names-a-hidden-alias](bugs/refusal-names-a-hidden-alias.md) | `a_call_is_closed_by_its_own_end_or_by_the_condition_that_its_refusal_names` |
| Books agree although a comment or a cover sheet scales them | Fixed | [text-beside-the-cells-is-unread](bugs/text-beside-the-cells-is-unread.md) | `another_sheet_that_holds_anything_is_passed_over_only_if_the_tables_is_named`, `a_comment_a_text_box_or_a_page_header_of_books_is_refused_until_it_is_named` |
| `0,5` is read as 0 at block 5 | Fixed, but for a long fraction after a whole part | [fraction-is-read-as-a-bound](bugs/fraction-is-read-as-a-bound.md) | `an_amount_with_a_bare_comma_passes_for_no_other_column` |
| Movements of one token count all unexplained events | Fixed | [one-tokens-list-counts-all-events](bugs/one-tokens-list-counts-all-events.md) | `the_warnings_of_pages_of_movements_and_of_wallets_add_up` |

Leads with no test, all of them errors: `k in ((select 1), 5)` and `k = any (values (1), (2))` are syntax errors. `array_agg` fails through `postgres_fdw`.
A lateral count plus a subquery is refused in DataFusion's words. A disputed block's 409 says "ask later".

### Found while the new format was built

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| A stream that no round knows of names no loss | Fixed | [unknown-stream-names-no-loss](bugs/unknown-stream-names-no-loss.md) | `no_answer_rests_on_a_stream_that_only_a_minority_knows_of` |
| A damaged mark hides a loss | Fixed | [damaged-mark-hides-a-loss](bugs/damaged-mark-hides-a-loss.md) | `a_damaged_mark_of_a_writer_that_is_gone_is_a_named_loss` |
| A stall spoils a node's first comparison of clocks | Fixed | [stall-spoils-the-first-clock-vote](bugs/stall-spoils-the-first-clock-vote.md) | See the entry |
| A stream that turns up after a later one is taken for archived | Fixed | [late-stream-is-taken-for-whole](bugs/late-stream-is-taken-for-whole.md) | `a_stream_that_turns_up_after_a_later_one_is_whole_only_if_it_has_had_an_account` |
| A member has joined before it has saved its snapshot | Fixed | [joined-before-its-snapshot](bugs/joined-before-its-snapshot.md) | `a_member_has_joined_only_once_it_has_saved_the_snapshot_that_lists_it` |
| The clock decides whether a query is refused for memory | Fixed | [refused-by-the-clock](bugs/refused-by-the-clock.md) | `a_long_value_is_not_copied_into_more_rows_than_there_is_memory_for` |
| A few withheld events nearly triple what a backfill fetches | Fixed in the simulation | [fetching-the-chain-again](bugs/fetching-the-chain-again.md) | See the entry |
| Status calls history archived just after the archive has gone back | Fixed | [archived-too-soon](bugs/archived-too-soon.md) | See the entry |
| A rewritten segment's index uses contract IDs that the ledger has lost | Fixed | [index-with-lost-ids](bugs/index-with-lost-ids.md) | See the entry |
| A resumed demo trusts its `--rpc` endpoints for finality | Fixed | [resumed-demo-trusts-its-endpoints](bugs/resumed-demo-trusts-its-endpoints.md) | `a_resumed_demo_keeps_the_endpoints_that_it_was_told_to_trust` |
| A typo in `sources` logs the URLs' keys | Fixed | [slip-in-sources-logs-the-key](bugs/slip-in-sources-logs-the-key.md) | `a_slip_in_a_nodes_sources_is_reported_without_their_keys` |
| The demo ends if anvil is still starting | Fixed | [demo-starts-before-anvil](bugs/demo-starts-before-anvil.md) | `a_demo_waits_for_an_anvil_that_is_still_starting` |
| Look-ups after an upgrade convert all of history | Open | [look-ups-after-an-upgrade](bugs/look-ups-after-an-upgrade.md) | See the entry |

### Found while tuning, and in the auditor's features

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| A worker leaves the wrong facts out of its lists of emitters | Fixed before any release | [emitters-left-out-wrongly](bugs/emitters-left-out-wrongly.md) | See the entry |
| Look-ups after an upgrade convert all of history | Fixed for segments of 0.3.0 and 0.4.0 | [look-ups-after-an-upgrade](bugs/look-ups-after-an-upgrade.md) | See the entry |
| A large bucket cannot be listed, so nothing is deleted | Fixed before any release | [listing-in-one-limit](bugs/listing-in-one-limit.md) | See the entry |
| A bucket with a retention lock refuses every write | Fixed from S3's manual, and not tried there | [no-checksum-for-a-lock](bugs/no-checksum-for-a-lock.md) | See the entry |
| `check` fails while the stores are opening their folders | Fixed | [check-before-the-disk-opens](bugs/check-before-the-disk-opens.md) | See the entry |
| A search waits for a holder whose reads hang | Fixed before any release | [search-waited-for-hung-holders](bugs/search-waited-for-hung-holders.md) | See the entry |
| A wide query is refused for the memory that another holds | Fixed for queries that start together on one node | [refused-beside-another](bugs/refused-beside-another.md) | See the entry |
| No gap is listed while the disks are full | Fixed at the tip | [gaps-unlisted-on-full-disks](bugs/gaps-unlisted-on-full-disks.md) | `a_gap_at_the_tip_is_listed_while_no_block_can_be_stored` |
| The list of forks calls blocks orphaned that were not | Fixed, but for a new owner | [fork-lists-blocks-that-stand](bugs/fork-lists-blocks-that-stand.md) | `a_fork_within_a_segment_is_listed_with_only_its_orphans` |
| A large import is said to fail while its twin takes effect | Fixed before any release | [twin-imports-are-refused](bugs/twin-imports-are-refused.md) | `senders_of_the_same_rows_all_succeed_and_a_later_one_imports_them_again` |
| `/readyz` fails for a file that nobody can repair | Fixed by reading; not rerun on a cluster | [unready-for-a-stranded-file](bugs/unready-for-a-stranded-file.md) | `a_new_disk_waits_only_a_while_for_a_file_that_no_store_which_is_up_has` |
| Large reconciliations all refuse each other | Fixed | [reconciliations-refuse-each-other](bugs/reconciliations-refuse-each-other.md) | `of_requests_that_fill_the_budget_together_one_can_finish` |
| A fund that takes a busy wallet hundreds of times ends a node | Fixed | [shared-wallet-exhausts-ingest](bugs/shared-wallet-exhausts-ingest.md) | `a_fund_that_takes_a_busy_wallet_hundreds_of_times_is_answered` |
| An import removed wallets silently, and a fund could not be removed | Fixed | [import-removes-wallets-silently](bugs/import-removes-wallets-silently.md) | tools.test.js, `a_removed_fund_is_in_the_versions_before…` |
| During a gap, refusals only said to ask later | Fixed | [refusal-hides-the-gap](bugs/refusal-hides-the-gap.md) | tools.test.js |
| Five sequences of messages differed from PostgreSQL | Fixed | [portals-differ-from-postgres](bugs/portals-differ-from-postgres.md) | `sql_can_fetch_from_a_portal_and_close_it` |
| ADBC and DuckDB could not read | Fixed | [bi-tools](bi-tools.md) | `adbc_duckdb_and_supersets_charts_work` |
| `funds import --add` removed the earlier times at which a fund owned a wallet | Fixed | [add-drops-earlier-ownership](bugs/add-drops-earlier-ownership.md) | tools.test.js |
| A user's own table lost its first row, counted a total, or had dates and prices as text | Fixed | [own-tables-misread-usual-files](bugs/own-tables-misread-usual-files.md) | `what_could_be_read_in_two_ways_is_refused_with_its_line` |
| A gateway's error in front of the identity provider ended every session | Fixed | [gateway-error-ends-sessions](bugs/gateway-error-ends-sessions.md) | `an_outage_is_no_verdict_on_a_person`, sign-in.test.js |
| The rounding of transactions was in no total, and rows of zero widened it | Fixed | [rounding-of-transactions-hidden](bugs/rounding-of-transactions-hidden.md) | `a_verdict_with_no_break_warns…`, reconcile.test.js |
| A verdict could be silent on breaks and on doubtful matches | Fixed | [verdict-silent-on-breaks](bugs/verdict-silent-on-breaks.md) | `a_package_s_verdict_says…` |
| A break of an unlisted token was printed with no amounts | Fixed | [unlisted-token-has-no-amounts](bugs/unlisted-token-has-no-amounts.md) | `a_table_has_the_amounts…` |
| `5E-08` was refused | Fixed | [small-amounts-refused](bugs/small-amounts-refused.md) | `a_small_amount_may_have_an_exponent` |
| An idle cluster missed its take-over, and answered a revoked token | Fixed before any release | [idle-cluster-misses-a-take-over](bugs/idle-cluster-misses-a-take-over.md) | `a_member_that_rests_learns_of_a_take_over_when_it_next_listens_for_a_roll_call` |
| `restore` replaced a running cluster without `--take-over` | Fixed before any release | [roll-call-misses-a-running-cluster](bugs/roll-call-misses-a-running-cluster.md) | `a_roll_call_in_a_bucket_lasts_until_another_member_stands_in_for_the_leader` |
| `restore` often failed on a healthy bucket | Fixed before any release | [restore-fails-on-a-reset](bugs/restore-fails-on-a-reset.md) | `a_conditional_write_is_repeated_if_its_connection_is_reset` |

### Found at full size, and before the release

| Bug | Outcome | Entry | Test |
|---|---|---|---|
| Answers by time were certified after the chain's clock had gone back | Fixed | [clock-set-back](bugs/clock-set-back.md) | `once_the_clock_is_set_back…` |
| `status` showed an endpoint's key that came as a field's name | Fixed | [key-as-a-fields-name](bugs/key-as-a-fields-name.md) | `false_logs_stop_w…` |
| Errors that cancel, or are spread over many rows, passed a reconciliation | Fixed | [errors-that-cancel-pass](bugs/errors-that-cancel-pass.md) | `an_error_within_a_transaction…`, `neither_many_rows…` |
| `funds import --add` moved a wallet's start to block 0 | Fixed | [add-moves-a-wallets-start](bugs/add-moves-a-wallets-start.md) | `a_balance_that_joins_or_leaves…` |
| A user's table of text lost its first row, and `9 USD` sorted after `10 USD` | Refused now; in no release | [own-table-loses-its-first-row](bugs/own-table-loses-its-first-row.md) | `text_with_digits_is_in_doubt_of_its_order_until_its_type_is_stated` |
| W and changes stop if only the leader cannot reach the archive | Fixed before any release | [leader-keeps-its-place-without-the-archive](bugs/leader-keeps-its-place-without-the-archive.md) | `a_leader_that_alone_cannot_reach_the_archive_hands_over` |
| A user who loses one fund is told that the token is revoked | Fixed; SQL still gives 403 with that text | [narrowed-user-is-told-token-is-revoked](bugs/narrowed-user-is-told-token-is-revoked.md) | `a_question_whose_user_loses_a_fund_is_to_be_asked_again_and_the_token_is_not_refused` |
| A starved cluster founds its ledger again and again | Fixed before any release | [starved-start-founds-again](bugs/starved-start-founds-again.md) | `a_bare_quorum_keeps_its_generation_while_one_of_it_stalls` |
| Two mirrors relay to each other and get no state | Fixed | [mirrors-relay-to-each-other](bugs/mirrors-relay-to-each-other.md) | `a_mirror_leaves_a_relay_that_only_ever_begins_a_snapshot` |
| Retries bury a slow peer | Bounded; not retimed at size | [retries-bury-a-slow-peer](bugs/retries-bury-a-slow-peer.md) | `impatient_callers_begin_few_handshakes_and_leave_them_to_the_next` |
| Two voters that return one after the other name a loss that is not real | Fixed | [returning-witnesses-name-a-loss](bugs/returning-witnesses-name-a-loss.md) | `witnesses_that_return_one_by_one_name_no_loss_of_a_stream_that_was_archived_meanwhile` |
| Four tests fail on a starved machine | Fixed | [tests-on-a-starved-machine](bugs/tests-on-a-starved-machine.md) | Those tests |
| One slow batch costs each node ten seconds of its own marks | Fixed | [fewer-requests](fewer-requests.md) | `one_failed_batch_costs_a_writer_one_write` |
| A move in two standards counted twice | Fixed before any release | [a-move-in-two-standards](bugs/a-move-in-two-standards.md) | `holdings/tests/model/echoes.rs` |
| A second upgrade on an abandoned one's archive lost the changes between them | Fixed, unless only some voters went back | [abandoned-upgrade](bugs/abandoned-upgrade.md) | `the_archive_of_an_abandoned_upgrade_does_not_replace_a_later_ledger` |
| The manual's query for breaks took one item for another | Fixed | [manual-compares-by-token](bugs/manual-compares-by-token.md) | `the_manuals_queries_agree_with_statements_and_holdings` |
| A backfill larger than the disks never ended | Fixed | [backfill-larger-than-the-disks](backfill-larger-than-the-disks.md) | `backfill_waits_for_room_and_leaves_the_last_of_it_to_the_tip` |
| A scan of history that only a busy bucket had always failed | Changed, and [not run again at size](full-size.md) | [backfill-larger-than-the-disks](backfill-larger-than-the-disks.md) | `large_reads_take_turns_at_a_busy_bucket_for_as_long_as_that_takes` |
| Proposals for the contract dictionary flooded a large cluster | Changed, and [not run again at size](full-size.md) | [backfill-at-size](backfill-at-size.md) | Only of the turns |

## Admins' changes, tokens, backups and the tip

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| late-import-undoes-newer, failed-change-lands-late, paused-node-applies-old-import | Fixed | [late-import-undoes-newer](bugs/late-import-undoes-newer.md) | `an_attempt_of_a_command_that_arrives_after_a_later_change_undoes_nothing` |
| changes-at-once-skip-checks, removed-admin-comes-back | Fixed | [changes-at-once-skip-checks](bugs/changes-at-once-skip-checks.md) | `changes_at_once_have_the_effect_of_one_order`, `a_change_does_not_outlive_its_admin` |
| command-applies-its-change-twice, commands-at-once-fail | Fixed | [command-applies-its-change-twice](bugs/command-applies-its-change-twice.md) | `a_command_whose_reply_is_lost_is_repeated_but_not_over_a_correction`, `a_command_keeps_trying_while_other_changes_come_first` |
| paused-node-applies-unread-change, delayed-import-undoes-correction | Fixed: a change that could undo another names its revision | [paused-node-applies-unread-change](bugs/paused-node-applies-unread-change.md), [delayed-import-undoes-correction](bugs/delayed-import-undoes-correction.md) | `a_delayed_change_undoes_no_later_one_on_any_route_whether_or_not_it_names_a_revision` |
| repeat-fails-though-made | Fixed in the command line | [command-applies-its-change-twice](bugs/command-applies-its-change-twice.md) | `a_removal_or_a_rotation_whose_reply_is_lost_succeeds_if_it_was_made` |
| large-change-called-invalid | Fixed | [large-change-called-invalid](bugs/large-change-called-invalid.md) | `a_change_that_is_too_large_for_the_ledger_has_met_a_limit` |
| redirect-turns-change-into-listing | Fixed | [redirect-turns-change-into-listing](bugs/redirect-turns-change-into-listing.md) | `a_redirect_that_would_turn_a_change_into_a_listing_is_an_error` |
| lost-reply-locks-out-the-admin, gateway-error-locks-out-only-admin, cli-gives-up-on-proxy-502 | Fixed | [lost-reply-locks-out-the-admin](bugs/lost-reply-locks-out-the-admin.md) | `the_only_admin_keeps_a_token_when_the_reply_with_the_new_one_is_lost`, `a_gateways_error_leaves_a_change_in_doubt_and_the_next_url_is_tried` |
| cursor-outlives-revocation | Fixed | [cursor-outlives-revocation](bugs/cursor-outlives-revocation.md) | `a_cursor_gives_no_rows_while_its_token_cannot_be_confirmed` |
| revoked-admin-reads-later-log, removed-admin-gets-the-new-key | Fixed | [removed-admin-gets-the-new-key](bugs/removed-admin-gets-the-new-key.md) | `a_removed_admin_gets_no_more_of_a_reply_that_has_begun` |
| K48, new-token-refused-by-cut-off-node, cut-off-node-silences-alerts, K74 for revoked tokens | Fixed | [cut-off-node-trusts-its-old-view](bugs/cut-off-node-trusts-its-old-view.md) | `a_node_without_a_quorum_says_so_and_does_not_answer_from_the_past` |
| damaged-backup-restores-wrong | Fixed | [damaged-backup-restores-wrong](bugs/damaged-backup-restores-wrong.md) | `a_backup_with_one_flipped_bit_is_refused` |
| stale-founder-undoes-restore | Fixed | [stale-founder-undoes-restore](bugs/stale-founder-undoes-restore.md) | `a_restored_node_refuses_a_folder_that_was_written_to_found_another_cluster` |
| killed-restore-passes-for-whole | Fixed. After a kill in its last moments, the folder must be deleted before a second run | [killed-restore-passes-for-whole](bugs/killed-restore-passes-for-whole.md) | `a_restore_that_is_killed_in_the_query_log_leaves_no_node_and_can_be_run_again` |
| second-restore-revokes-recovery | Fixed | [second-restore-revokes-recovery](bugs/second-restore-revokes-recovery.md) | `a_second_restore_keeps_the_admin_of_the_first` |
| out-replaces-a-link | Fixed | [out-replaces-a-link](bugs/out-replaces-a-link.md) | `a_backup_goes_where_a_link_leads_and_replaces_only_a_plain_file` |
| restore-certifies-disputed-blocks, restore-never-ends-after-dispute, dispute-has-no-way-out | Fixed | [restore-certifies-disputed-blocks](bugs/restore-certifies-disputed-blocks.md) | `a_dispute_of_checkpoints_outlives_a_restore` |
| restore-merges-over-issued | Fixed | [restore-merges-over-issued](bugs/restore-merges-over-issued.md) | `no_merge_takes_the_border_that_a_restore_must_bring_w_to` |
| K50 | Fixed | [limits-of-a-restore](bugs/limits-of-a-restore.md) | `every_released_data_folder_opens_and_gives_the_same_answers` |
| narrowed-rights-keep-open-cursors | Fixed | [narrowed-rights-keep-open-cursors](bugs/narrowed-rights-keep-open-cursors.md) | `users_are_checked_limited_and_logged` |
| K60 | Fixed, with the archive | [lost-versions-numbers](bugs/lost-versions-numbers.md), [limits-of-a-restore](bugs/limits-of-a-restore.md) | `a_restored_cluster_refuses_the_numbers_of_lost_versions_and_answers_under_its_own`, `a_restore_from_the_record_keeps_every_version_and_skips_none_whatever_its_clock_says` |
| kept-ledger-shows-lower-w, restore-names-a-passed-block | Fixed | [kept-ledger-shows-lower-w](bugs/kept-ledger-shows-lower-w.md) | `a_kept_ledger_shows_no_w_though_it_never_had_a_backups`, `a_backup_alone_waits_for_the_chains_newest_checkpoint_unless_a_lower_w_is_allowed` |
| stale-endpoint-ends-restore | Fixed | [stale-endpoint-ends-restore](bugs/stale-endpoint-ends-restore.md) | `a_restore_with_no_record_waits_for_every_endpoint` |
| later-bytes-hide-the-wait | Fixed | [later-bytes-hide-the-wait](bugs/later-bytes-hide-the-wait.md) | `a_delayed_change_undoes_no_later_one_on_any_route_whether_or_not_it_names_a_revision` |
| live-copy-has-no-tally | Fixed | [live-copy-has-no-tally](bugs/live-copy-has-no-tally.md) | Its mechanism gave way to [the record](record.md), which has its own tests |
| new-node-stops-old-cluster | Fixed | [new-node-stops-old-cluster](bugs/new-node-stops-old-cluster.md) | None in the project, since it needs 0.3.0's program. Its script passes |
| cursor-joins-other-version-after-restore, unexplained-takes-cursor-of-movements, cursor-overrides-earlier-after | Fixed | [cursor-names-too-little](bugs/cursor-names-too-little.md) | `a_cursor_is_refused_by_another_list_and_where_its_version_has_other_content`, `later_pages_are_certified_and_no_parameter_is_ignored` |
| backward-time-hides-true-events, huge-time-breaks-provisional-sql, backward-time-at-the-frontier | Fixed | [backward-time-hides-true-events](bugs/backward-time-hides-true-events.md) | `a_header_whose_time_does_not_rise_or_is_no_date_extends_no_branch` |
| abi-drops-saved-blocks, crash-drops-saved-blocks | Fixed | [abi-drops-saved-blocks](bugs/abi-drops-saved-blocks.md) | `a_new_decoder_drops_no_saved_block`, `an_unsettled_segment_that_cannot_be_read_goes_only_when_it_is_replaced` |
| text-after-end-is-dropped | Fixed | [text-after-end-is-dropped](bugs/text-after-end-is-dropped.md) | `one_end_too_many_is_a_mistake_and_drops_no_condition` |
| unknown-parameters-ignored | Fixed | [unknown-parameters-ignored](bugs/unknown-parameters-ignored.md) | `every_call_refuses_a_parameter_that_it_does_not_know` |
| failed-rotation-step-is-skipped | Fixed | [failed-rotation-step-is-skipped](bugs/failed-rotation-step-is-skipped.md) | `a_step_of_rotation_that_fails_is_taken_again` |
| failed-sync-skips-rotation-step | Fixed | [failed-rotation-step-is-skipped](bugs/failed-rotation-step-is-skipped.md) | `a_step_of_rotation_that_the_operator_was_not_told_of_is_not_passed_over` |
| appended-config-key-becomes-a-voter | Fixed | [appended-config-key-becomes-a-voter](bugs/appended-config-key-becomes-a-voter.md) | `a_key_is_refused_in_a_table_where_it_means_nothing` |
| first-process-ignores-sigterm | Fixed | [first-process-ignores-sigterm](bugs/first-process-ignores-sigterm.md) | `a_node_takes_the_signals_that_ask_it_to_stop` |
| K76 | Fixed | [source-tests-fail-on-busy-cores](bugs/source-tests-fail-on-busy-cores.md) | The two tests, in twelve copies on one core |
| Three tests of placement and of the holdings model raced the machine | Fixed | [placement-and-patch-tests-race](bugs/placement-and-patch-tests-race.md) | The tests themselves |
| The test of released folders met another chain | Fixed | [stored-test-meets-another-chain](bugs/stored-test-meets-another-chain.md) | `every_released_data_folder_opens_and_gives_the_same_answers` |
| The simulation did not replay | Fixed | [simulation-does-not-replay](bugs/simulation-does-not-replay.md) | `one_seed_gives_the_same_trace_twice` |
| restore-gap-ends-too-early | Fixed | [restore-hides-its-gap-in-the-log](bugs/restore-hides-its-gap-in-the-log.md) | Its mechanism gave way to [the log in the archive](query-log-in-the-archive.md), which has its own tests |
| restore-revives-the-secret-of-0-2 | Fixed. No fix is possible for a backup that 0.3.0 wrote, which does not say where its secret is from | [restore-revives-a-shared-secret](bugs/restore-revives-a-shared-secret.md) | `a_restore_replaces_a_signing_key_only_if_every_node_had_its_secret` |
| An analyst's lost rotation succeeds | Fixed | [analysts-lost-rotation-succeeds](bugs/analysts-lost-rotation-succeeds.md) | `an_admins_rotation_does_not_pass_for_that_of_an_analyst_whose_reply_is_lost` |
| The status gives no reason during a restore | Fixed | [status-gives-no-reason-for-a-restore](bugs/status-gives-no-reason-for-a-restore.md) | `a_backup_alone_waits_for_the_chains_newest_checkpoint_unless_a_lower_w_is_allowed` |

## Members, disks and W

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| ready-before-new-disk-rejoins | Fixed | [ready-before-new-disk-rejoins](bugs/ready-before-new-disk-rejoins.md) | `every_disk_is_replaced_as_soon_as_the_last_node_is_ready_and_nothing_is_lost` |
| ready-before-copies-are-back | Fixed | [ready-before-new-disk-rejoins](bugs/ready-before-new-disk-rejoins.md) | `a_new_disk_is_refilled_only_once_its_files_have_three_copies_even_across_a_restart` |
| last-member-can-be-removed | Fixed | [last-member-can-be-removed](bugs/last-member-can-be-removed.md) | `three_members_stay_and_two_even_by_force` |
| conflict-listing-hides-differences | Fixed | [conflict-listing-hides-differences](bugs/conflict-listing-hides-differences.md) | Its mechanism gave way to [the record](record.md), which has its own tests |
| older-disks-ignore-newer-voter | Fixed | [older-disks-ignore-newer-voter](bugs/older-disks-ignore-newer-voter.md) | Its mechanism gave way to [the record](record.md), which has its own tests |
| older-ledger-deletes-kept-log | Fixed | [older-ledger-deletes-kept-log](bugs/older-ledger-deletes-kept-log.md) | Its mechanism gave way to [the record](record.md), which has its own tests |
| resolved-conflict-hides-lost-log | Fixed | [kept-ledger-hides-lost-log](bugs/kept-ledger-hides-lost-log.md) | Its mechanism gave way to [the log in the archive](query-log-in-the-archive.md), which has its own tests |
| kept-ledger-loses-log-that-it-listed | Fixed | [kept-ledger-loses-merged-log](bugs/kept-ledger-loses-merged-log.md) | Its mechanism gave way to [the log in the archive](query-log-in-the-archive.md), which has its own tests |
| kept-ledger-reuses-file-names | Fixed | [kept-ledger-reuses-file-names](bugs/kept-ledger-reuses-file-names.md) | `a_lost_ledgers_file_is_in_no_writes_way_and_stays_until_it_has_been_seen` |
| trust-disk-races-its-member | Fixed. Of two such commands at once on one folder, one may fail | [trust-disk-races-its-member](bugs/trust-disk-races-its-member.md) | Its mechanism gave way to [the record](record.md), which has its own tests |
| w-passes-lost-blocks | Fixed | [w-passes-lost-blocks](bugs/w-passes-lost-blocks.md) | `w_stops_below_blocks_that_cannot_be_read_and_goes_on_when_they_can` |
| two-removals-lose-the-log | Fixed | [two-removals-lose-the-log](bugs/two-removals-lose-the-log.md) | `two_removals_in_a_row_lose_no_entry_of_the_query_log` |
| one-of-two-disks-loses-ledger | Fixed | [one-of-two-disks-loses-ledger](bugs/one-of-two-disks-loses-ledger.md) | `either_of_two_voters_may_come_back_with_an_empty_or_older_disk` |
| restored-cluster-is-ready-and-refuses-all | Fixed | [restored-cluster-is-ready-and-refuses-all](bugs/restored-cluster-is-ready-and-refuses-all.md) | Its mechanism gave way to [the log in the archive](query-log-in-the-archive.md), which has its own tests |
| moved-member-is-refused-by-clients | Fixed | [moved-member-is-refused-by-clients](bugs/moved-member-is-refused-by-clients.md) | `a_member_starts_under_another_host_only_with_keys_that_clients_accept_there` |
| K1 | Fixed by [the record](record.md) | [older-copies-go-on-alone](bugs/older-copies-go-on-alone.md) | Its mechanism gave way to [the record](record.md), which has its own tests |
| K2 | Fixed by [the record](record.md), unless the archive goes back too | [older-copies-go-on-alone](bugs/older-copies-go-on-alone.md) | Its mechanism gave way to [the record](record.md), which has its own tests |
| K3 | Fixed by [the record](record.md) | [older-disks-ignore-newer-voter](bugs/older-disks-ignore-newer-voter.md) | Its mechanism gave way to [the record](record.md), which has its own tests |
| K9 | Fixed | [last-member-can-be-removed](bugs/last-member-can-be-removed.md) | `a_node_that_may_have_the_last_bytes_of_the_query_log_stays_and_others_may_go` |
| K10 | Fixed | [late-regain-lists-a-deleted-copy](bugs/late-regain-lists-a-deleted-copy.md) | `a_spare_stays_while_a_late_request_may_list_it` |
| K11 | Fixed: the events are kept. The blocks still leave provisional answers until they settle | [handover-drops-saved-blocks](bugs/handover-drops-saved-blocks.md) | `blocks_saved_beside_a_hole_need_no_endpoint_after_the_tip_has_fallen_behind` |
| K12 | Fixed for a surviving member. No fix is possible for what was only on the lost disks | [every-copy-is-lost](bugs/every-copy-is-lost.md) | Its mechanism gave way to [the record](record.md), which has its own tests |
| dead-copies-count-as-refilled | Fixed | [dead-copies-count-as-refilled](bugs/dead-copies-count-as-refilled.md) | `the_copies_of_a_store_that_is_down_do_not_make_up_for_those_of_a_new_disk` |
| upgrade-answers-from-old-index | Fixed | [upgrade-answers-from-old-index](bugs/upgrade-answers-from-old-index.md) | Its mechanism gave way to [the record](record.md), which has its own tests |
| known-loss-is-answered-first | Fixed | [known-loss-is-answered-first](bugs/known-loss-is-answered-first.md) | Its mechanism gave way to [the record](record.md), which has its own tests |
| moved-member-is-ready-too-soon | Fixed | [moved-member-is-ready-too-soon](bugs/moved-member-is-ready-too-soon.md) | `members_may_move_in_turn_each_as_soon_as_the_last_has_joined` |
| copies-pass-for-originals | Fixed | [copies-pass-for-originals](bugs/copies-pass-for-originals.md) | Its mechanism gave way to [the record](record.md), which has its own tests |
| chmod-makes-start-wait-for-dead-member | Fixed, but for file systems with no times of birth | [chmod-makes-start-wait-for-dead-member](bugs/chmod-makes-start-wait-for-dead-member.md) | Its mechanism gave way to [the record](record.md), which has its own tests |
| host-with-final-dot-does-not-start | Fixed; keys of 0.3.0 need one `reissue` | [host-with-final-dot-does-not-start](bugs/host-with-final-dot-does-not-start.md) | `a_certificate_is_for_its_host_with_or_without_a_final_dot` |
| second-keep-does-not-resolve | Fixed | [second-keep-does-not-resolve](bugs/second-keep-does-not-resolve.md) | Its mechanism gave way to [the record](record.md), which has its own tests |
| fresh-copy-in-place-passes, and the lone log of copies-pass-for-originals | Fixed | [fresh-copy-in-place-passes](bugs/fresh-copy-in-place-passes.md) | Its mechanism gave way to [the record](record.md), which has its own tests |
| trust-disk-as-root-does-nothing | Fixed | [trust-disk-as-root-does-nothing](bugs/trust-disk-as-root-does-nothing.md) | `what_root_writes_in_a_members_folder_belongs_to_the_member` (shows it only as root) |
| anchor-sync-failure-is-ignored | Fixed | [anchor-sync-failure-is-ignored](bugs/anchor-sync-failure-is-ignored.md) | Its mechanism gave way to [the record](record.md), which has its own tests |
| conflict-told-before-noted | Fixed | [conflict-told-before-noted](bugs/conflict-told-before-noted.md) | Its mechanism gave way to [the record](record.md), which has its own tests |
| discarded-ledger-names-loss | Fixed | [discarded-ledger-names-loss](bugs/discarded-ledger-names-loss.md) | Its mechanism gave way to [the record](record.md), which has its own tests |

## The query log

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| wrong-host-keeps-both-log-copies | Fixed | [wrong-host-keeps-both-log-copies](bugs/wrong-host-keeps-both-log-copies.md) | `a_node_that_reaches_itself_at_another_address_is_no_second_copy` |
| K4, K5 | Fixed (two lost disks: if a third node answered) | [query-log-answers-before-its-sync](bugs/query-log-answers-before-its-sync.md) | `every_answered_question_stays_in_the_query_log` |
| K6 | Fixed, or named as a loss, unless every holder returns to an image that is newer than the last mark | [recent-image-hides-lost-entries](bugs/recent-image-hides-lost-entries.md) | Its mechanism gave way to [the log in the archive](query-log-in-the-archive.md), which has its own tests |
| K7 | Fixed | [spool-lines-have-no-checksum](bugs/spool-lines-have-no-checksum.md) | Its mechanism gave way to [the log in the archive](query-log-in-the-archive.md), which has its own tests |
| K8 | Fixed (`check`); no fix is possible for the lost piece | [check-is-clean-with-a-lost-log](bugs/check-is-clean-with-a-lost-log.md) | Its mechanism gave way to [the log in the archive](query-log-in-the-archive.md), which has its own tests |
| restored-log-lost-unreported | Fixed | [restored-log-lost-unreported](bugs/restored-log-lost-unreported.md) | Its mechanism gave way to [the log in the archive](query-log-in-the-archive.md), which has its own tests |
| restore-hides-its-gap-in-the-log | Fixed | [restore-hides-its-gap-in-the-log](bugs/restore-hides-its-gap-in-the-log.md) | Its mechanism gave way to [the log in the archive](query-log-in-the-archive.md), which has its own tests |
| K74 (query-log losses) | Fixed | [query-log-answers-before-its-sync](bugs/query-log-answers-before-its-sync.md) | `test_a_named_loss_is_no_excuse`; short and long every-field.toml pass |
| no-backup-while-disks-are-full | Fixed | [no-backup-while-disks-are-full](bugs/no-backup-while-disks-are-full.md) | Its mechanism gave way to [the log in the archive](query-log-in-the-archive.md), which has its own tests |
| log-rewrites-batched-statements | Fixed | [log-rewrites-batched-statements](bugs/log-rewrites-batched-statements.md) | `statements_that_come_together_are_logged_as_they_were_sent` |
| abandoned-answers-logged-as-certified | Fixed | [abandoned-answers-logged-as-certified](bugs/abandoned-answers-logged-as-certified.md) | `a_large_answer_counts_as_given_only_once_it_is_sent` |
| refused-requests-not-logged | Fixed | [refused-requests-not-logged](bugs/refused-requests-not-logged.md) | `a_refusal_by_any_check_leaves_one_entry_with_its_reason` |
| K62 | Fixed | [refused-requests-not-logged](bugs/refused-requests-not-logged.md) | `no_analyst_can_take_a_node_with_few_descriptors_from_the_others`, `a_question_whose_node_is_killed_has_an_entry` |
| lack-of-files-is-a-lost-log | Fixed | [query-log-names-a-false-loss](bugs/query-log-names-a-false-loss.md) | Its mechanism gave way to [the log in the archive](query-log-in-the-archive.md), which has its own tests |
| K63 | Fixed | [query-log-names-a-false-loss](bugs/query-log-names-a-false-loss.md) | Its mechanism gave way to [the log in the archive](query-log-in-the-archive.md), which has its own tests |
| K32 | Fixed (new entries; needs two other clocks) | [clock-ahead-clouds-the-log](bugs/clock-ahead-clouds-the-log.md) | `a_node_whose_clock_is_wrong_or_is_set_logs_by_the_others` |
| quiet-cluster-names-false-loss | Fixed | [quiet-cluster-names-a-false-loss](bugs/quiet-cluster-names-a-false-loss.md) | Its mechanism gave way to [the log in the archive](query-log-in-the-archive.md), which has its own tests |
| a real loss unnamed after a silent node answers again in a quiet cluster | Fixed | [quiet-cluster-names-a-false-loss](bugs/quiet-cluster-names-a-false-loss.md) | Its mechanism gave way to [the log in the archive](query-log-in-the-archive.md), which has its own tests |
| A returning node beside a recent image; ready-before-restart-is-collected | Fixed | [quiet-cluster-names-a-false-loss](bugs/quiet-cluster-names-a-false-loss.md) | Its mechanism gave way to [the log in the archive](query-log-in-the-archive.md), which has its own tests |
| An entry written during the round that misses a node; a silent node beside full stores | Fixed | [missed-spool-hides-a-loss](bugs/missed-spool-hides-a-loss.md) | Its mechanism gave way to [the log in the archive](query-log-in-the-archive.md), which has its own tests |
| left-change-logged-as-made, also when the node stops | Fixed | [left-change-logged-as-made](bugs/left-change-logged-as-made.md) | `a_change_whose_client_leaves_is_not_logged_as_made`, `a_change_whose_node_stops_is_not_logged_as_made` |
| full-stores-name-a-false-loss | Fixed | [full-stores-name-a-false-loss](bugs/full-stores-name-a-false-loss.md) | Its mechanism gave way to [the log in the archive](query-log-in-the-archive.md), which has its own tests |
| returning-node-never-collected, added-node-never-takes-entries | Fixed | [lone-entry-keeps-nodes-out](bugs/lone-entry-keeps-nodes-out.md) | Its mechanism gave way to [the log in the archive](query-log-in-the-archive.md), which has its own tests |
| lost-spool-folder-never-remade | Fixed | [lost-spool-folder-is-not-remade](bugs/lost-spool-folder-is-not-remade.md) | `a_spool_whose_folder_is_removed_takes_entries_again_without_a_restart` |
| ready-while-no-spool-has-room | Fixed. `backup` works down to a sixteenth of the reserve | [ready-while-no-spool-has-room](bugs/ready-while-no-spool-has-room.md) | Its mechanism gave way to [the log in the archive](query-log-in-the-archive.md), which has its own tests |
| long-shortage-keeps-nodes-out | Fixed (`log` and `backup` still get 503 then) | [long-shortage-keeps-nodes-out](bugs/long-shortage-keeps-nodes-out.md) | Its mechanism gave way to [the log in the archive](query-log-in-the-archive.md), which has its own tests |
| unreadable-sector spool | Fixed | [unreadable-spool-is-never-collected](bugs/unreadable-spool-is-never-collected.md) | Its mechanism gave way to [the log in the archive](query-log-in-the-archive.md), which has its own tests |
| remounted-spool-swallows-entries | Fixed | [remounted-spool-swallows-entries](bugs/remounted-spool-swallows-entries.md) | Its mechanism gave way to [the log in the archive](query-log-in-the-archive.md), which has its own tests |
| A question that gets 503 has no entry | Fixed where an entry can be written. No fix is possible for the rest, which the manual lists | [unavailable-question-has-no-entry](bugs/unavailable-question-has-no-entry.md) | `a_question_that_fails_for_a_lost_file_waits_for_its_entry` |

## SQL

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| subquery-confuses-columns-of-one-name | Fixed | [subquery-confuses-columns-of-one-name](bugs/subquery-confuses-columns-of-one-name.md) | `columns_of_one_name_in_a_correlated_subquery_stay_apart` |
| in-as-result-reads-inner-row | Fixed | [in-as-result-reads-inner-row](bugs/in-as-result-reads-inner-row.md) | `in_among_the_results_tests_the_outer_row` |
| lateral-condition-names-inner-table | Fixed | [lateral-condition-names-inner-table](bugs/lateral-condition-names-inner-table.md) | `a_lateral_join_compares_the_outer_table_with_an_inner_one_of_its_name` |
| negated-in-loses-rows-with-null | Fixed | [negated-in-loses-rows-with-null](bugs/negated-in-loses-rows-with-null.md) | `a_negated_in_keeps_the_rows_whose_subquery_is_empty` |
| star-takes-null-side-of-left-join | Fixed | [star-takes-null-side-of-left-join](bugs/star-takes-null-side-of-left-join.md) | `a_star_lists_each_shared_column_once_and_first` |
| star-drops-column-of-inner-using | Fixed | [star-drops-column-of-inner-using](bugs/star-drops-column-of-inner-using.md) | `a_star_lists_each_shared_column_once_and_first` |
| using-hides-result-of-table-star | Fixed | [using-hides-result-of-table-star](bugs/using-hides-result-of-table-star.md) | `a_key_means_the_result_of_a_tables_star` |
| natural-join-swaps-columns | Fixed | [natural-join-swaps-columns](bugs/natural-join-swaps-columns.md) | `a_star_lists_each_shared_column_once_and_first` |
| clauses-bind-otherwise | Fixed | [clauses-bind-otherwise](bugs/clauses-bind-otherwise.md) | `clauses_after_brackets_and_later_ctes_are_read_as_in_postgres` |
| group-by-cast-misreads-filter | Fixed | [group-by-cast-misreads-filter](bugs/group-by-cast-misreads-filter.md) | `a_filter_above_a_grouping_tells_a_column_from_its_cast` |
| window-by-cast-filtered-early | Fixed | [window-by-cast-filtered-early](bugs/window-by-cast-filtered-early.md) | `a_filter_on_a_column_stays_above_a_window_over_its_cast` |
| order-by-takes-cast-of-key | Fixed | [order-by-takes-cast-of-key](bugs/order-by-takes-cast-of-key.md) | `a_sort_key_is_not_taken_for_a_key_of_the_grouping_that_looks_like_it` |
| second-unnest-repeats-first | Fixed | [second-unnest-repeats-first](bugs/second-unnest-repeats-first.md) | `each_unnest_gives_its_own_items` |
| repeated-key-shifts-results | Fixed | [repeated-key-shifts-results](bugs/repeated-key-shifts-results.md) | `a_key_may_be_given_twice` |
| grouping-keys-counted-otherwise | Fixed | [grouping-keys-counted-otherwise](bugs/grouping-keys-counted-otherwise.md) | `keys_of_grouping_sets_that_postgres_would_count_otherwise_are_refused` |
| named-window-leaks-into-subquery | Fixed | [named-window-leaks-into-subquery](bugs/named-window-leaks-into-subquery.md) | `a_named_window_belongs_to_its_own_select` |
| unnamed-results-bind-otherwise | Fixed | [unnamed-results-bind-otherwise](bugs/unnamed-results-bind-otherwise.md) | `a_result_with_no_alias_goes_by_the_name_that_postgres_gives_it` |
| correlated-subquery-loses-columns | Fixed | [correlated-subquery-loses-columns](bugs/correlated-subquery-loses-columns.md) | `a_correlated_subquery_may_read_groups_and_subqueries` |
| chained-subqueries-plan-for-ever | Fixed | [chained-subqueries-plan-for-ever](bugs/chained-subqueries-plan-for-ever.md) | `a_chain_of_subqueries_is_planned_in_the_time_that_a_query_has` |
| K23 | Open in part: each independent pass found more, the last of them on 750,000 events | [group-by-cast-misreads-filter](bugs/group-by-cast-misreads-filter.md) | the five tests of generated.rs |
| join-with-limited-balances-loses-rows | Fixed | [join-with-limited-balances-loses-rows](bugs/join-with-limited-balances-loses-rows.md) | `the_rows_that_a_limit_takes_meet_all_their_matches` |
| limit-over-balances-picks-any-rows | Fixed | [limit-over-balances-picks-any-rows](bugs/limit-over-balances-picks-any-rows.md) | `pages_add_up_to_the_whole_answer`, `movements_go_by_their_position` |
| offset-after-union-repeats-rows | Fixed | [offset-after-union-repeats-rows](bugs/offset-after-union-repeats-rows.md) | `a_union_gives_each_branch_in_its_own_order` |
| time-of-day-taken-as-sorted | Fixed | [time-of-day-taken-as-sorted](bugs/time-of-day-taken-as-sorted.md) | `the_time_of_day_does_not_rise_with_the_time` |
| distinct-on-misorders-intervals | Fixed | [distinct-on-misorders-intervals](bugs/distinct-on-misorders-intervals.md) | `intervals_are_ordered_by_their_length_under_distinct_on` |
| float-total-rounded-twice | Fixed | [float-total-rounded-twice](bugs/float-total-rounded-twice.md) | `a_total_of_floats_is_rounded_once_beside_a_distinct_count` |
| offset-zero-drops-order | Fixed | [offset-zero-drops-order](bugs/offset-zero-drops-order.md) | `an_offset_of_zero_keeps_the_order` |
| list-loses-its-order | Fixed | [list-loses-its-order](bugs/list-loses-its-order.md) | `a_list_keeps_its_order_beside_other_rows`, `rows_keep_the_order_that_they_were_given` |
| A rank beside an integer | Fixed | [rank-beside-integer-becomes-numeric](bugs/rank-beside-integer-becomes-numeric.md) | `a_rank_beside_an_integer_is_a_bigint` |
| optional-limit-passes-watermark | Fixed | [optional-limit-passes-watermark](bugs/optional-limit-passes-watermark.md) | `no_spelling_of_a_limit_past_the_watermark_is_answered` |
| K13: limits that constants make from data | Fixed | [limits-made-from-data-pass-watermark](bugs/limits-made-from-data-pass-watermark.md) | the same |
| K13: groups, cyclic parts, neighbours, plain data | No promise is broken, by an independent review: such a query names nothing past W, and its rows are right at its bound | [limits-made-from-data-pass-watermark](bugs/limits-made-from-data-pass-watermark.md) | `the_usual_queries_are_answered_with_no_limit` |
| sql-takes-fund-for-wallet | Fixed | [sql-takes-fund-for-wallet](bugs/sql-takes-fund-for-wallet.md) | `a_name_that_is_both_a_fund_and_a_wallet_is_refused` |
| sql-refuses-period-from-before-genesis | Fixed | [sql-refuses-period-from-before-genesis](bugs/sql-refuses-period-from-before-genesis.md) | `a_period_that_starts_before_the_chain_has_all_history` |
| many-joins-fail-when-wide | Fixed | [many-joins-fail-when-wide](bugs/many-joins-fail-when-wide.md) | `a_fragment_may_have_any_number_of_steps` |
| sql-corners, and the cases with no script | Fixed | [sql-corners](bugs/sql-corners.md) | tests/sql/corners.rs |
| `right(x, -2147483648)` | No promise is broken, by an independent review: it follows PostgreSQL's manual, which PostgreSQL 15 does not | [sql-corners](bugs/sql-corners.md) | None |
| K24 | Fixed | [recursive-step-widens-integers](bugs/recursive-step-widens-integers.md) | `a_recursive_step_gives_no_wider_numbers_than_its_first_rows_have` |
| K31 | Fixed | [clock-answer-called-provisional](bugs/clock-answer-called-provisional.md) | `the_demo_certifies_its_chain_and_resumes` |
| reused-parameter-typed-twice | Fixed | [reused-parameter-typed-twice](bugs/reused-parameter-typed-twice.md) | `a_parameter_has_the_type_of_its_first_use`, `random_statements_that_reuse_parameters_get_the_types_and_answers_that_postgres_gives` (81 differences on 0.3.0) |
| later-cast-types-parameter | Fixed | [later-cast-types-parameter](bugs/later-cast-types-parameter.md) | `a_parameter_has_the_type_of_its_first_use` |
| K27, `ORDER BY $1` | Fixed (by the binder) |  | `a_parameter_has_the_type_of_its_first_use` |
| K27, `real` | Fixed (one value in text and binary); that it arrives as `double precision` is now documented | [catalogue-and-floats-differ-from-postgres](bugs/catalogue-and-floats-differ-from-postgres.md) | `a_parameter_has_the_type_of_its_first_use` |
| K27, NUL | No fix is possible (PostgreSQL's text cannot hold one; documented) | [catalogue-and-floats-differ-from-postgres](bugs/catalogue-and-floats-differ-from-postgres.md) | `answers_are_exact_and_equal_those_over_http` |
| K26 | Fixed: `regclass`, `quote_ident`, `ORDER BY count(*)`, floats. The six spellings were not listed anywhere, so not all could be tried; `numeric` still has no trailing zeros (No promise is broken) | [catalogue-and-floats-differ-from-postgres](bugs/catalogue-and-floats-differ-from-postgres.md) | `the_catalogue_and_the_limits_hold_before_any_block_is_certified` |
| zones-depend-on-the-host | Fixed | [zones-depend-on-the-host](bugs/zones-depend-on-the-host.md) | `the_hosts_tz_database_changes_no_answer` |
| spill-file-rots | Fixed | [spill-file-rots](bugs/spill-file-rots.md) | `damage_to_spilled_rows_gives_no_wrong_answer`, `a_file_that_the_disk_damages_is_not_sent` |
| balance-date-ignores-zone | Fixed | [balance-date-ignores-zone](bugs/balance-date-ignores-zone.md) | `a_moment_that_is_worked_out_follows_the_zone` |
| array-cast-ignores-places | Fixed | [array-cast-ignores-places](bugs/array-cast-ignores-places.md) | `a_cast_of_an_array_to_a_size_fits_each_item` |
| null-lower-limit-is-dropped | Fixed | [null-lower-limit-is-dropped](bugs/null-lower-limit-is-dropped.md) | `a_limit_that_is_null_passes_no_row_beside_another_limit` |
| subqueries-share-count-of-legs | Fixed | [subqueries-share-count-of-legs](bugs/subqueries-share-count-of-legs.md) | `subqueries_that_differ_only_in_their_number_of_branches_are_each_run` |
| trim-ignores-its-side | Fixed | [trim-ignores-its-side](bugs/trim-ignores-its-side.md) | `trim_keeps_to_its_side_however_it_is_written` |
| filter on date arithmetic | Fixed | [filter-on-date-arithmetic-fails](bugs/filter-on-date-arithmetic-fails.md) | `rows_are_filtered_by_arithmetic_on_dates` |
| parameter-takes-name-of-its-type | Fixed | [parameter-takes-name-of-its-type](bugs/parameter-takes-name-of-its-type.md) | `the_type_of_a_parameter_names_no_result_and_refuses_no_statement` |
| described-statements-now-refused | Fixed | [described-statements-refused](bugs/described-statements-refused.md) | the same |
| constant-key-nulls-equal-constants | Fixed | [constant-key-nulls-equal-constants](bugs/constant-key-nulls-equal-constants.md) | `a_constant_key_of_grouping_sets_leaves_equal_constants_alone` |
| results-spelt-twice-become-one-key | Fixed (two keys that are planned as one are refused) | [results-spelt-twice-become-one-key](bugs/results-spelt-twice-become-one-key.md) | `a_key_of_grouping_sets_is_known_in_each_spelling` |
| default-past-watermark-is-certified | Fixed | [default-past-watermark-is-certified](bugs/default-past-watermark-is-certified.md) | `no_spelling_of_a_limit_past_the_watermark_is_answered` |
| A default that first meets other data; default-of-zero-is-refused; int-max-default-is-refused | Fixed, but for a default on a scale of the query's own | [default-past-watermark-is-certified](bugs/default-past-watermark-is-certified.md) | `no_spelling_of_a_limit_past_the_watermark_is_answered`, `the_usual_queries_are_answered_with_no_limit` |
| period-end-in-arithmetic-passes-watermark, listed-period-ends-pass-watermark | Fixed | [period-end-in-arithmetic-passes-watermark](bugs/period-end-in-arithmetic-passes-watermark.md) | `no_spelling_of_a_limit_past_the_watermark_is_answered` |
| listed-end-passes-watermark | Fixed | [period-end-in-arithmetic-passes-watermark](bugs/period-end-in-arithmetic-passes-watermark.md) | `a_clamp_at_an_end_past_the_watermark_is_refused_however_it_is_computed` |
| Closed periods are refused | Fixed | [closed-periods-are-refused](bugs/closed-periods-are-refused.md) | `an_end_past_the_watermark_is_refused_wherever_it_is_listed` |
| A last interval, two opposite forms or a listed sum ends past W | Fixed | [last-interval-passes-watermark](bugs/last-interval-passes-watermark.md) | `lengths_totals_rates_and_last_intervals_that_end_past_the_watermark_are_refused` |
| An end that is multiplied by data or counted by row numbers passes W | Fixed by [the watermark rule](watermark-rule.md) | [last-interval-passes-watermark](bugs/last-interval-passes-watermark.md) | `an_end_that_is_multiplied_by_data_or_counted_out_by_row_numbers_is_refused`, `an_end_is_refused_where_only_the_rows_show_that_it_is_one` |
| clamped-default-is-refused, coalesce-of-lead-is-refused | Refused by [the watermark rule](watermark-rule.md), with the condition to add | [clamped-periods-are-refused](bugs/clamped-periods-are-refused.md) | `a_clamp_past_the_watermark_is_refused_beside_any_default`, `a_default_beyond_a_listed_clamp_is_refused_if_the_clamp_may_be_null`, `a_default_beyond_a_clamp_that_a_filtered_subquery_gives_can_be_answered` |
| last-interval-still-passes | Fixed by [the watermark rule](watermark-rule.md) | [last-interval-passes-watermark](bugs/last-interval-passes-watermark.md) | `a_last_interval_is_refused_however_its_length_is_written` |
| in-subquery-gets-planner-errors | Fixed | [in-subquery-gets-planner-errors](bugs/in-subquery-gets-planner-errors.md) | `the_items_of_in_need_no_table_whatever_step_gives_them` |
| computed-constant-key-keeps-value-in-totals | Fixed | [computed-constant-key-keeps-value-in-totals](bugs/computed-constant-key-keeps-value-in-totals.md) | `a_constant_key_of_grouping_sets_is_null_in_totals_wherever_postgres_takes_it_for_the_key` |
| zone-spelt-twice-becomes-one-key, respelt-keys-merge-in-grouping-sets, keys-of-grouping-sets-still-differ | Fixed, by a refusal | [zone-spelt-twice-becomes-one-key](bugs/zone-spelt-twice-becomes-one-key.md) | `a_key_of_grouping_sets_is_known_in_each_spelling` |
| spilled-range-join-repeats-rows, spilled-range-join-loses-unmatched-rows | Fixed, by a refusal if neither side fits in memory | [spilled-range-join-repeats-rows](bugs/spilled-range-join-repeats-rows.md) | `a_range_join_keeps_the_side_that_fits_whichever_was_guessed_to` |
| A range join of a large table to a small one got `limit` | Fixed | [spilled-range-join-repeats-rows](bugs/spilled-range-join-repeats-rows.md) | `a_range_join_keeps_the_side_that_fits_whichever_was_guessed_to` |
| correlated-not-in-loses-rows | Fixed | [correlated-not-in-loses-rows](bugs/correlated-not-in-loses-rows.md) | `a_null_in_the_correlated_columns_of_not_in_is_no_null_among_its_items` |
| nullif-moves-a-skipped-time | Fixed | [nullif-moves-a-skipped-time](bugs/nullif-moves-a-skipped-time.md) | `nullif_keeps_a_time_that_the_clocks_skip` |
| binary-numeric-loses-its-places | Fixed | [binary-numeric-loses-its-places](bugs/binary-numeric-loses-its-places.md) | `keeps_the_places_that_were_sent` |
| null-lists-and-numeric-counts-get-internal-errors | Fixed | [null-lists-and-numeric-counts-get-internal-errors](bugs/null-lists-and-numeric-counts-get-internal-errors.md) | `a_comparison_with_no_list_is_unknown` |
| date-is-written-at-a-skipped-midnight, far-date-with-hours-fails | Fixed | [date-is-written-at-a-skipped-midnight](bugs/date-is-written-at-a-skipped-midnight.md) | `a_date_is_written_with_the_hour_at_which_its_day_starts`, `a_far_date_is_written_with_its_hour` |
| Two corners of dates | Fixed | [year-zero-west-of-utc](bugs/year-zero-west-of-utc.md), [date-is-written-at-a-skipped-midnight](bugs/date-is-written-at-a-skipped-midnight.md) | `the_years_1_to_9999_are_those_of_the_zone`, `a_day_that_the_zone_skipped_is_written_as_the_next` |
| wide-union-loses-a-name | Fixed | [wide-union-loses-a-name](bugs/wide-union-loses-a-name.md) | `a_union_keeps_the_names_of_a_first_branch_that_has_distinct_on` |
| old-transaction-cuts-period-short, transaction-certifies-disputed-blocks | Fixed | [old-transaction-cuts-period-short](bugs/old-transaction-cuts-period-short.md) | `a_transaction_never_certifies_more_than_its_bound_holds` |
| signature-of-w-comes-later | Fixed | [signature-of-w-comes-later](bugs/signature-of-w-comes-later.md) | `a_certified_checkpoint_has_its_signature_from_the_first_or_is_not_answered` |
| Two forms of a position meet past W | Fixed by [the watermark rule](watermark-rule.md) | [last-interval-passes-watermark](bugs/last-interval-passes-watermark.md) | `a_comparison_of_two_forms_of_a_position_ends_where_they_meet`, `a_difference_of_opposite_forms_of_a_position_is_refused` |
| limit-over-lateral-picks-any-rows | Fixed | [limit-over-lateral-picks-any-rows](bugs/limit-over-lateral-picks-any-rows.md) | `a_limit_over_a_lateral_join_breaks_ties` |
| difference-loses-its-days, date-bin-difference-cannot-be-ordered | Fixed | [difference-loses-its-days](bugs/difference-loses-its-days.md) | `a_difference_of_times_keeps_its_days_whatever_it_meets` |
| array-length-taken-as-bigint | Fixed | [array-length-taken-as-bigint](bugs/array-length-taken-as-bigint.md) | `array_length_is_an_integer_and_nullif_as_wide_as_its_first_argument` |
| correlated-limit-parameter-refused | Fixed | [correlated-limit-parameter-is-refused](bugs/correlated-limit-parameter-is-refused.md) | `a_correlated_value_is_limited_to_one_row_in_any_spelling` |
| exists-correlated-at-two-levels-refused | Fixed | [outer-row-at-two-levels-is-refused](bugs/outer-row-at-two-levels-is-refused.md) | `a_subquery_may_name_the_outer_row_at_two_levels` |
| two-laterals-refused | Fixed. A lateral join that names a table before a comma is still refused, as the manual says | [second-lateral-is-refused](bugs/second-lateral-is-refused.md) | `lateral_joins_may_follow_and_hold_each_other` |
| refused-sql-has-another-sqlstate | Fixed | [refused-sql-has-another-sqlstate](bugs/refused-sql-has-another-sqlstate.md) | `a_refused_combination_is_unsupported_and_no_fault_of_the_data` |
| `postgres_fdw` measures a hex column in two ways | Fixed | [postgres-fdw-measures-hex-two-ways](bugs/postgres-fdw-measures-hex-two-ways.md) | `for_postgres_fdw_an_expression_means_what_it_does_on_the_text` |
| limit-above-lead-closes-the-table | Fixed | [limit-above-lead-closes-the-table](bugs/limit-above-lead-closes-the-table.md) | `a_limit_above_a_window_does_not_close_what_it_reads_from_later_rows` |
| listed-clamp-hides-an-end-past-w | Fixed by [the watermark rule](watermark-rule.md) | [clamped-periods-are-refused](bugs/clamped-periods-are-refused.md), [last-interval-passes-watermark](bugs/last-interval-passes-watermark.md) | `a_default_beyond_a_listed_clamp_is_refused_if_the_clamp_may_be_null`, `a_last_interval_whose_start_is_null_at_the_watermark_is_refused` |
| to-char-of-date-in-zone-refused | Fixed | [date-is-written-at-a-skipped-midnight](bugs/date-is-written-at-a-skipped-midnight.md) | `the_text_of_a_date_meets_an_earlier_period_from_data_in_any_zone` |

## Files, evidence and the console

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| stray-quote-loses-a-row | Fixed | [stray-quote-loses-a-row](bugs/stray-quote-loses-a-row.md) | `no_slip_changes_a_funds_file`, `quotes_that_take_in_a_row_or_a_cell_are_refused_and_notes_are_not` |
| unsaved-formula-becomes-a-fund | Fixed | [unsaved-formula-becomes-a-fund](bugs/unsaved-formula-becomes-a-fund.md) | `a_formula_without_a_result_names_no_fund_or_token` |
| row-above-header-is-dropped | Fixed | [row-above-header-is-dropped](bugs/row-above-header-is-dropped.md) | `text_on_any_line_of_books_is_refused_until_it_is_named` |
| one-fund-drops-misspelt-rows | Fixed | [one-fund-drops-misspelt-rows](bugs/one-fund-drops-misspelt-rows.md) | `a_misspelt_fund_or_a_mistyped_address_is_refused_in_any_question` |
| A limited analyst's books with other funds were refused | Fixed | [one-fund-drops-misspelt-rows](bugs/one-fund-drops-misspelt-rows.md) | `an_unlisted_fund_is_skipped_only_if_it_is_named` |
| ignoring-one-column-ignores-both | Fixed | [ignoring-one-column-ignores-both](bugs/ignoring-one-column-ignores-both.md) | `of_two_like_headings_only_the_named_one_is_ignored` |
| space-before-quote-splits-a-fund | Fixed | [space-before-quote-splits-a-fund](bugs/space-before-quote-splits-a-fund.md) | `a_quoted_value_may_follow_a_space` |
| split-block-number-ends-ownership | Fixed | [split-block-number-ends-ownership](bugs/split-block-number-ends-ownership.md) | `a_block_with_a_bare_comma_is_refused_in_any_row_and_layout` |
| shared-symbol-is-not-checked | Fixed | [shared-symbol-is-not-checked](bugs/shared-symbol-is-not-checked.md) | `a_symbol_that_several_tokens_share_must_be_the_rows_own` |
| carriage-returns-break-totals | Fixed | [carriage-returns-break-totals](bugs/carriage-returns-break-totals.md) | `lines_are_counted_whichever_endings_are_mixed` |
| date-is-read-as-a-block | Fixed | [date-is-read-as-a-block](bugs/date-is-read-as-a-block.md) | `books_are_read_alike_by_reconcile_certify_and_sql` |
| K14 | Fixed | [sql-books-skip-the-unit-check](bugs/sql-books-skip-the-unit-check.md) | `books_are_read_alike_by_reconcile_certify_and_sql` |
| K15 | Fixed | [shared-string-without-a-number](bugs/shared-string-without-a-number.md) | `a_shared_string_needs_a_number` |
| K16 | Fixed. No fix is possible for lost digits if the books then agree | [scaled-titles-and-hidden-rows](bugs/scaled-titles-and-hidden-rows.md) | `text_on_any_line_of_books_is_refused_until_it_is_named`, `a_hidden_row_of_the_table_is_refused` |
| K40 | Fixed | [sheets-share-a-part](bugs/sheets-share-a-part.md) | `sheets_that_share_a_part_are_refused` |
| slip-in-a-funds-number-is-skipped, sibling-fund-is-taken-for-a-slip, stray-letter-after-fund-is-skipped | Fixed | [slip-in-a-funds-number-is-skipped](bugs/slip-in-a-funds-number-is-skipped.md) | `an_unlisted_fund_is_skipped_only_if_it_is_named` |
| scaled-title-with-currency-code-is-taken, hyphen-hides-a-scale | Fixed | [scaled-title-with-currency-code-is-taken](bugs/scaled-title-with-currency-code-is-taken.md) | `text_on_any_line_of_books_is_refused_until_it_is_named` |
| K22 | No fix is possible | [balances-that-move-with-no-event](bugs/balances-that-move-with-no-event.md) | `known_issue_a_balance_that_moves_with_no_event_is_reported_by_its_events` |
| K52 | No fix is possible | [certificates-outlive-a-dispute](bugs/certificates-outlive-a-dispute.md) | `known_issue_a_certificate_of_a_block_that_is_disputed_later_still_verifies` |
| replay-proves-a-wallet-empty | Fixed | [replay-proves-a-wallet-empty](bugs/replay-proves-a-wallet-empty.md) | `a_wallet_that_is_named_by_its_address_counts_at_every_block` |
| replay-hides-the-rules | Fixed | [replay-hides-the-rules](bugs/replay-hides-the-rules.md) | `the_rules_are_called_attested_whatever_the_file_leaves_out` |
| late-checkpoint-changes-proofs | Fixed | [late-checkpoint-changes-proofs](bugs/late-checkpoint-changes-proofs.md) | `a_checkpoint_that_comes_late_changes_no_certificate` |
| verify-py-rejects-on-a-cut-key | Fixed | [verify-py-rejects-on-a-cut-key](bugs/verify-py-rejects-on-a-cut-key.md) | `the_python_verifier_says_what_is_only_attested_and_exits_as_the_other_does` |
| csv-formula-after-separator | Fixed | [csv-formula-after-separator](bugs/csv-formula-after-separator.md) | `no_piece_of_a_csv_line_starts_a_formula_wherever_it_is_split` |
| dittos-shift-columns-with-trailing-comma | Fixed | [dittos-shift-columns-with-trailing-comma](bugs/dittos-shift-columns-with-trailing-comma.md) | `ditto_marks_side_by_side_are_refused_whichever_lines_end_with_a_comma` |
| hidden-sheet-is-read, and rows of height 0 | Fixed | [hidden-sheet-is-read](bugs/hidden-sheet-is-read.md) | `a_hidden_sheet_is_read_only_if_it_is_named`, `a_row_with_no_height_is_hidden` |
| unsaved-text-formula-reads-as-zero, computed-zero-is-refused | Fixed | [formulas-zero-is-misjudged](bugs/formulas-zero-is-misjudged.md) | `no_formula_is_read_from_a_workbook_that_is_yet_to_be_calculated` |
| stand-ins-still-become-funds, `#HODL!`, ending a fund `#N/A` | Fixed | [stand-ins-still-become-funds](bugs/stand-ins-still-become-funds.md) | `errors_of_other_languages_and_other_ditto_marks_are_no_names`, `a_fund_that_is_named_like_an_error_can_be_ended` |
| sound-multiline-note-is-refused | Fixed | [sound-multiline-note-is-refused](bugs/sound-multiline-note-is-refused.md) | `a_quoted_note_may_have_commas_on_several_lines` |
| sound-title-is-refused, and a cut address above the header | Fixed | [sound-title-is-refused](bugs/sound-title-is-refused.md) | `text_on_any_line_of_books_is_refused_until_it_is_named` |
| dispute-refuses-late-checkpoint-for-good | Fixed | [dispute-refuses-late-checkpoint](bugs/dispute-refuses-late-checkpoint.md) | `a_late_checkpoint_is_taken_while_a_higher_one_is_in_dispute` |
| The log's size was called proved | Fixed | [log-size-is-called-proved](bugs/log-size-is-called-proved.md) | `the_size_of_a_log_is_only_attested` |
| Console 1, and an edited date | Fixed | [console-shows-an-old-reconciliation](bugs/console-shows-an-old-reconciliation.md) | answers.test.js |
| Console 2 | Fixed | [console-rounds-fractions](bugs/console-rounds-fractions.md) | answers.test.js |
| Console 3 | Fixed | [gaps-is-called-certified](bugs/gaps-is-called-certified.md) | `an_answer_that_reads_the_open_gaps_is_not_certified`, answers.test.js |
| Console 4, 5, 8, the caution on forks, the map | Fixed | [console-claims-too-much](bugs/console-claims-too-much.md) | answers.test.js, browser.test.js |
| Console 6, the mark ‡, the chart, file names | Fixed | [console-loses-what-was-chosen](bugs/console-loses-what-was-chosen.md) | answers.test.js |
| Console 7 | Fixed | [mistyped-address-holds-nothing](bugs/mistyped-address-holds-nothing.md), [console-loses-what-was-chosen](bugs/console-loses-what-was-chosen.md) | `a_misspelt_fund_or_a_mistyped_address_is_refused_in_any_question`, answers.test.js |
| Console: wrapped amounts | Fixed | [console-wraps-an-amount-at-its-point](bugs/console-wraps-an-amount-at-its-point.md) | answers.test.js |
| uncalculated-zero-is-believed | Fixed | [uncalculated-zero-is-believed](bugs/uncalculated-zero-is-believed.md) | `a_formulas_zero_is_no_result_in_a_workbook_that_is_saved_without_calculating`, `no_formula_is_read_from_a_workbook_that_is_yet_to_be_calculated` |
| analyst-refused-beside-numbered-fund | Fixed | [analyst-refused-beside-numbered-fund](bugs/analyst-refused-beside-numbered-fund.md) | `an_unlisted_fund_is_skipped_only_if_it_is_named` |
| scaled-title-is-taken-again | Fixed | [scaled-title-is-taken-again](bugs/scaled-title-is-taken-again.md) | `text_on_any_line_of_books_is_refused_until_it_is_named` |
| console-keeps-answer-of-edited-sql, Run to CSV, a column named like the bound | Fixed | [console-keeps-answer-of-edited-sql](bugs/console-keeps-answer-of-edited-sql.md) | answers.test.js |
| scale-row-is-taken, year-hides-the-scale, subtotal-label-is-refused, apostrophe-hides-millions | Fixed | [scale-row-is-taken](bugs/scale-row-is-taken.md) | `text_on_any_line_of_books_is_refused_until_it_is_named` |
| slip-after-number-is-skipped, bracketed-class-is-refused, two-slips-with-a-mark-are-skipped | Fixed | [slip-after-number-is-skipped](bugs/slip-after-number-is-skipped.md) | `an_unlisted_fund_is_skipped_only_if_it_is_named` |
| Two apostrophes make two funds, prime-fund-is-merged | Fixed | [apostrophes-split-a-fund](bugs/apostrophes-split-a-fund.md) | `a_table_that_could_be_misread_is_refused`, `funds_that_differ_in_an_apostrophe_stay_apart` |

## Warnings and audits

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| first-topic-is-not-counted-undecoded | Fixed | [first-topic-is-not-counted-undecoded](bugs/first-topic-is-not-counted-undecoded.md) | `an_undecoded_event_counts_for_the_wallet_in_its_first_topic`, `the_holdings_index_of_0_3_is_dropped_once_wherever_a_snapshot_stands` |
| pages-repeat-their-warnings | Fixed | [pages-repeat-their-warnings](bugs/pages-repeat-their-warnings.md) | `the_warnings_of_pages_of_movements_and_of_wallets_add_up` |
| K17 | Fixed (in `check`; the background audit still samples) | [check-samples-the-locator](bugs/check-samples-the-locator.md) | `the_audit_finds_one_missing_entry_among_millions`, `the_audit_finds_a_missing_entry_in_a_run_whose_pages_are_not_the_segments` |
| K18 | Fixed | [check-skips-parts-of-the-index](bugs/check-skips-parts-of-the-index.md) | `the_audit_finds_a_sum_whose_first_block_is_wrong` and the six others there |
| K19 | Fixed (in `check` and the background audit; sealing is unchanged) | [decoding-is-checked-by-itself](bugs/decoding-is-checked-by-itself.md) | `the_audit_finds_a_fault_in_the_check_of_an_encoding` |
| K20 | Fixed with a bound ABI; no fix is possible without one | [transfer-that-indexes-its-amount](bugs/transfer-that-indexes-its-amount.md) | `a_token_whose_bound_abi_contradicts_erc_20_is_in_no_balance_and_both_parties_are_warned` |
| upgrade-skips-the-repair, clashing-abi-drops-a-bound-erc20, replay-proves-no-transfer-left-out | Fixed | [transfer-that-indexes-its-amount](bugs/transfer-that-indexes-its-amount.md) | The three in its table |
| erc20-abi-that-adds-nothing-guards-nothing, acknowledged-abi-is-dropped | Fixed | [acknowledged-abi-is-dropped](bugs/acknowledged-abi-is-dropped.md) | `an_abi_that_only_affirms_a_built_in_event_keeps_a_clashing_one_from_its_contract_in_either_order` |
| K21 | No fix is possible | [abi-dropped-by-0-2-0](bugs/abi-dropped-by-0-2-0.md) | none can show it |
| break-commands-drop-decoder, unread-is-not-unexplained | Fixed, the second in the manual | [break-commands-drop-decoder](bugs/break-commands-drop-decoder.md) | `a_break_leads_to_its_movements_and_wallets` |

## Overload, crashes and hangs

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| shared-wallet-exhausts-ingest | Fixed | [shared-wallet-exhausts-ingest](bugs/shared-wallet-exhausts-ingest.md) | `a_busy_wallet_in_many_funds_is_indexed_within_the_workers_memory` |
| shared-wallet-import-ends-the-worker | Fixed | [shared-wallet-exhausts-ingest](bugs/shared-wallet-exhausts-ingest.md) | `a_busy_wallet_that_is_imported_into_many_funds_fits_the_workers_memory`, `only_the_funds_that_share_a_busy_wallet_are_left_out_and_all_are_answered` |
| left-out-books-never-reconcile | Fixed | [left-out-books-never-reconcile](bugs/left-out-books-never-reconcile.md) | `books_of_left_out_funds_at_a_later_block_build_on_the_long_scan_before` |
| old-decoder-books | Fixed | [left-out-books-never-reconcile](bugs/left-out-books-never-reconcile.md) | `books_under_an_earlier_decoder_at_a_later_block_build_on_the_long_scan_before` |
| idle-cursor-hangs-wallets | Fixed | [idle-cursor-hangs-wallets](bugs/idle-cursor-hangs-wallets.md) | `an_idle_cursor_over_many_wallets_keeps_no_slot_of_the_index` |
| slow-stores-are-asked-for-whole-pages | Fixed | [slow-stores-are-asked-for-whole-pages](bugs/slow-stores-are-asked-for-whole-pages.md) | `a_scan_whose_holders_are_all_slow_stays_with_them` |
| K33, K34 | Open: the traced cause is fixed, and they were not run again at 11 billion events | [slow-stores-are-asked-for-whole-pages](bugs/slow-stores-are-asked-for-whole-pages.md) | None, needs that scale |
| K35 | Fixed, but for long scans, which go on by design (`not_ready`; two a node) | [calls-outlive-their-questions](bugs/calls-outlive-their-questions.md) | `a_call_that_lost_its_race_is_stopped_once_its_node_is_heard` |
| K54 | No fix is possible for a paused whole copy set (README's Limits; a refusal, never a wrong answer). The 1.1% was not measured again |  | None |
| K55 | Open: needs that scale. Time-outs only |  | None |
| K56 | Open: its fix is unconfirmed at 3 billion events. An error only |  | None |
| one-hung-disk-stops-wide-queries, K57 | Fixed. A disk that ends each step within 10 s is still waited for, and one key's rows stay on one thread | [one-hung-disk-stops-wide-queries](bugs/one-hung-disk-stops-wide-queries.md) | `the_parts_of_a_store_that_is_stuck_in_its_disk_go_to_the_others` |
| spills-and-exports-take-the-reserve | Fixed | [spills-and-exports-take-the-reserve](bugs/spills-and-exports-take-the-reserve.md) | `each_write_asks_the_disk_for_its_room` |
| abort-at-exit | Fixed | [abort-at-exit](bugs/abort-at-exit.md) | `no_destructor_runs_beside_the_threads_of_a_node_or_command_that_ends` |
| crowding-user-closes-others-connections | Fixed | [crowding-user-closes-others-connections](bugs/crowding-user-closes-others-connections.md) | `a_user_who_crowds_the_node_loses_connections_before_others_and_before_those_not_yet_read` |
| K68 | No fix is possible: a node silent for 30 s cannot be told from a dead one, which would keep every replaced file for ever. Names are never reused and reads are hash-checked, so the query gets an error, never other rows. A transaction reads the same block, or gets `40001`. Judged by reading |  | None |
| join-never-yields, and costly filters | Fixed | [join-never-yields](bugs/join-never-yields.md) | `work_that_gives_no_rows_stops_when_its_client_has_gone`, `joins_that_pass_no_pair_keep_no_thread_from_another_user` |
| K39 | Open: library calls that cannot be interrupted, bounded by the limits on size | [join-never-yields](bugs/join-never-yields.md) | None: their length depends on the machine |
| movements-exhaust-memory | Fixed | [movements-exhaust-memory](bugs/movements-exhaust-memory.md) | `a_page_of_movements_is_charged_for_the_rows_that_it_has`, `many_pages_of_movements_read_only_so_many_segments_at_once` |
| idle-cursors-exhaust-memory | Fixed | [idle-cursors-exhaust-memory](bugs/idle-cursors-exhaust-memory.md) | `idle_cursors_are_charged_for_their_rows_until_their_user_can_open_no_more` |
| breaks-exhaust-memory | Fixed | [breaks-exhaust-memory](bugs/breaks-exhaust-memory.md) | `breaks_are_charged_as_they_are_found` |
| prepared-statements-exhaust-memory | Fixed | [prepared-statements-exhaust-memory](bugs/prepared-statements-exhaust-memory.md) | `prepared_statements_are_charged_to_their_user` |
| silent-upload-locks-user | Fixed | [silent-upload-locks-user](bugs/silent-upload-locks-user.md) | `an_upload_may_be_slow_but_one_that_falls_silent_gives_its_memory_back` |
| K38 | Fixed | [uncharged-memory-ends-a-node](bugs/uncharged-memory-ends-a-node.md) | `a_node_that_is_short_of_memory_refuses_statements_and_then_ends_the_largest` |
| twelve-months-of-movements-get-limit | Fixed | [small-movements-got-limit](bugs/small-movements-got-limit.md) | `many_calls_of_movements_take_turns_and_small_pages_cost_little` |
| jdbc-cannot-roll-back-its-idle-cursors | Fixed | [rollback-refused-for-memory](bugs/rollback-refused-for-memory.md) | `a_user_with_no_memory_left_can_end_and_close_things_under_any_name` |
| The backstop never rests | Fixed | [a-node-short-of-memory-never-rested](bugs/a-node-short-of-memory-never-rested.md) | `an_open_cursor_does_not_keep_a_node_refusing_and_does_not_raise_its_allowance`, `clients_that_retry_do_not_keep_a_node_refusing` |
| `grow_to` and the limit for all | Not changed: it counts memory that is in use already | [a-node-short-of-memory-never-rested](bugs/a-node-short-of-memory-never-rested.md) | `what_is_in_use_past_the_limit_for_all_still_counts_when_others_leave` |
| K73 | Open | [uncharged-memory-ends-a-node](bugs/uncharged-memory-ends-a-node.md) | None: it is a run. Passed with no enforced limit (peak 2.11 GiB); aborted under `prlimit --data`; not run in a cgroup |
| K46 | No promise is broken, by an independent review: hashes are checked before anything is decoded, and other input comes only from nodes | [damaged-input](damaged-input.md) | None |
| K51 | No promise is broken, by an independent review: it is the reader's own process, the cost is documented, and running out accepts no file |  | None |
| K70 | No promise is broken, by an independent review: the query log is streamed, and the rest is what every node holds |  | None |
| endpoint-fills-memory | Fixed | [endpoint-fills-memory](bugs/endpoint-fills-memory.md) | `a_reply_with_blocks_in_place_of_headers_is_dropped_at_the_first`, and two more |
| invented-header-floods-gaps | Fixed | [invented-header-floods-gaps](bugs/invented-header-floods-gaps.md) | `an_unsigned_header_that_claims_billions_of_events_makes_one_row` |
| unwritable-log-line | Fixed | [unwritable-log-line](bugs/unwritable-log-line.md) | `a_node_answers_and_stops_although_the_reader_of_its_log_has_gone`, `a_node_answers_and_stops_although_its_log_is_a_full_pipe`, `an_import_is_indexed_although_its_worker_panics` |
| frozen-disk-freezes-node | Fixed | [frozen-disk-freezes-node](bugs/frozen-disk-freezes-node.md) | Its mechanism gave way to [the log in the archive](query-log-in-the-archive.md), which has its own tests |
| calls-use-up-open-files | Fixed | [calls-use-up-open-files](bugs/calls-use-up-open-files.md) | `calls_beyond_the_limit_wait_for_a_connection`, `a_lack_of_open_files_is_not_the_disks_fault` |
| K36 | Open: its cause is unknown and it cannot be repeated. A node now logs why it ends, unless SIGKILL or a crash signal ends it | [unwritable-log-line](bugs/unwritable-log-line.md) | None |
| K41 | Open, not attempted | [admission](admission.md) | None: needs 41,000 requests a second |
| K47 | Open, not attempted | [consensus](consensus.md) | None: needs 400 nodes |
| query-log-takes-the-reserve | Fixed | [query-log-takes-the-reserve](bugs/query-log-takes-the-reserve.md) | Its mechanism gave way to [the log in the archive](query-log-in-the-archive.md), which has its own tests |
| cli-hangs-on-paused-node | Fixed | [cli-hangs-on-paused-node](bugs/cli-hangs-on-paused-node.md) | `an_export_whose_node_is_paused_halfway_ends_as_incomplete` |
| commands-skip-healthy-nodes | Fixed | [commands-skip-healthy-nodes](bugs/commands-skip-healthy-nodes.md) | `a_slow_refusal_by_one_node_does_not_make_the_command_pass_over_a_healthy_one` |
| tight-disk | Fixed for the ledger's reserve, and in the upgrade steps for the room that 0.2.0's data needs | [writes-at-once-take-the-reserve](bugs/writes-at-once-take-the-reserve.md) | `writes_at_once_are_not_given_the_same_room` |
| Each part of a join is charged for the others | Fixed. Open, with no failure seen: a part that cannot be halved does not wait for memory that the others hold | [join-parts-charged-for-each-other](bugs/join-parts-charged-for-each-other.md) | `a_part_of_a_join_is_not_charged_for_the_rows_of_other_parts` |

## W stands, or a node stays away

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| source-errors-name-no-gap | Fixed | [source-errors-name-no-gap](bugs/source-errors-name-no-gap.md) | `a_block_for_which_the_endpoint_gives_an_error_is_listed_and_w_comes_up_to_it`, `an_endpoint_that_refuses_long_replies_is_asked_for_short_ones` |
| signed-block-unserved-no-gap | Fixed | [signed-block-unserved-no-gap](bugs/signed-block-unserved-no-gap.md) | `a_signed_block_at_the_tip_with_no_header_is_listed_and_those_above_it_are_stored` |
| wide-gap-stays-listed | Fixed | [wide-gap-stays-listed](bugs/wide-gap-stays-listed.md) | `the_middle_of_a_wide_gap_clears_once_it_is_served` |
| slow-honest-endpoint-starved | Fixed | [slow-honest-endpoint-starved](bugs/slow-honest-endpoint-starved.md) | `a_slow_honest_endpoint_is_used_although_a_liar_keeps_the_tip_moving` |
| K28 | Fixed | [brief-false-gaps-at-the-tip](bugs/brief-false-gaps-at-the-tip.md) | `a_liar_makes_no_gap_at_the_tip_although_the_honest_endpoint_is_a_block_behind` |
| stuck-owner-lists-false-gap | Fixed | [stuck-owner-lists-false-gap](bugs/stuck-owner-lists-false-gap.md) | `an_owner_whose_endpoint_has_stopped_lists_no_block_that_other_workers_can_fetch`, `a_block_that_nobody_serves_is_listed_alone_and_within_5_s_although_the_owners_endpoint_has_stopped` |
| gap-flips-between-workers | Fixed | [gap-flips-between-workers](bugs/gap-flips-between-workers.md) | `a_report_comes_to_rest_although_workers_find_different_faults_and_clears_once_either_is_mended` |
| K42 | Fixed | [slow-block-never-delivered](bugs/slow-block-never-delivered.md) | `a_block_that_takes_two_endpoints_40_seconds_each_is_delivered` |
| late-endpoint-starves-tip | Fixed (two faults that fit the name; the script is lost) | [late-endpoint-starves-tip](bugs/late-endpoint-starves-tip.md) | `the_tip_is_followed_although_the_only_endpoint_takes_seconds_over_each_reply` |
| blockless-owner-keeps-tip | Fixed | [blockless-owner-keeps-tip](bugs/blockless-owner-keeps-tip.md) | `the_tip_goes_to_the_one_worker_whose_endpoint_serves_its_blocks` |
| K30 | No fix is possible: endpoints that are all late send what a younger chain would, and no clock is trusted | [status](status.md) | None |
| K37 | Open: seen once, and not tried again. It cost time only | [independent-check](independent-check.md) | None |
| K53 | Fixed for the caps on the list. No fix is possible for positions with no signed evidence | [gaps-are-abridged](bugs/gaps-are-abridged.md) | `every_missing_event_is_listed_though_there_are_more_than_the_ledger_keeps` |
| deaf-store-stops-w | Fixed | [deaf-store-stops-w](bugs/deaf-store-stops-w.md) | `writes_go_on_without_a_store_that_sends_heartbeats_and_cannot_be_called_until_it_can` |
| One slow disk | Fixed | [deaf-store-stops-w](bugs/deaf-store-stops-w.md) | `a_slow_disk_is_blamed_only_if_two_others_were_much_quicker` |
| crash-loop-stops-w | Fixed | [crash-loop-stops-w](bugs/crash-loop-stops-w.md) | `writes_go_on_without_a_store_that_exits_at_every_start` |
| held-down-node-loses-its-readers-files | Fixed | [held-down-node-loses-its-readers-files](bugs/held-down-node-loses-its-readers-files.md) | `the_reader_floor_waits_for_a_node_that_is_held_down_once_its_process_has_registered` |
| two-slow-ranges-hold-w | Fixed | [two-slow-ranges-hold-w](bugs/two-slow-ranges-hold-w.md) | `a_straggler_that_has_the_next_range_too_is_relieved_of_the_one_that_w_waits_for` |
| A silent standstill | Fixed | [w-stands-in-silence](bugs/w-stands-in-silence.md) | `a_w_that_stands_names_the_block_that_it_waits_for`, `StallsExplained`, `stalls_explained` |
| K43 | No promise is broken, by an independent review: the wait protects acknowledged data, and status says who is waited for | [w-stands-in-silence](bugs/w-stands-in-silence.md) | `a_node_that_is_no_member_says_whom_the_members_wait_for` |
| K44 | The same | [w-stands-in-silence](bugs/w-stands-in-silence.md) | None of its own: its message takes the same way as K43's |
| refetch-waits-for-one-worker | Fixed | [refetch-waits-for-one-worker](bugs/refetch-waits-for-one-worker.md) | `lost_blocks_are_fetched_again_whichever_worker_cannot_reach_the_chain` |
| Decoding and the log's collection | Fixed | [refetch-waits-for-one-worker](bugs/refetch-waits-for-one-worker.md) | `decoding_is_handed_on_only_while_its_owner_gets_no_further` |
| gap-probed-by-one-worker | Fixed | [gap-probed-by-one-worker](bugs/gap-probed-by-one-worker.md) | `a_gap_clears_whichever_workers_can_fill_it` |
| refetch-needs-own-checkpoint | Fixed | [refetch-needs-own-checkpoint](bugs/refetch-needs-own-checkpoint.md) | `lost_blocks_that_settled_under_a_later_checkpoint_are_fetched_again` |
| slow-name-lookup-cuts-node-off | Fixed | [slow-name-lookup-cuts-node-off](bugs/slow-name-lookup-cuts-node-off.md) | `a_node_is_reached_although_its_name_takes_longer_to_look_up_than_a_call_may` |
| second-address-is-never-tried | Fixed | [second-address-is-never-tried](bugs/second-address-is-never-tried.md) | `a_node_is_reached_although_the_first_of_its_addresses_is_silent` |
| early-clock-cuts-node-off | Fixed | [early-clock-cuts-node-off](bugs/early-clock-cuts-node-off.md) | `nodes_whose_clocks_say_1970_trust_each_other` |
| cut-ledger-log-never-heals | Fixed | [cut-ledger-log-never-heals](bugs/cut-ledger-log-never-heals.md) | `a_member_whose_log_is_cut_short_or_of_no_known_version_rejoins` |
| moved-member-never-rejoins | Fixed | [moved-member-never-rejoins](bugs/moved-member-never-rejoins.md) | `the_last_member_to_move_finds_the_others_where_its_own_log_has_them` |
| outdated-configuration-strands-node | Fixed | [outdated-configuration-strands-node](bugs/outdated-configuration-strands-node.md) | `a_node_with_a_new_disk_is_found_although_it_is_configured_with_no_present_member` |
| mounted-spill-folder-stops-start | Fixed | [mounted-spill-folder-stops-start](bugs/mounted-spill-folder-stops-start.md) | `a_start_clears_the_spill_folder_without_removing_it` |
| linked-spill-folder-is-replaced | Fixed | [linked-spill-folder-is-replaced](bugs/linked-spill-folder-is-replaced.md) | `a_start_keeps_a_spill_folder_that_is_a_link_to_another_disk` |
| start-deletes-foreign-spill-folder | Fixed | [start-deletes-foreign-spill-folder](bugs/start-deletes-foreign-spill-folder.md) | `only_the_parts_that_nobody_uses_are_removed` |
| unlistable-parent-stops-start | Fixed | [unlistable-parent-stops-start](bugs/unlistable-parent-stops-start.md) | `a_node_that_may_not_list_the_folder_above_its_own_starts` |
| lost-folder-never-remade | Fixed | [lost-folder-never-remade](bugs/lost-folder-never-remade.md) | `a_store_that_loses_its_folders_makes_them_again` |
| writes-go-on-after-failed-sync | Fixed for the ledger and the query log. A store's failed sync stops only the store: an independent review found the guarantee's wording at fault there | [writes-go-on-after-failed-sync](bugs/writes-go-on-after-failed-sync.md) | `a_node_is_not_writable_after_a_sync_of_its_ledger_has_failed` |
| K45 | Fixed for the forced terms; the other two parts are Open | [nearly-full-member-forces-terms](bugs/nearly-full-member-forces-terms.md) | `a_member_with_no_room_for_an_entry_starts_again_only_once_it_would_fit` |
| K59 | Open: three total restarts of five nodes, with no new ABI, gave no warning |  | None |
| read-only-disk-stops-start | Fixed | [read-only-disk-stops-start](bugs/read-only-disk-stops-start.md) | `a_node_whose_disk_takes_no_writes_starts` (file modes; the read-only mount is shown only by the script) |
| cut-from-leader-stops-w | Fixed | [cut-from-leader-stops-w](bugs/cut-from-leader-stops-w.md) | `a_mirror_that_is_cut_from_the_leader_alone_takes_part_through_any_other_member`, `a_member_that_is_cut_from_the_leader_alone_takes_part` |
| half-cut-node-silences-healthy-ones, cut-node-ready-but-refuses | Fixed | [half-cut-node-silences-healthy-ones](bugs/half-cut-node-silences-healthy-ones.md) | Its mechanism gave way to [the log in the archive](query-log-in-the-archive.md), which has its own tests |
| stale-name-stops-ledger | Fixed | [stale-name-stops-ledger](bugs/stale-name-stops-ledger.md) | `members_whose_names_led_to_each_other_for_a_while_find_each_other` |
| move-with-no-spare-voter | Fixed | [move-with-no-spare-voter](bugs/move-with-no-spare-voter.md) | `either_of_two_voters_may_move` |
| moved-member-twin | Fixed. The model of the restart rule does not cover it | [moved-member-twin](bugs/moved-member-twin.md) | Its mechanism gave way to [the record](record.md), which has its own tests |
| twin-vouches | Fixed, while the old process reaches the archive | [twin-vouches](bugs/twin-vouches.md) | `a_replaced_process_does_not_confirm_an_older_disk_of_two` |
| earlier-start-wins | Fixed: the later process stands aside, answers rightly, and returns by itself | [moved-member-twin](bugs/moved-member-twin.md) | Its mechanism gave way to [the record](record.md), which has its own tests |
| two-logs-given-up | Fixed | [two-unreadable-logs-given-up](bugs/two-unreadable-logs-given-up.md) | Its mechanism gave way to [the record](record.md), which has its own tests |
| outdated-names-moved-node | The cost of naming callees: a node whose `ledger` list has wrong names may not join. It is an upgrade step | [stale-name-stops-ledger](bugs/stale-name-stops-ledger.md) | None |
| unreadable-sector log | Fixed | [unreadable-ledger-log-never-heals](bugs/unreadable-ledger-log-never-heals.md) | `a_log_that_stays_unreadable_is_set_aside_and_one_that_fails_once_is_not` |
| slow-name-server-source-and-cli | Fixed | [slow-name-lookup-fails-source-and-commands](bugs/slow-name-lookup-fails-source-and-commands.md) | `an_endpoint_is_reached_although_its_name_takes_longer_to_look_up_than_it_may_be_silent` |
| cut-link-stops-repair | Fixed | [cut-link-stops-repair](bugs/cut-link-stops-repair.md) | `a_holder_that_is_cut_from_the_only_target_is_relieved_by_another`, `a_drain_ends_although_a_link_between_two_stores_is_cut` |
| check-waits-for-frozen-nodes | Fixed | [check-waits-for-frozen-nodes](bugs/check-waits-for-frozen-nodes.md) | `an_audit_gives_up_on_a_frozen_auditor_long_before_the_limit_of_its_call`, `an_audit_does_not_read_from_nodes_that_are_down` |
| stranded-index-file-never-remade | Fixed | [stranded-index-file-never-remade](bugs/stranded-index-file-never-remade.md) | `a_file_of_the_index_is_made_again_once_its_only_holder_has_been_down_for_a_minute` |
| rotation-under-wrong-wrapping-key | Fixed | [rotation-under-wrong-wrapping-key](bugs/rotation-under-wrong-wrapping-key.md) | `another_wrapping_key_is_taken_up_only_when_no_node_has_the_present_one` |
| moved-store-folder-stays-refused | Fixed | [moved-store-folder-stays-refused](bugs/moved-store-folder-stays-refused.md) | `another_clusters_folder_is_refused_and_left_alone` |
| A worker lists a block that only another can fetch | Open, not attempted. The gap clears by itself |  | `known_issue_a_block_that_only_another_worker_can_fetch_is_listed_for_a_while` |
| copy-of-four-keeps-dead-floor | Fixed | [copy-keeps-dead-floor](bugs/copy-keeps-dead-floor.md) | Its mechanism gave way to [the record](record.md), which has its own tests |

## The interfaces and upgrades

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| rollback-keeps-held-cursor; K67's unnamed statement and FunctionCall; `ABORT` and `FETCH c` | Fixed | [rollback-keeps-held-cursor](bugs/rollback-keeps-held-cursor.md) | `a_rollback_removes_the_cursors_that_it_undoes` |
| openapi-rejects-real-replies | Fixed | [openapi-rejects-real-replies](bugs/openapi-rejects-real-replies.md) | `the_openapi_document_describes_every_response` |
| http2-refuses-urls-over-16-kib | Fixed | [http2-refuses-urls-over-16-kib](bugs/http2-refuses-urls-over-16-kib.md) | `http_2_takes_a_url_that_http_1_takes` |
| K65 | Fixed for the provisional mark. No fix is possible for the rows that psql has written | [quiet-client-loses-provisional-mark](bugs/quiet-client-loses-provisional-mark.md) | `every_answer_names_its_bound_and_a_transaction_has_one` |
| K67, the rest | Fixed. `MOVE` and some SQL are refused, by name | [postgres-sessions-differ](bugs/postgres-sessions-differ.md) | `only_a_transaction_can_be_chained`, `a_fetch_needs_no_from`, `move_and_listen_are_refused_by_name` |
| openapi-lists-refused-parameters | Fixed | [openapi-lists-refused-parameters](bugs/openapi-lists-refused-parameters.md) | `calls_take_the_parameters_and_send_the_content_types_that_are_described` |
| postgres-fdw-cannot-import-tables | Fixed | [postgres-fdw-cannot-import-tables](bugs/postgres-fdw-cannot-import-tables.md) | `catalogue_answers_as_postgres_does` |
| lost-key-by-the-manual-leaves-one-signer | Fixed | [rotation-under-wrong-wrapping-key](bugs/rotation-under-wrong-wrapping-key.md) | `another_wrapping_key_is_taken_up_only_when_no_node_has_the_present_one` |
| going-back-never-finishes | Fixed in the manual, which is all that can be done, by an independent review | [going-back-never-finishes](bugs/going-back-never-finishes.md) | None: it needs 0.2.0's program |
| K61 | An answer that was wrong cannot stay the same, and the manual now says so. Open, by choice, for right answers that a release now refuses: none gives a false figure, and the changelog lists them |  | None: it needs an older release |
| K64 | No promise is broken, by an independent review: no time is promised, and the wait ends. Judged by reading |  | None |
| K66 | Fixed on TLS. Over HTTP/2 it is the client that discards the reason, by an independent review | [stalled-client-misses-why-export-failed](bugs/stalled-client-misses-why-export-failed.md) | `a_client_that_stalls_learns_why_its_export_failed` |
| K69 | No promise is broken, by an independent review: the manual says so, and the analyst gets only the name that was typed |  | None |
| no-metrics-after-a-start-without-quorum | Fixed in the alert and the manual | [no-quorum-alert-misses-a-restart](bugs/no-quorum-alert-misses-a-restart.md) | None: it needs Prometheus |

## The tests

| Bug | Outcome | Journal | Test |
|---|---|---|---|
| K71 | Fixed for the ledger and ingest, on virtual time. Open for real time and elections, which only `--timed` holds | [lag-is-not-enforced-in-ci](bugs/lag-is-not-enforced-in-ci.md) | `w_is_within_1_s_of_the_settled_tip_of_a_forking_chain`, `w_is_within_10_s_of_the_settled_tip_while_the_tips_owner_fails` |
| K74 (the rest) | Fixed | [checker-excuses-an-empty-period](bugs/checker-excuses-an-empty-period.md) | `test_a_period_with_no_block` |
| K75 | Fixed | [three-tests-were-weakened](bugs/three-tests-were-weakened.md) | The three tests |
| K77 | Fixed; no promise is broken by the product | [source-tests-at-another-priority](bugs/source-tests-at-another-priority.md) | All of `source` |
| K78 | Fixed in the scenario; the outage breaks no promise | [withholding-excuses-a-sound-majority](bugs/withholding-excuses-a-sound-majority.md) | `two_struck_voters_of_five_leave_a_majority_unless_a_third_is_starting` |
| K79 | Fixed | [checks-pass-with-nothing-asked](bugs/checks-pass-with-nothing-asked.md) | `a_right_watermark_does_not_pass_a_record_in_which_every_query_was_refused` and four more |
| K80 | Fixed for the mutations: all 57 were run, and each was caught. Issue 11's tests were not run against the old code | [mutations](mutations.md) | `mutations/run` runs them |
| K81 | Fixed for rules and a backup's content; Open for restores, members, Parquet and a half-built index | [checker-leaves-out-rules-and-backups](bugs/checker-leaves-out-rules-and-backups.md) | `test_a_rule_that_is_ignored_or_applied_to_an_earlier_version`, `test_a_backup_that_lacks_a_change` |
| A test of signing out races a cut reply | The test allows one cut. The cut itself is open, and the cause is inferred | [sign-in-test-races-a-cut-reply](bugs/sign-in-test-races-a-cut-reply.md) | The test itself |
| Tests go on before a pause | Fixed in the tests | [tests-go-on-before-a-pause](bugs/tests-go-on-before-a-pause.md) | `a_delayed_change_undoes_no_later_one_on_any_route_whether_or_not_it_names_a_revision` |
| Tests keep a log that lacks a write | Fixed in the tests | [tests-keep-a-log-that-lacks-a-write](bugs/tests-keep-a-log-that-lacks-a-write.md) | The tests themselves |
| The checker's test lacks a long page | Fixed in the tests | [checker-test-lacks-a-long-page](bugs/checker-test-lacks-a-long-page.md) | `test_a_row_lost_or_repeated_between_pages` |
| Tests that a stall of the tip can fail, and the fault `withhold` | Fixed in the tests | [tests-that-a-busy-machine-fails](bugs/tests-that-a-busy-machine-fails.md) | The tests themselves |
| Writing an archive takes the test's addresses | Fixed in the tests | [archive-writer-takes-the-tests-addresses](bugs/archive-writer-takes-the-tests-addresses.md) | None |
| Reading ahead lands in a count of bytes | Fixed in the tests | [reading-ahead-lands-in-a-count](bugs/reading-ahead-lands-in-a-count.md) | The tests themselves |
| A random test wanted enough legs of each account | Fixed in the tests | [a-count-of-legs-for-each-account](bugs/a-count-of-legs-for-each-account.md) | No leg was wrong or missing |
| Replies fill a store's memory | Fixed | [replies-fill-a-store](bugs/replies-fill-a-store.md) | `calls_together_keep_to_the_room_and_small_ones_still_pass`, `what_a_holder_has_no_room_for_comes_once_in_a_second_round_or_is_only_measured` |
| The checker judged a repeated save as a new question | Fixed in the checker | [a-repeated-save-is-judged-as-new](bugs/a-repeated-save-is-judged-as-new.md) | An independent review found it as strict in every other case |

## Others

| Bug | Outcome |
|---|---|
| K25 | No promise is broken, by an independent review: the manual lists these differences of numbers. |
| K29 | No promise is broken, by an independent review: such answers are marked, and the first checkpoint against the branch ends it. |
| K49 | No promise is broken, by an independent review: theft is outside the fault model. A removed node's key stays valid until a rotation, as the manual says. |
| K58 | No promise is broken, by an independent review: the refusal is documented. The README's limits name it. |
| Leads that were not followed | A store that drops large packets flaps between writable and not. Seed 7 of the holdings model's uneven layout twice did not end on a busy machine. After overlapping faults one node's writes failed for 16 s past its cut (seen once). A burst of silent connections closes users' idle ones first. A link that passes pings and stalls large reads is never relayed. Nested joins with no equality may swap their sides many times. If only an endpoint on a shorter branch answers, stored blocks above W are rolled back and fetched again. With `token`, movements count every token's unexplained events. With asyncpg, a parameter is refused in `generate_series`, `AT TIME ZONE` and as the format of `to_char`. A lateral join whose only outer condition is always true can be refused in DataFusion's words. |
| K72, K82 | A zone was cut off and lost power under load [on separate machines](full-size.md#a-zone-lost). No answer was wrong, but many questions got none. Independent tests on one machine covered K82's upgrade, disk faults, rules, Parquet, restores, members and clocks. |
