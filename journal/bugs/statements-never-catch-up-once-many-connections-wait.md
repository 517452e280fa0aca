# Statements never catch up once many connections wait

**Found by:** a tester (a model), part "scale".

**Showed:** After 11 s without the metas, two thousand connections to each node kept it from ever catching up. Nodes of 512 MiB used 840.

**Cause:** A connection took 100 KiB where 64 were allowed for, and a running statement as much again. All ran at once, so collection took most of the processor.

**Fix:** A session keeps only the status variables that it has counted, and has a buffer for replies only while it writes one. A node works on 128 statements a core at once. One that has run for a second stops counting, unless the metas or the processors hold up all.

**Cost:** When many statements begin long waits together, others wait a second for each 128 of them and core.

**Test:** `TestAllTheConnectionsThatANodeAllowsCanSendAtOnce`.
