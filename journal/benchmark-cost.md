# What a full-size run costs

## Problem

Loading and checking took over half of the [first full-size run](where-the-time-goes.md): 1,354 s for the load, and 55 to 90 s for each trial's
check. At 60,000 queries a second for 5 minutes, each of 24 generators has 750,000 answers to check, on 6 cores. The goals are 3 minutes and 15 s.

## The check

Each generator regenerated every value of every row, in arrival order, at about 300 ns a row.

| Option | Verdict |
|---|---|
| Check a sample | Rejected: every answer is checked. |
| Each generator regenerates a 24th of the rows, and evaluates all answers on them | Rejected without building: all 18 million answers, 1.3 GB, would go to every generator. |
| Send each answer to the owner of its day | Rejected by count: 62% read the newest day, and a 7-day aggregate with late rows needs 9 days, so a generator would still regenerate 22 of 49. |
| Keep an index of the selected rows between trials | Not built: about 6 GB a generator, and each new run would build it again. |
| **Regenerate less, by kind of query** | Chosen |

| Kind | What is regenerated |
|---|---|
| Lookup | The id is a permutation of the shipment's number, so its inverse gives the device and about 300 rows. |
| Region, aggregate, program | The position of every row of the days that some window overlaps, device by device, so that a shipment's route is drawn once. The other values are drawn only for rows inside some window's box. Those rows are then scanned in columns, in strips of equal row counts. |
| Table scan | Every value, but each generator takes a 24th of the devices, and they add their counts. |

A test compares all five kinds with a row-by-row evaluation, with missing, routed and reordered appends.

One generator's 750,000 answers took 103 core-seconds on a machine that was overloaded by other jobs, half of them for the positions. Computing
the positions and reading the grid in separate loops without branches made that 93. Skipping whole stretches of a route by their bounds would
save little, by count: a stretch of 8 rows costs 2.5 rows to bound, late and repeated rows must still be found one by one, and stretches that cross a
change of status cannot be skipped. It was not built.

On the 24 generators, the check of a trial took **13 to 17 s** for up to half a million answers and 20 s for 4.2 million, and 24 to 27 s for 2.2 million when hosts took a quarter of their CPU time.
Twenty generators checked the 17.9 million answers of 5 minutes at 60,000 a second in **30 s**.
The slowest generator sets that time, and the positions are most of it. So the goal of 15 s was missed.

So the third option was built after all, for old windows only. An answer whose window begins over 8 days before its trial, about one in twelve, goes to the generator that owns
that period. By count, a generator then regenerates 19 of 46 days. Publishing the selected rows instead would move over 100 million row numbers to each generator.

Trials of up to 9.5 million answers then took **7 to 16 s**, against 16 to 38 s for up to 7 million in the run before, whose hosts took more CPU time. The 19.1 million of 5 minutes took **20 s**, which still misses
the goal. It grows by about 0.7 s for each million answers, so the evaluation is now most of it.

A window then read every selected row of each day that it could overlap, late rows included. Each day is now divided into three periods and one for its late rows. That change was not timed alone.
With it, 36 to 40 generators checked trials of up to 2.3 million answers in **2 to 15 s**, 1.8 million beside four times the appends in 19 s, and a day of 127 million in 129 s, on hosts that took 13 to 22% of their time.
Scans that return every row are shared by device, like table scans, so reading and checking all 1.5 billion rows takes 14 s.

## The load

The generators took turns at one write stream, because an append that met a seal was uploaded again. They now send 96 plain appends at once, each
the size of a container, and rely on the table to open as many streams as it needs. A batch waits while twice that many earlier ones are
missing, which keeps the rows within about two days of their arrival order. Fixing the number of streams by hand would have been a hint, and would
have lasted into the trials. A billion rows loaded in **28 s** and in 46 s, in two runs. The gain is that of the write streams; the loader only stopped preventing it.

## The report

The first table needed a sampler on each machine, a script to sum its files, and a C program for the bare calls. One agent on each server now
answers the bare calls and reports the kernel's counters, and the nodes return their histograms through the protocol. So a trial prints its own table
while the machines are still there.
