# A killed node's temporary files stayed for ever

**Found by** a model that had not written the code (the core).

**Symptom.** A kill during the write of a replica's record left `replicas/.tmp*`.

**Cause.** Only table logs and partitions deleted their incomplete files. The same held for the records at the top of the data directory, for
`raft/disk.json`, and for `containers/*.restow.tmp`, which can be as large as a container.

**Fix.** A start deletes the files with exactly those names, once it holds the lock and has checked the directory's identity. No start ever read them.

**Test.** `a_start_deletes_the_temporary_files_of_a_killed_node_and_no_others`.

**Cost.** A start lists four directories.
