# A migration of a rewrite's hidden table changed the real one

**Found by:** a tester (a model), part "caveats".

**Showed:** A column was dropped from the hidden copy, and the rewrite published the table without it.

**Cause:** The names of hidden tables resolved like any others. So did those of a restore, and for imports too.

**Fix:** The fence refuses them to every migration, and to every job but the owner's parts.

**Cost:** None.

**Test:** `TestWhatTheGuardsOfTheOrderStop`, without `no-hidden-names`.
