# quoted-star-grants-on-everything

- **Found by** a tester, which is a model, in its part "clients".
- **Showed:** ``GRANT SELECT ON `*`.*`` granted on `*.*`, and ``ON p.`*` `` on all of `p`. 0.4.0 too.
- **Cause:** The engine's tree has the same text for the wildcard and for a name that is `*`.
- **Fix:** The gateway reads the statement's tokens, and refuses a GRANT or REVOKE on a quoted `*` or an empty name with 1235.
- **Cost:** A database or table named `*` cannot be granted by itself, as before. Grants that were stored so stay.
- **Test:** `TestQuotedNameInAGrantIsNoWildcard` in test/sql.
