# A BLOB parameter was cut as text

- **Found by:** a tester (a model), part "clients".
- **Showed:** SUBSTRING, LEFT and JSON_OBJECT stored other bytes.
- **Cause:** Every BLOB became a constant of text.
- **Fix:** One that is no UTF-8 is binary.
- **Cost:** A BLOB that is valid UTF-8 still counts as text, since some drivers send long text so. A function then counts its characters, where MySQL counts bytes.
- **Test:** `TestABlobParameterThatIsNoTextStaysBytes` in internal/data/sqlexpr.
