# A DELETE failed as a job on a disk that still took writes

- **Found by:** a tester (a model), part "caveats".
- **Showed:** With 8% of the disk free, a DELETE of 30,000 rows got 1021 after 44 s.
- **Cause:** The choice of a job went by rows alone. LOAD DATA had the same fault, since its file counted as one of a job.
- **Fix:** A job that is merely quicker needs room, and the transaction runs if it finds none. The first 64 MiB of a LOAD DATA's file may take the room that is kept for rows.
- **Cost:** Each node is asked for its room before such a job.
- **Test:** `TestAWriteThatFitsATransactionNeedsNoRoomForAJob` in test/corrections/choice_test.go.
