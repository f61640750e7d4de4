# Three lookups of a test shared one deadline

**Found by** a full test run, in which `lookups_bypass_two_nodes_that_are_cut_off_together` timed out.

**Cause.** The test was wrong. It called `with_timeout` once for three lookups, and that sets a deadline. In 64 runs, the first lookup took 1.5 to 2.1 s,
until the node suspected its peers. Each later one took 0.7 to 1.1 s, in the client's two retry periods. So fixed delays alone used up to 3.9 s of the 4 s.
The node may even wait 2.5 s for the first.

**Fix.** Each lookup has its own timeout: 4 s for the first, as before, and 2.5 s for the others. Their total may now be longer. The test still fails
if any lookup waits for a version read, or if a later one waits those 2.5 s again. The product is unchanged.

**Weaker.** A model that had not written the change agreed that the old test was wrong, but found the new one less strict. If the node no longer
noticed that it is isolated, the first lookup would take about 3.3 s, which only the shared deadline caught. No other test checks that rule alone.

**Rejected.** Checking for isolation before the first 100 ms of a query's wait would save an estimated 0.3 s for each lookup. It would also fail
queries after each brief suspicion.
