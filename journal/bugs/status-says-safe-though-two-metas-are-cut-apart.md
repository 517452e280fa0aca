# status-says-safe-though-two-metas-are-cut-apart

- **Found by** a tester, which is a model, in its part "history".
- **Showed:** With the link between the two follower metas cut, `status` allowed the restart of the elected one, after which nobody could log in.
- **Cause:** It asked only whether each meta follows a leader. Followers use their link only in an election.
- **Fix:** For each `status`, every voting meta tries both ports of the others. A failed link is a problem, and makes a restart unsafe.
- **Cost:** One more round of calls for each `status`, which takes a second if a link drops packets.
- **Test:** `TestNoRestartIsSafeWhileTwoMetasAreCutApart` in meta.
