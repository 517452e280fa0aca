# A BLOB parameter that spelled text was cut as text

- **Found by:** a tester (a model), part "clients". It was left over from [an earlier fix](blob-parameter-is-cut-and-stored-as-text.md).
- **Showed:** `LEFT(?, 1)` of the two bytes of é gave both, where MySQL gives one.
- **Cause:** A BLOB that is valid UTF-8 was text everywhere.
- **Fix:** It is binary where a function measures or cuts it. The first plan was to make it binary everywhere. MySQL 8.4 proved to compare, join and capitalise it as text, so that would have missed rows under a collation.
- **Cost:** A statement with such a value, unless that is ASCII, is parsed once more. A piece that splits a character or depends on a row is binary, where MySQL calls it text. MySQL also counts bytes through IFNULL, LOWER and a subquery, in a padding and in the start of LOCATE. In JSON the value stays text, as in 0.6.0.
- **Test:** `TestABlobParameterThatSpellsTextIsCutAsBytes` in test/sql/protocol_test.go.
- **Later:** Its use through other functions [is refused](../result-types.md#what-is-refused).
