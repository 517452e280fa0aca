# A waiting file overwrites a copy of a later one

**Found by** a model, by reading.

**Showed.** File 2 was imported by hand from another URL. The pipeline then loaded file 1 over it, and failed file 2 as a copy. The same holds for a file under its own URL that a large folder's sweep has yet to reach, which then shows as `loaded`.

**Cause.** The survey asks the ledger by names. A copy is known only by its content, at its own turn.

**Open.** A model weighed these by reading, and built none.

| Option | Why not |
|---|---|
| Read all waiting files after each other import | A backlog beside a feed would be read again and again. |
| Give each file its ticket when it is found | It spares only what is imported after that, and no row of an `'update'`. Each needs a number of its own in the order of its round, and a long DELETE would stop the backlog. |
| Load the later file again at its turn | It undoes the writes since its import, and stores a file twice without `reload`. |
| Fail a file whose keys another import has brought | Two sources that correct one table would fail each other's files. |

An index of the ledger by size would let the survey read only the files that may be copies.

**Test.** `TestAWaitingFileLeavesACopyOfALaterOneAlone` is expected to fail.
