# correction-that-spans-the-upgrade-publishes-the-old-misreading

- **Found by** a tester, which is a model, in its part "operator".
- **Showed:** An import with `on_duplicate` that was past its draft at the upgrade published what 0.4.0 had misread.
- **Cause:** A job began again only if verification failed, and a draft's files are never read again.
- **Fix:** A job of other rules that finds a draft begins again at once.
- **Cost:** Such a job reads its files twice.
- **Test:** `TestDraftOfAnEarlierReleaseIsNotPublished` in test/fence.
