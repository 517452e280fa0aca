# label-of-a-local-file-attaches-to-other-bytes

- **Found by** a tester, which is a model, in its part "caveats".
- **Showed:** `import --local` succeeded and loaded nothing, given other bytes under a used label and name.
- **Cause:** The label's fingerprint had only the files' names.
- **Fix:** It has their hashes too.
- **Cost:** A label that 0.6.0 gave to sent files gives an error instead of attaching, since its bytes are not known.
- **Test:** `TestAClientsFileIsKnownByItsPathAndItsBytes` in test/sources.
