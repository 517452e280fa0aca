# holes-in-a-metas-checksums

- **Found by** the model that wrote the checksums. It is number 19 of the known bugs.
- **Showed:** In tests only. A changed value passed the inspection if it had no sum yet and etcd had just cut its log. A running meta's scrub passed a damaged record of a member.
- **Cause:** The inspection read the log from its last snapshot on, though the files keep earlier entries. The scrub read only the catalog's records.
- **Fix:** The inspection reads back to the last sum. The scrub checks etcd's members as the inspection does.
- **Cost:** A start after such a crash reads the log twice.
- **Test:** `TestWritesWithoutASumAreProvenAfterTheLogIsCut` and `TestScrubFindsADamagedRecordOfAMember` in meta.

[What is left](../meta-checksums.md#not-covered).
