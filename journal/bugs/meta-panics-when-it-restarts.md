# meta-panics-when-it-restarts

- **Found by** a tester, which is a model, in its part "history".
- **Showed:** A founder sometimes panicked with "error scanning unapplied entries".
- **Cause:** An early campaign makes Raft read its log from what it knows to be applied. etcd compacts a batch just before it tells Raft of it.
- **Fix:** No early campaign while Raft's own applied index is behind. etcd shows that only through expvar. Its own applied index would not do, since it runs ahead of Raft's.
- **Cost:** None.
- **Test:** `TestCampaignAtAnyMomentOfAStartIsHarmless` in meta.
