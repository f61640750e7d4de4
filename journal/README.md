# Journal

Each entry records one design decision: the problem, the options that were tried with their figures, and the choice. Entries describe the
code as it was when they were written, in the terms of that time. [The manual](../README.md#documentation) describes the present.

| Area | Entries |
|---|---|
| Storage | [block-format](block-format.md), [container-file](container-file.md), [indexes](indexes.md), [format-versions](format-versions.md), [garbage-collection](garbage-collection.md), [retained-state](retained-state.md), [data-lifecycle](data-lifecycle.md), [table-names](table-names.md), [self-replacement](self-replacement.md), [table-versions](table-versions.md) |
| Writes | [commit-protocol](commit-protocol.md), [verification](verification.md), [deletions](deletions.md), [purges](purges.md), [dropped-columns](dropped-columns.md), [append-latency](append-latency.md), [append-collapse](append-collapse.md), [file-appends](file-appends.md), [text-input](text-input.md) |
| Replication and faults | [consensus](consensus.md), [recovery-gate](recovery-gate.md), [unresponsive-voters](unresponsive-voters.md), [incarnations](incarnations.md), [emptied-disks](emptied-disks.md), [early-seals](early-seals.md), [write-streams](write-streams.md), [repair](repair.md), [bad-disks](bad-disks.md), [partial-faults](partial-faults.md), [rack-failures](rack-failures.md), [client-collapse](client-collapse.md), [fault-testing](fault-testing.md), [library-assumptions](library-assumptions.md) |
| Queries | [query-path](query-path.md), [scan-engine](scan-engine.md), [query-cost](query-cost.md), [query-tail](query-tail.md), [small-queries](small-queries.md), [memory-latency](memory-latency.md), [code-layout](code-layout.md), [query-speed](query-speed.md), [cold-data](cold-data.md), [segment-layout](segment-layout.md), [filter-cache](filter-cache.md), [cached-aggregates](cached-aggregates.md), [work-admission](work-admission.md), [allocator](allocator.md), [sandbox](sandbox.md), [python-programs](python-programs.md) |
| SQL | [sql-planning](sql-planning.md), [sql-correctness](sql-correctness.md), [wrong-values](wrong-values.md), [deterministic-answers](deterministic-answers.md), [exact-sums](exact-sums.md), [aggregate-pushdown](aggregate-pushdown.md), [exchanges](exchanges.md), [range-exchanges](range-exchanges.md), [ungrouped-rows](ungrouped-rows.md), [stored-results](stored-results.md), [expression-pushdown](expression-pushdown.md), [geography-functions](geography-functions.md), [views](views.md), [json](json.md), [library-review](library-review.md) |
| Self-organization | [advisor](advisor.md), [learned-layout](learned-layout.md), [quad-tree](quad-tree.md), [pooled-evidence](pooled-evidence.md), [whole-container-design](whole-container-design.md), [recent-rows-and-sizes](recent-rows-and-sizes.md), [review-cost](review-cost.md), [hash-indexes](hash-indexes.md) |
| Load and scale | [overload](overload.md), [admission](admission.md), [scaling](scaling.md), [many-machines](many-machines.md), [long-run](long-run.md), [cost-of-fixes](cost-of-fixes.md), [version-reads](version-reads.md), [row-feed](row-feed.md), [index-upkeep](index-upkeep.md), [global-indexes](global-indexes.md), [index-builds](index-builds.md), [partial-coverage](partial-coverage.md), [first-builds](first-builds.md) |
| Clients and network | [transport](transport.md), [security](security.md), [gateway](gateway.md), [gateway-tokens](gateway-tokens.md), [postgres-protocol](postgres-protocol.md), [python-package](python-package.md) |
| Benchmarks | [where-the-time-goes](where-the-time-goes.md), [benchmark-cost](benchmark-cost.md), [benchmark-method](benchmark-method.md), [peer-tuning](peer-tuning.md), [herd](herd.md), [earlier-figures](earlier-figures.md) |
| Other | [crate-structure](crate-structure.md), [load-controls](load-controls.md) |

## Bugs

Each file says who found the bug, and gives its cause, its fix, its test and its cost.

| Area | Entries |
|---|---|
| Storage and the catalog | [101-container-fork](bugs/101-container-fork.md), [102-drop-races-rename](bugs/102-drop-races-rename.md), [103-large-responses](bugs/103-large-responses.md), [104-large-commit](bugs/104-large-commit.md), [104-slow-checkpoint](bugs/104-slow-checkpoint.md), [105-verify-misses-lost-files](bugs/105-verify-misses-lost-files.md), [106-ready-without-blocks](bugs/106-ready-without-blocks.md), [107-largest-row](bugs/107-largest-row.md), [108-output-directory](bugs/108-output-directory.md), [109-old-disks](bugs/109-old-disks.md), [110-late-requests](bugs/110-late-requests.md), [111-append-follows-rename](bugs/111-append-follows-rename.md), [112-receipt-with-later-version](bugs/112-receipt-with-later-version.md) |
| Outcomes of commits | [201-adbc-execute-does-nothing](bugs/201-adbc-execute-does-nothing.md), [202-adbc-new-key-ignored](bugs/202-adbc-new-key-ignored.md), [203-failure-reported-after-commit](bugs/203-failure-reported-after-commit.md), [204-failure-after-commit](bugs/204-failure-after-commit.md), [204-warning-after-commit](bugs/204-warning-after-commit.md), [205-statement-without-id](bugs/205-statement-without-id.md), [206-file-appended-twice](bugs/206-file-appended-twice.md), [207-retry-with-used-reader](bugs/207-retry-with-used-reader.md), [208-upload-used-again](bugs/208-upload-used-again.md), [209-id-never-expires](bugs/209-id-never-expires.md), [210-empty-parameters-repeat-insert](bugs/210-empty-parameters-repeat-insert.md), [211-ingest-replacement-keeps-options](bugs/211-ingest-replacement-keeps-options.md), [211-output-replaces-redirected-file](bugs/211-output-replaces-redirected-file.md), [212-retry-rejected](bugs/212-retry-rejected.md) |
| Forced recovery | [301-recovery-forks-containers](bugs/301-recovery-forks-containers.md), [302-recovery-loses-placements](bugs/302-recovery-loses-placements.md), [303-recovery-hides-loss](bugs/303-recovery-hides-loss.md), [304-recovery-loses-restore](bugs/304-recovery-loses-restore.md), [305-recovery-reuses-column-id](bugs/305-recovery-reuses-column-id.md), [306-recovery-loses-append-ids](bugs/306-recovery-loses-append-ids.md), [307-group-without-survivor](bugs/307-group-without-survivor.md), [308-placement-on-lost-nodes](bugs/308-placement-on-lost-nodes.md), [308-recovery-keeps-expired-version](bugs/308-recovery-keeps-expired-version.md), [309-recovery-aborts](bugs/309-recovery-aborts.md), [310-upgraded-disk-counts-as-emptied](bugs/310-upgraded-disk-counts-as-emptied.md), [311-corrupt-block-stops-moves](bugs/311-corrupt-block-stops-moves.md), [311-entry-without-its-block](bugs/311-entry-without-its-block.md), [311-give-up-a-block](bugs/311-give-up-a-block.md) |
| Values and answers | [401-conventions-of-directories](bugs/401-conventions-of-directories.md), [401-decimal-mark-of-chunks](bugs/401-decimal-mark-of-chunks.md), [401-dotted-date-order](bugs/401-dotted-date-order.md), [402-notes-of-later-files](bugs/402-notes-of-later-files.md), [402-rows-skipped-as-titles](bugs/402-rows-skipped-as-titles.md), [402-single-column-split](bugs/402-single-column-split.md), [402-unnamed-column](bugs/402-unnamed-column.md), [403-values-share-a-type](bugs/403-values-share-a-type.md), [404-float-precision](bugs/404-float-precision.md), [404-float-to-decimal](bugs/404-float-to-decimal.md), [404-inferred-double](bugs/404-inferred-double.md), [405-datetime64-parameter](bugs/405-datetime64-parameter.md), [405-extension-types](bugs/405-extension-types.md), [405-null-structs](bugs/405-null-structs.md), [405-object-columns](bugs/405-object-columns.md), [405-table-parameter](bugs/405-table-parameter.md), [406-error-text-as-value](bugs/406-error-text-as-value.md), [406-parquet-seconds](bugs/406-parquet-seconds.md), [407-cut-pipe](bugs/407-cut-pipe.md), [407-partition-values](bugs/407-partition-values.md), [407-transaction-logs](bugs/407-transaction-logs.md), [407-unknown-binary-columns](bugs/407-unknown-binary-columns.md), [408-approximate-aggregates](bugs/408-approximate-aggregates.md), [408-nanosecond-interval](bugs/408-nanosecond-interval.md), [409-random-filter](bugs/409-random-filter.md), [409-random-with-query](bugs/409-random-with-query.md), [410-integer-with-fraction](bugs/410-integer-with-fraction.md), [410-mixed-signedness](bugs/410-mixed-signedness.md), [410-moments-overflow](bugs/410-moments-overflow.md), [411-count-of-relation](bugs/411-count-of-relation.md), [411-join-row-order](bugs/411-join-row-order.md), [411-positions](bugs/411-positions.md), [411-quoted-number](bugs/411-quoted-number.md), [411-range-without-unit](bugs/411-range-without-unit.md), [411-sliding-regression](bugs/411-sliding-regression.md), [412-computed-double](bugs/412-computed-double.md), [412-date-of-text](bugs/412-date-of-text.md), [412-daylight-saving-after-2099](bugs/412-daylight-saving-after-2099.md), [412-ilike](bugs/412-ilike.md), [412-interval-literals](bugs/412-interval-literals.md), [412-math-functions](bugs/412-math-functions.md), [412-nested-casts](bugs/412-nested-casts.md), [412-null-elements](bugs/412-null-elements.md), [412-polygon-past-antimeridian](bugs/412-polygon-past-antimeridian.md), [412-range-at-skipped-time](bugs/412-range-at-skipped-time.md), [412-regexp-match](bugs/412-regexp-match.md), [412-regexp-replace](bugs/412-regexp-replace.md), [412-split-part](bugs/412-split-part.md), [412-time-text](bugs/412-time-text.md), [412-to-timestamp-number](bugs/412-to-timestamp-number.md), [412-to-timestamp-pattern](bugs/412-to-timestamp-pattern.md), [412-zone-of-alternatives](bugs/412-zone-of-alternatives.md), [413-hidden-outer-table](bugs/413-hidden-outer-table.md), [413-names-without-parentheses](bugs/413-names-without-parentheses.md), [413-negative-padding](bugs/413-negative-padding.md), [413-self-destruct](bugs/413-self-destruct.md) |
| Stalls and outages | [501-ready-too-early](bugs/501-ready-too-early.md), [502-failed-disk-keeps-replicas](bugs/502-failed-disk-keeps-replicas.md), [502-over-256-replicas](bugs/502-over-256-replicas.md), [502-unreadable-file](bugs/502-unreadable-file.md), [503-growing-hedge-delay](bugs/503-growing-hedge-delay.md), [503-hung-container-file](bugs/503-hung-container-file.md), [503-peers-low-on-space](bugs/503-peers-low-on-space.md), [503-unhealthy-leader](bugs/503-unhealthy-leader.md), [504-appends-fill-raft-logs](bugs/504-appends-fill-raft-logs.md), [504-full-log-frees-nothing](bugs/504-full-log-frees-nothing.md), [505-hung-disk-under-global-index](bugs/505-hung-disk-under-global-index.md), [506-hand-over-with-a-dead-voter](bugs/506-hand-over-with-a-dead-voter.md), [506-leader-without-descriptors](bugs/506-leader-without-descriptors.md), [507-corrupt-metadata-fails-disk](bugs/507-corrupt-metadata-fails-disk.md), [507-flipped-format-version](bugs/507-flipped-format-version.md), [507-many-corrupt-blocks](bugs/507-many-corrupt-blocks.md), [507-scattered-corruption](bugs/507-scattered-corruption.md), [508-first-build-stalls-appends](bugs/508-first-build-stalls-appends.md), [509-short-attempts-starve](bugs/509-short-attempts-starve.md), [509-slow-append-expires](bugs/509-slow-append-expires.md), [509-slow-append-starves](bugs/509-slow-append-starves.md), [509-slow-insert-after-alter-table](bugs/509-slow-insert-after-alter-table.md), [510-suspended-version-read](bugs/510-suspended-version-read.md), [511-moved-replicas](bugs/511-moved-replicas.md), [511-retry-period](bugs/511-retry-period.md), [512-cached-names](bugs/512-cached-names.md), [513-merge-conflict](bugs/513-merge-conflict.md), [514-clock-at-epoch](bugs/514-clock-at-epoch.md), [514-garbage-with-short-terms](bugs/514-garbage-with-short-terms.md), [514-garbage-with-slow-elections](bugs/514-garbage-with-slow-elections.md), [514-used-index-dropped](bugs/514-used-index-dropped.md), [515-outages-with-a-majority-up](bugs/515-outages-with-a-majority-up.md), [516-queries-after-a-death](bugs/516-queries-after-a-death.md), [516-starved-reorganizations](bugs/516-starved-reorganizations.md), [517-page-setup](bugs/517-page-setup.md) |
| One user against the others | [601-stack-overflow](bugs/601-stack-overflow.md), [602-unbounded-pages](bugs/602-unbounded-pages.md), [603-all-matches](bugs/603-all-matches.md), [603-statement-occupies-thread](bugs/603-statement-occupies-thread.md), [604-function-exceeds-memory](bugs/604-function-exceeds-memory.md), [604-ingests-exceed-memory](bugs/604-ingests-exceed-memory.md), [604-long-constant-list](bugs/604-long-constant-list.md), [604-operators-copy-wide-values](bugs/604-operators-copy-wide-values.md), [605-aggregate-memory](bugs/605-aggregate-memory.md), [606-append-with-merge-id](bugs/606-append-with-merge-id.md), [607-revocation-in-a-partition](bugs/607-revocation-in-a-partition.md), [608-console-keeps-tokenless-connections](bugs/608-console-keeps-tokenless-connections.md), [608-slow-sender](bugs/608-slow-sender.md), [609-buffers-counted-in-rows](bugs/609-buffers-counted-in-rows.md), [610-freed-pages-exceed-memory](bugs/610-freed-pages-exceed-memory.md), [611-cancel-ends-another-query](bugs/611-cancel-ends-another-query.md), [612-statement-visible-to-other-token](bugs/612-statement-visible-to-other-token.md), [613-sparse-hot-zone](bugs/613-sparse-hot-zone.md), [614-false-console-messages](bugs/614-false-console-messages.md) |
| Checks | [701-unchecked-partition-changes](bugs/701-unchecked-partition-changes.md), [702-unverified-partition-copies](bugs/702-unverified-partition-copies.md), [703-lenient-global-index-tests](bugs/703-lenient-global-index-tests.md), [704-differential-hid-differences](bugs/704-differential-hid-differences.md), [705-starved-rewrites](bugs/705-starved-rewrites.md) |
| Found while fixing those | [adbc-error-after-commit](bugs/adbc-error-after-commit.md), [adbc-inconsistent-schema](bugs/adbc-inconsistent-schema.md), [adbc-key-outside-cursor](bugs/adbc-key-outside-cursor.md), [ambiguous-sort-name](bugs/ambiguous-sort-name.md), [append-to-expired-container](bugs/append-to-expired-container.md), [array-of-outer-column](bugs/array-of-outer-column.md), [array-of-two-decimal-types](bugs/array-of-two-decimal-types.md), [array-remove-of-null](bugs/array-remove-of-null.md), [array-sort-null-order](bugs/array-sort-null-order.md), [bad-sector-in-only-copy](bugs/bad-sector-in-only-copy.md), [boundary-of-a-region](bugs/boundary-of-a-region.md), [bounded-calls-changed-results](bugs/bounded-calls-changed-results.md), [certain-failure-after-partial-change](bugs/certain-failure-after-partial-change.md), [comment-changes-delimiter](bugs/comment-changes-delimiter.md), [commit-rejected-after-drop](bugs/commit-rejected-after-drop.md), [comparison-repeated-random](bugs/comparison-repeated-random.md), [comparison-with-nanoseconds](bugs/comparison-with-nanoseconds.md), [concatenated-binary-files](bugs/concatenated-binary-files.md), [concurrent-joins](bugs/concurrent-joins.md), [conflict-hides-unknown-outcome](bugs/conflict-hides-unknown-outcome.md), [console-loses-cancel-click](bugs/console-loses-cancel-click.md), [console-omits-directory-problems](bugs/console-omits-directory-problems.md), [console-test-missed-its-cancellation](bugs/console-test-missed-its-cancellation.md), [constant-alias-as-position](bugs/constant-alias-as-position.md), [constant-real](bugs/constant-real.md), [container-id-after-old-disks](bugs/container-id-after-old-disks.md), [contradictions-in-the-manual](bugs/contradictions-in-the-manual.md), [correlated-random-was-shared](bugs/correlated-random-was-shared.md), [cost-estimates-rejected-small-results](bugs/cost-estimates-rejected-small-results.md), [created-double-rounded-up](bugs/created-double-rounded-up.md), [date-order-with-month-name](bugs/date-order-with-month-name.md), [dead-node-with-healthy-status](bugs/dead-node-with-healthy-status.md), [decimal-comma-in-another-column](bugs/decimal-comma-in-another-column.md), [decimal-comma-in-text-column](bugs/decimal-comma-in-text-column.md), [decimal-comma-with-unit](bugs/decimal-comma-with-unit.md), [delayed-second-attempt](bugs/delayed-second-attempt.md), [difference-of-two-zones](bugs/difference-of-two-zones.md), [difference-with-subquery-of-two-zones](bugs/difference-with-subquery-of-two-zones.md), [directory-of-two-locales](bugs/directory-of-two-locales.md), [distinct-on-join-key](bugs/distinct-on-join-key.md), [distinct-on-random](bugs/distinct-on-random.md), [distinct-values-ignored-row-order](bugs/distinct-values-ignored-row-order.md), [double-beside-real](bugs/double-beside-real.md), [drain-beside-dead-node](bugs/drain-beside-dead-node.md), [drop-on-disks-that-stay-full](bugs/drop-on-disks-that-stay-full.md), [empty-batch-without-columns-repeats-insert](bugs/empty-batch-without-columns-repeats-insert.md), [empty-partition-value](bugs/empty-partition-value.md), [equal-keys-of-grouping-sets](bugs/equal-keys-of-grouping-sets.md), [equal-random-subqueries](bugs/equal-random-subqueries.md), [evicted-caller-multiplies-token-limits](bugs/evicted-caller-multiplies-token-limits.md), [extreme-of-a-shrinking-frame](bugs/extreme-of-a-shrinking-frame.md), [failed-disks-without-a-leader](bugs/failed-disks-without-a-leader.md), [failure-after-node-change](bugs/failure-after-node-change.md), [file-append-after-replacement](bugs/file-append-after-replacement.md), [first-calls-multiply-token-limits](bugs/first-calls-multiply-token-limits.md), [float-and-position-parameters](bugs/float-and-position-parameters.md), [float-in-a-struct](bugs/float-in-a-struct.md), [fraction-of-a-second-in-a-pattern](bugs/fraction-of-a-second-in-a-pattern.md), [from-without-select](bugs/from-without-select.md), [gaps-in-retries-and-discovery](bugs/gaps-in-retries-and-discovery.md), [gateway-work-without-limits](bugs/gateway-work-without-limits.md), [guard-order](bugs/guard-order.md), [hash-header-above-irregular-rows](bugs/hash-header-above-irregular-rows.md), [hash-header-changes-delimiter](bugs/hash-header-changes-delimiter.md), [hash-header-with-quoted-delimiter](bugs/hash-header-with-quoted-delimiter.md), [header-with-hash](bugs/header-with-hash.md), [healthy-before-growth](bugs/healthy-before-growth.md), [hole-across-the-antimeridian](bugs/hole-across-the-antimeridian.md), [hung-segment-write-blocks-build](bugs/hung-segment-write-blocks-build.md), [idle-client](bugs/idle-client.md), [index-change-follows-rename](bugs/index-change-follows-rename.md), [index-creation-waits-for-hung-reads](bugs/index-creation-waits-for-hung-reads.md), [inferred-decimal-scale](bugs/inferred-decimal-scale.md), [injected-loss-stopped-the-cluster](bugs/injected-loss-stopped-the-cluster.md), [insert-cast-changed-having](bugs/insert-cast-changed-having.md), [interval-fraction-truncated](bugs/interval-fraction-truncated.md), [late-node-with-healthy-status](bugs/late-node-with-healthy-status.md), [limit-above-right-join](bugs/limit-above-right-join.md), [local-filtering-test-without-rejection](bugs/local-filtering-test-without-rejection.md), [long-keys-stop-organizer](bugs/long-keys-stop-organizer.md), [lookup-waits-for-isolated-copy](bugs/lookup-waits-for-isolated-copy.md), [lost-block-stops-repairs](bugs/lost-block-stops-repairs.md), [lost-history-replaces-newer-rows](bugs/lost-history-replaces-newer-rows.md), [lost-rename-returns](bugs/lost-rename-returns.md), [lost-table-takes-name](bugs/lost-table-takes-name.md), [low-space-blocks-global-index](bugs/low-space-blocks-global-index.md), [merge-index-rejected](bugs/merge-index-rejected.md), [missing-text-in-list-parameter](bugs/missing-text-in-list-parameter.md), [missing-values-bound-as-floats](bugs/missing-values-bound-as-floats.md), [negative-position](bugs/negative-position.md), [nested-subquery-in-outer-join](bugs/nested-subquery-in-outer-join.md), [not-ready-after-lost-history](bugs/not-ready-after-lost-history.md), [null-field-in-min](bugs/null-field-in-min.md), [number-as-date](bugs/number-as-date.md), [number-origins](bugs/number-origins.md), [number-rules-rejected-valid-calls](bugs/number-rules-rejected-valid-calls.md), [number-to-timestamp-unit](bugs/number-to-timestamp-unit.md), [offset-after-2099](bugs/offset-after-2099.md), [one-bad-container-fails-its-node](bugs/one-bad-container-fails-its-node.md), [open-failed-append-leaves-table](bugs/open-failed-append-leaves-table.md), [open-gateway-limits](bugs/open-gateway-limits.md), [lost-containers-return](bugs/lost-containers-return.md), [lost-expiry-blocks-reused-id](bugs/lost-expiry-blocks-reused-id.md), [lost-recovery-replaces-newer-rows](bugs/lost-recovery-replaces-newer-rows.md), [lost-snapshot-replaces-newer-log](bugs/lost-snapshot-replaces-newer-log.md), [open-node-health](bugs/open-node-health.md), [node-keeps-lost-rename](bugs/node-keeps-lost-rename.md), [open-random-subquery-blocks-filters](bugs/open-random-subquery-blocks-filters.md), [open-rejected-partitions-move-together](bugs/open-rejected-partitions-move-together.md), [open-rename-during-upload](bugs/open-rename-during-upload.md), [restarts-apply-lost-renames](bugs/restarts-apply-lost-renames.md), [open-resumed-node-with-lost-history](bugs/open-resumed-node-with-lost-history.md), [open-retries-across-tables](bugs/open-retries-across-tables.md), [open-scalar-subquery-race](bugs/open-scalar-subquery-race.md), [open-sort-of-skewed-rows](bugs/open-sort-of-skewed-rows.md), [open-top-k-memory](bugs/open-top-k-memory.md), [open-used-source-with-repeated-rows](bugs/open-used-source-with-repeated-rows.md), [voter-ignores-new-member](bugs/voter-ignores-new-member.md), [open-wide-table-memory](bugs/open-wide-table-memory.md), [opening-waits-for-removals](bugs/opening-waits-for-removals.md), [organize-failure-after-commit](bugs/organize-failure-after-commit.md), [origin-of-intersect](bugs/origin-of-intersect.md), [other-statement-passes-as-retry](bugs/other-statement-passes-as-retry.md), [overlapping-replacement-rejected](bugs/overlapping-replacement-rejected.md), [overloaded-beside-a-slow-voter](bugs/overloaded-beside-a-slow-voter.md), [pandas-range-index](bugs/pandas-range-index.md), [parquet-zone-bins-and-empty-id](bugs/parquet-zone-bins-and-empty-id.md), [partition-split-reports-corruption](bugs/partition-split-reports-corruption.md), [pattern-of-a-duration](bugs/pattern-of-a-duration.md), [piped-retry-with-new-column-name](bugs/piped-retry-with-new-column-name.md), [placeholder-stays-corrupt](bugs/placeholder-stays-corrupt.md), [polars-parameter-loses-nanoseconds](bugs/polars-parameter-loses-nanoseconds.md), [prefixed-string-before-alias](bugs/prefixed-string-before-alias.md), [producer-refills-its-buffer](bugs/producer-refills-its-buffer.md), [program-named-like-function](bugs/program-named-like-function.md), [programs-within-limits-were-rejected](bugs/programs-within-limits-were-rejected.md), [prompt-continues-after-error](bugs/prompt-continues-after-error.md), [prompt-drops-lines](bugs/prompt-drops-lines.md), [prompt-runs-statement-in-comment](bugs/prompt-runs-statement-in-comment.md), [prompt-splits-in-quadratic-time](bugs/prompt-splits-in-quadratic-time.md), [published-append-rejected-after-drop](bugs/published-append-rejected-after-drop.md), [pushed-grouping-ignores-spill-limit](bugs/pushed-grouping-ignores-spill-limit.md), [races-in-cluster-tests](bugs/races-in-cluster-tests.md), [races-in-python-tests](bugs/races-in-python-tests.md), [random-beside-unnest](bugs/random-beside-unnest.md), [random-subquery-blocks-filters](bugs/random-subquery-blocks-filters.md), [range-index-of-an-arrow-file](bugs/range-index-of-an-arrow-file.md), [range-index-of-sorted-rows](bugs/range-index-of-sorted-rows.md), [real-changes-integer-part](bugs/real-changes-integer-part.md), [real-point-on-slanted-edge](bugs/real-point-on-slanted-edge.md), [real-rejects-large-whole-number](bugs/real-rejects-large-whole-number.md), [real-rounds-whole-number](bugs/real-rounds-whole-number.md), [recovered-log-stops-again](bugs/recovered-log-stops-again.md), [recovery-changes-column-type](bugs/recovery-changes-column-type.md), [recovery-counts-missing-block](bugs/recovery-counts-missing-block.md), [recovery-discards-replacement](bugs/recovery-discards-replacement.md), [recovery-exit-code-after-change](bugs/recovery-exit-code-after-change.md), [recovery-fails-after-restart](bugs/recovery-fails-after-restart.md), [recovery-gives-up-during-a-copy](bugs/recovery-gives-up-during-a-copy.md), [recovery-ignores-joined-nodes](bugs/recovery-ignores-joined-nodes.md), [recovery-ignores-unopened-replica](bugs/recovery-ignores-unopened-replica.md), [recovery-keeps-lineage-of-fork](bugs/recovery-keeps-lineage-of-fork.md), [recovery-misses-opening-replica](bugs/recovery-misses-opening-replica.md), [recovery-omits-unavailable-table](bugs/recovery-omits-unavailable-table.md), [recovery-repeats-drop](bugs/recovery-repeats-drop.md), [recovery-repeats-rename](bugs/recovery-repeats-rename.md), [recovery-reverts-retention](bugs/recovery-reverts-retention.md), [recovery-skips-moved-group](bugs/recovery-skips-moved-group.md), [recovery-swaps-write-streams](bugs/recovery-swaps-write-streams.md), [recovery-undoes-expiry](bugs/recovery-undoes-expiry.md), [recursive-reference-in-subquery](bugs/recursive-reference-in-subquery.md), [recursive-union-of-floats](bugs/recursive-union-of-floats.md), [regression-depended-on-spills](bugs/regression-depended-on-spills.md), [rejected-class-ends-organize](bugs/rejected-class-ends-organize.md), [rejected-fills-block-index-creation](bugs/rejected-fills-block-index-creation.md), [release-of-reused-container-id](bugs/release-of-reused-container-id.md), [removal-abandons-dropped-containers](bugs/removal-abandons-dropped-containers.md), [removal-leaves-partitions](bugs/removal-leaves-partitions.md), [rename-and-back-during-lookup](bugs/rename-and-back-during-lookup.md), [rename-denies-reader](bugs/rename-denies-reader.md), [rename-denies-running-query](bugs/rename-denies-running-query.md), [rename-missed-by-node](bugs/rename-missed-by-node.md), [reorganization-of-expired-container](bugs/reorganization-of-expired-container.md), [reorganization-reaches-container-late](bugs/reorganization-reaches-container-late.md), [replaced-replica-discards-commits](bugs/replaced-replica-discards-commits.md), [replacement-retried-under-new-name](bugs/replacement-retried-under-new-name.md), [replacement-with-id-rejected](bugs/replacement-with-id-rejected.md), [restart-during-recovery](bugs/restart-during-recovery.md), [restart-waits-for-drained-observers](bugs/restart-waits-for-drained-observers.md), [restore-after-deferred-seal-and-expiry](bugs/restore-after-deferred-seal-and-expiry.md), [restore-drops-finished-table](bugs/restore-drops-finished-table.md), [restore-exceeds-timeout](bugs/restore-exceeds-timeout.md), [retry-after-rename](bugs/retry-after-rename.md), [retry-after-reused-column-name](bugs/retry-after-reused-column-name.md), [retry-from-unnoticed-source](bugs/retry-from-unnoticed-source.md), [retry-replaces-table-twice](bugs/retry-replaces-table-twice.md), [returned-container-loses-replica](bugs/returned-container-loses-replica.md), [reused-id-truncates-container](bugs/reused-id-truncates-container.md), [revocation-of-unknown-token](bugs/revocation-of-unknown-token.md), [right-join-order-follows-layout](bugs/right-join-order-follows-layout.md), [rights-on-dropped-tables](bugs/rights-on-dropped-tables.md), [row-comparison-forms](bugs/row-comparison-forms.md), [scale-of-trunc](bugs/scale-of-trunc.md), [scan-of-dropped-table-after-restart](bugs/scan-of-dropped-table-after-restart.md), [second-retry-of-replacement](bugs/second-retry-of-replacement.md), [series-of-distant-times](bugs/series-of-distant-times.md), [series-of-text](bugs/series-of-text.md), [shared-publication-rejected-after-drop](bugs/shared-publication-rejected-after-drop.md), [short-batches](bugs/short-batches.md), [short-year-first](bugs/short-year-first.md), [shortest-double-tie](bugs/shortest-double-tie.md), [slow-links-look-like-failures](bugs/slow-links-look-like-failures.md), [slow-source-loses-first-batch](bugs/slow-source-loses-first-batch.md), [small-sort-told-to-spill](bugs/small-sort-told-to-spill.md), [sort-key-hidden-by-output](bugs/sort-key-hidden-by-output.md), [sort-of-fixed-width-rows](bugs/sort-of-fixed-width-rows.md), [sort-of-long-strings](bugs/sort-of-long-strings.md), [sort-of-wide-rows](bugs/sort-of-wide-rows.md), [sort-with-large-offset](bugs/sort-with-large-offset.md), [spilled-grouping-order](bugs/spilled-grouping-order.md), [spilled-nth-value](bugs/spilled-nth-value.md), [split-without-a-copy](bugs/split-without-a-copy.md), [stacked-sorts-exceed-memory](bugs/stacked-sorts-exceed-memory.md), [stale-corruption-report](bugs/stale-corruption-report.md), [stated-id-of-partial-append-after-drop](bugs/stated-id-of-partial-append-after-drop.md), [stated-id-replaces-two-tables](bugs/stated-id-replaces-two-tables.md), [statement-retried-under-new-name](bugs/statement-retried-under-new-name.md), [statistics-truncate-redirected-file](bugs/statistics-truncate-redirected-file.md), [status-omitted-joined-nodes](bugs/status-omitted-joined-nodes.md), [steps-of-date-series](bugs/steps-of-date-series.md), [stopped-gateway-leaves-spill-files](bugs/stopped-gateway-leaves-spill-files.md), [table-created-during-a-restart](bugs/table-created-during-a-restart.md), [table-id-after-old-disks](bugs/table-id-after-old-disks.md), [target-references-in-a-digest](bugs/target-references-in-a-digest.md), [temporary-files-after-a-kill](bugs/temporary-files-after-a-kill.md), [text-as-array](bugs/text-as-array.md), [text-beside-decimal](bugs/text-beside-decimal.md), [text-beside-fraction](bugs/text-beside-fraction.md), [three-lookups-shared-one-deadline](bugs/three-lookups-shared-one-deadline.md), [timestamp-parameter-lost-zone](bugs/timestamp-parameter-lost-zone.md), [token-output-after-commit](bugs/token-output-after-commit.md), [tokens-of-other-dialects](bugs/tokens-of-other-dialects.md), [tokens-read-as-alias](bugs/tokens-read-as-alias.md), [top-k-sorts-whole-join](bugs/top-k-sorts-whole-join.md), [truncated-decimal-through-subquery](bugs/truncated-decimal-through-subquery.md), [truncation-hidden-by-append](bugs/truncation-hidden-by-append.md), [two-zones-in-one-column](bugs/two-zones-in-one-column.md), [underflowing-literal](bugs/underflowing-literal.md), [union-matched-by-name](bugs/union-matched-by-name.md), [unnamed-pandas-index](bugs/unnamed-pandas-index.md), [unreadable-files-stop-repair](bugs/unreadable-files-stop-repair.md), [unreadable-segments-fail-appends](bugs/unreadable-segments-fail-appends.md), [used-source-with-other-types](bugs/used-source-with-other-types.md), [verify-accepts-another-identity](bugs/verify-accepts-another-identity.md), [verify-fails-beside-changes](bugs/verify-fails-beside-changes.md), [verify-misses-identity](bugs/verify-misses-identity.md), [watching-organizer-omits-commits](bugs/watching-organizer-omits-commits.md), [wide-range-of-a-sorted-index](bugs/wide-range-of-a-sorted-index.md), [window-ordered-by-random](bugs/window-ordered-by-random.md), [word-above-numbers-became-header](bugs/word-above-numbers-became-header.md), [ymd-mixes-orders](bugs/ymd-mixes-orders.md) |
