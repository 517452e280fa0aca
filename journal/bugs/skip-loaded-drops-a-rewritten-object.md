# skip-loaded-drops-a-rewritten-object

- **Found by** a tester, which is a model, in its part "drivers".
- **Showed:** behind a gateway over a plain folder, a file that was written, imported and rewritten with the same size within one second was left out by `skip_loaded`.
- **Cause:** with no ETag, the version is the time in whole seconds.
- **Fix:** if that second may not be over, by the date of the store's reply, the listing waits a second. The date lags: a first try that asked for equal seconds missed the case. Any rewrite after the read then has another version.
- **Cost:** up to a second, only for such files. Open: a tool that sets the old time back. Only reading every earlier object again in each import could tell, since a gateway shows no change time. That was not built.
- **Test:** `TestAFileRewrittenJustAfterItsListingHasAnotherVersion`, and `TestAnObjectRewrittenWithItsSizeAndTimeIsNew` as an expected failure.

Closed in 0.6.0: see [whether an input is already in a table](../is-it-already-loaded.md).
