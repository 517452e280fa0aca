# three-of-five-metas-serve-nothing

- **Found by** a tester, which is a model, in its part "history".
- **Showed:** Two of five metas were each lost while they rejoined. The other three served nothing until one came back.
- **Cause:** Both stayed learners. Two of the three voters could then have confirmed a write, which is no majority of five, so the leader refused to serve.
- **Fix:** While a majority of the metas work as voters, the leader replaces a silent one that has no vote by a voter with a new id. A write then needs three of four. [Why that is safe](../restarting-metas.md#metas-that-are-lost-while-they-rejoin).
- **Cost:** The metas still pause for about 3 s, and again while the first of the two rejoins.
- **Test:** `TestFiveMetasBearTwoThatAreLostWhileTheyRejoin` in test/meta, which also shows that two of five confirm nothing.
