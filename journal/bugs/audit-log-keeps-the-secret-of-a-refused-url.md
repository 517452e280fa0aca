# The audit log kept the secret of a refused URL

- **Found by:** a tester (a model), part "access".
- **Showed:** A secret after `;`, `&` or `#` in a URL was logged whole.
- **Cause:** The mask knew only `?` and `@` as the start of a credential.
- **Fix:** A URL is logged only if it has no user, no colon in its bucket and no parameter of any name.
- **Cost:** Some harmless URLs are masked too.
- **Test:** `TestMaskedHidesPasswordsAndValues` in internal/data/sqltext.
