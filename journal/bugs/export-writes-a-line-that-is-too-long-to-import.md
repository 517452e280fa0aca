# An export wrote a line that was too long to import

**Found by:** a developer (a model), who exported extreme values of each type.

**Showed:** A BLOB of 9 MB exported as CSV or JSON Lines with success, and no import took the file.

**Cause:** Hexadecimal and escapes make a line longer than its row, and an import reads lines of up to 16 MiB.

**Fix:** The export fails, names the row, and advises Parquet.

**Cost:** None.

**Test:** `TestAnExportNamesARowWhoseLineWouldBeTooLong`.
