# iceberg-renamed-column-loses-its-values-to-a-namesake

- **Found by** a tester, which is a model, in its part "connectors".
- **Showed:** A renamed column's values went to a newer column whose name differed only in case.
- **Cause:** The name mapping was compared without case, and a later column could take an earlier one's place.
- **Fix:** It is compared exactly, and two columns with one place are an error.
- **Cost:** None.
- **Test:** `TestAnIcebergNameMappingIsExact` in test/sources.
