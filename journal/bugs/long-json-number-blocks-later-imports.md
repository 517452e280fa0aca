# long-json-number-blocks-later-imports

- **Found by** a tester, which is a model, in its part "files".
- **Showed:** A JSON number of 15 million digits kept a node busy, with the readers' memory, long after its job was cancelled.
- **Cause:** The check for lost digits parsed it in quadratic time.
- **Fix:** A number of over 2,048 characters, which no double needs, is refused unparsed.
- **Cost:** Such a number is refused even if nearly all of it is zeros.
- **Test:** `TestANumberLongerThanAnyDoubleIsNotParsed` in convert.
