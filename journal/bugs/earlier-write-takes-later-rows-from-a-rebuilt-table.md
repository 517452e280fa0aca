# An earlier write took a later import's rows from a rebuilt table

**Found by** a tester (a model), on real processes. One of its two ways needs no fault.

**Showed.** A correction was listing its files, or its node was paused. A later import was confirmed, a query or a restore rebuilt the table, and RENAME swapped that in. The correction then overwrote or deleted the later rows. A slow LOAD DATA REPLACE and a paused DELETE did the same.

**Cause.** Only a row's ticket protects it, and neither a query nor a restore keeps tickets. A late import also asked only the table that had the name whether it had had another.

**Fix.** The catalog remembers the highest ticket of each of the last 32 names that a table has left, and one for all others. A table that takes a name by RENAME, RESTORE or CREATE TABLE … SELECT notes that. A write or a correction with an older place gets 1213.
To refuse all that a swap passes would fail corrections that no later import concerns. To give the rebuilt rows a ticket would hide all of them from the write.

**Cost.** The refusal also comes if the new table has none of those rows, or has them by a copy. Each TRUNCATE, DROP or RENAME writes one more key. The model test excuses such a refusal, given the later import and the swap.

**Tests.** `TestNoEarlierWriteTakesALaterRowThatARebuiltTableHas`, `TestACorrectionThatIsListingFollowsASwapIfNoLaterImportHasCome`.

## A table that is filled under its name

Another tester (a model) showed the same with no fault if the table is filled after it has its name: RENAME, CREATE TABLE … LIKE and INSERT … SELECT, or TRUNCATE and a refill. `UNDROP TABLE copy AS t` did it too. Only RENAME and RESTORE had noted the name's ticket.
CREATE TABLE, TRUNCATE and an UNDROP under another name now do. A table that is undropped as it was needs no note, nor does a temporary one.

**Cost.** A correction that a TRUNCATE passes gets 1213 if a later import came in between, even if nobody refills the table. CREATE TABLE reads one more key, and starts again if a DROP writes that meanwhile.
The model excuses the refusal for a TRUNCATE too, and no longer for a swap that had ended before the write was sent.

**Tests.** The ways `created`, `refilled` and `undropped` of the first test above, and `TestAnEarlierDeleteGoesOnInATableThatWasOnlyUndropped`.
