# Full disks stopped reads, and kept metas from starting

**Found by** a tester (a model), and by restoring a test that had been eased.

**Reads.** Below 4% free the Raft log wrote nothing, so a read that needed an election or a lock's outcome failed or hung. The log may now write 1 MiB past its reserve.
A ballast file was the first idea, but the reserve is itself free space, and `TestReadsGoOnBelowTheReserveOfTheLog` also passes with no free block.
The first version let a leader store rows in that MiB, since an idle peer had not said that it was full. A leader now asks its peers once one disk of the shard is full.

**Metas.** The way-out test had been changed to kill the metas before it filled their disk. In its first order it passed here, so the old failure was a race.
A second test forces it: another program takes the room that the metas give back as they stop. They then needed 96 MiB, had 50, and could not start for the DROP TABLE that would free the disk.
A meta now holds all but 48 MiB of its need in a ballast file, which it deletes only when that lets it start. A fixed 24 MiB was tried first, and was too little.
