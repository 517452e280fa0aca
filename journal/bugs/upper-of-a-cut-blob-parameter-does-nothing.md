# UPPER of a cut BLOB parameter did nothing

- **Found by:** a tester (a model), part "review of the fixes".
- **Showed:** `UPPER(LEFT(?, 2))` kept its small letters, and COLLATE gave 1105. A DATE plus `ABS(?)` gave 1292 for `'7.0'`. 0.6.0 ran all three.
- **Cause:** [One fix](blob-parameter-that-spells-text-is-cut-as-text.md) left the piece binary. [Another](date-plus-a-text-parameter-keeps-its-fraction.md) reached the parameters inside any function, even CEIL.
- **Fix:** A constant piece that is valid UTF-8 is text again. Only a bare parameter loses its fraction, or with no warning one under a minus or ABS.
- **Cost:** A large write that cuts such a BLOB is a job from a query.
- **Test:** `TestABlobParameterThatSpellsTextIsCutAsBytes` and `TestAParameterBesideADateHasMySQLsValueOrIsRefused` in test/sql.
