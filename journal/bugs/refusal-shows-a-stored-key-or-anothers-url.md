# refusal-shows-a-stored-key-or-anothers-url

- **Found by** a tester, which is a model.
- **Showed:** the refusal of a repeated file gave a stored primary key to accounts without SELECT, and to the status page. That of a copy gave the URL of another account's file.
- **Cause:** the first was not marked as quoting stored rows. The second named the source table for every cause but one.
- **Fix:** the first is marked, and a copy's refusals name only its source.
- **Cost:** a refused copy no longer says which file's name was reused.
- **Test:** `TestARefusalKeepsOthersKeysAndFilesToItself`.
