# A BLOB parameter was cut as text

- **Found by:** a tester (a model), part "clients".
- **Showed:** SUBSTRING, LEFT and JSON_OBJECT stored other bytes.
- **Cause:** Every BLOB became a constant of text.
- **Fix:** One that is no UTF-8 is binary.
- **Cost:** None. A BLOB that is valid UTF-8 needed [another fix](blob-parameter-that-spells-text-is-cut-as-text.md).
- **Test:** `TestABlobParameterThatIsNoTextStaysBytes` in internal/data/sqlexpr.
