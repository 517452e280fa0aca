# file-passes-for-new-after-a-harmless-change

- **Found by** a tester, which is a model, in seven ways.
- **Showed:** a grown or repeated file loaded twice after a column was added or dropped, from a client with another collation, below a folder that only WHERE read, below `hub=7` after `hub=07`, and beside a second run of its export. So did a renamed file whose first rows were mended, and in a table with a key an expired night in another order.
- **Cause:** a file's digests took in the table's columns, the connection, every folder that the statement named, and the export's number. Only its first four rows could find an edition under another name.
- **Fix:** those inputs are gone. A text file's ends are also hashed by all of its own fields. Its last four rows, and its six least where no key would notice, find it as its first four do. `skip_loaded` looks for a namesake's ends anywhere in a file that it reads. The digests of 0.8.0 are still marked and sought.
- **Cost:** one or two more keys for most files, and three or four if the table leaves fields out or the file has no header.
- **Test:** `TestAnEditionUnderAnotherNameIsFoundByItsOtherRows`, `TestSkipLoadedKnowsAnExpiredNightInAnotherOrder`, `TestAGrownFileIsKnownAfterAMigration`, `TestOnlyAStoredValueMakesAFileNew`, and against needless refusals `TestNightsOfAFewKindsOfRowAreNoEditions`.
