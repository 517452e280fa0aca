# A large INSERT … SELECT ignored SERIALIZABLE

- **Found by:** a tester (a model), part "rewrites".
- **Showed:** A copy of 600,000 charges committed with an old amount, beside a correction that had seen no copy.
- **Cause:** The job never asked for the isolation level, and checked nothing after it had read its source.
- **Fix:** Under SERIALIZABLE an INSERT … SELECT stays a transaction, and an UPDATE's job shares its table with no import. At other levels the job reads its source again if a rival has locked rows of its target.
- **Cost:** Past a transaction's limit such an INSERT gets 1197 under SERIALIZABLE. The second read covers the whole source, whatever the WHERE.
- **Test:** `TestACopyDoesNotMissACorrectionThatSawNoCopy` in test/corrections/rivals_test.go.
