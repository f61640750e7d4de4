# A sort under a small limit failed with "must spill"

**Found by** a model that had not written the code, testing the clients and connectors.

**Symptom.** With 32 MiB for a query, a sort of 1.2 million rows with nulls failed with `ExternalSorter[0] holds 630212 bytes, and must spill`.

**Cause.** DataFusion concatenates the batches of a sorter that holds less than 1 MiB, and cannot spill while it enlarges the reservation for
that copy. The pool tells every sorter above 1/64 of the limit to spill, which is less than 1 MiB for limits below 64 MiB.

**Fix.** A sorter concatenates its batches only below 1/64 of the limit.

**Test.** `test_a_sort_with_nulls_spills_under_a_small_limit`.

**Cost.** Not measured. Nothing changes for limits of 64 MiB or more.
