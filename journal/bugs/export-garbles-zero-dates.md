# An export garbled zero dates

**Found by:** a tester (a model), part "backup".

**Showed:** It succeeded, wrote `-0001-11-3`, and did not import.

**Cause:** The stored number was taken for an ordinary date.

**Fix:** No import takes a zero date or the empty ENUM value, so the export fails, and names the row and the column.

**Cost:** Such rows must be mended, or left out with WHERE.

**Test:** `TestAnExportNamesAValueThatWouldNotImport`.
