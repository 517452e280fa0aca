# delta-table-with-an-inactive-column-mapping-loads-only-nulls

- **Found by** a tester, which is a model, in its part "connectors".
- **Showed:** A table that deltalake had written with `delta.columnMapping.mode` loaded as rows of NULLs.
- **Cause:** The property was heeded without its protocol feature, so each column was sought under an empty name, and passed for one that was added later.
- **Fix:** The property counts only under the protocol that has it. A file that has none of its table's columns is an error.
- **Cost:** A file whose every column has since been dropped is refused too.
- **Test:** `TestADeltaTablesColumnsAreFoundAsItsProtocolSays` in test/sources.
