# A correction that was taken over lost its row to an earlier DELETE

**Found by:** a tester (a model).

**Showed:** Its node paused after it had saved its draft. An earlier correction then stored the same row, which an earlier DELETE read. All three succeeded. The row was gone, and its unique entry was left.

**Cause:** The next coordinator waited for the rival, forgot it, and did not ask again whether a removal takes the rival's row.

**Fix:** The wait now comes after the job has taken its version. The one write that ends the wait then also has it begin again, so no second takeover can come between the two.

**Cost:** Such a job reads its files again.

**Test:** `TestACorrectionThatIsTakenOverAfterItsDraftWaitsForAnEarlierDelete`.
