# file-passes-for-new-after-a-harmless-change

- **Found by** a tester, which is a model, in seven ways.
- **Showed:** a grown or repeated file loaded twice after a column was added or dropped, from a client with another collation, below a folder that only WHERE read, below `hub=7` after `hub=07`, and beside a second run of its export. So did a renamed file whose first rows were mended, and in a table with a key an expired night in another order.
- **Cause:** a file's digests took in the table's columns, the connection, every folder that the statement named, and the export's number. Only its first four rows could find an edition under another name.
- **Fix:** those inputs are gone. A text file's ends are also hashed by all of its own fields. Where no key would notice, its last four rows and its six least find it as its first four do. `skip_loaded` looks for a namesake's ends anywhere in a file that it reads. The digests of 0.8.0 are still marked and sought.
- **Cost:** two more keys for a file where no key would notice, and one more each if it has a SET, or if the table leaves fields out or it has no header. Marking the last rows in all tables took a rush of batches from about 2,030 calls to 2,090, and was given up.
- **Test:** `TestAnEditionUnderAnotherNameIsFoundByItsOtherRows`, `TestSkipLoadedKnowsAnExpiredNightInAnotherOrder`, `TestAGrownFileIsKnownAfterAMigration`, `TestOnlyAStoredValueMakesAFileNew`, and against needless refusals `TestNightsOfAFewKindsOfRowAreNoEditions`.
