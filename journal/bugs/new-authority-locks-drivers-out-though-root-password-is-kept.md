# A new authority locked drivers out, though root.password was kept

**Found by:** a tester (a model), part "operator".

**Showed:** After all certificates were replaced, no login by `mysql_native_password` worked.

**Cause:** The authority's name salts both keys that open the digests, so both changed.

**Fix:** A credential stores that salt. It need not wait for cluster version 6, since 0.6.0 passes over a part that it cannot decrypt.

**Cost:** The first start after the upgrade seals each password again.

**Test:** `TestSealedPasswordSurvivesANewAuthority`.
