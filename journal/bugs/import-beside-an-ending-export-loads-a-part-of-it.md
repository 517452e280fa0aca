# An import beside an ending export loaded a part of it

**Found by:** a tester (a model), part "review".

**Showed:** An import that listed its files just before the export's end succeeded with some of them.

**Cause:** It asked for the marker after the listing, when the marker had gone.

**Fix:** The listing is held to the list in `_SUCCESS`. If it has fewer files, the pattern is listed again, and the import fails if it now matches more.

**Cost:** A wildcard import of an export's files needs `_SUCCESS` beside them.

**Test:** `TestAListingFromBeforeAnExportsEndIsRefused`.
