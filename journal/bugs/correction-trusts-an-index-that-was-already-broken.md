# A correction trusted an index that was already broken

**Found by** a tester, which was a model, on real processes.

**Showed.** 0.8.0 had stored one unique value twice. After the upgrade, a correction with that value twice in its own file succeeded, and so did one that left a row with no entry. 0.8.0 refused the first, and mended the table with the second.

**Cause.** Since `8d7a1749` a correction [leaves an unchanged entry](../corrections-by-their-rows.md#unchanged-unique-entries), which it derives from the stored row and never looks up.

**Fix.** It does so only in an index that this release has made. A passed CHECK TABLE could have proved an older one too, but would then have to write to the catalog.

**Cost.** One field, from cluster version 8. Corrections of an upgraded table send half as many bytes again, as in 0.8.0, until its unique indexes are dropped and created.

**Test.** `TestACorrectionReliesOnlyOnAnIndexThatIsKnownToHaveItsEntries`.
