# A joining meta could take an id that nobody knew, and never voted

**Found by:** CI, once, in `TestFourOfFiveGoOnAfterAPowerCutThoughOneDiskIsOld` on 4667d7e2.

**Showed:** After a founding, meta-1 and meta-3 were admitted at about the same time. meta-3 was still "starting" a minute later, while the other four served. Nothing was lost.

**Cause:** A joining etcd asks its peers for the members, in order of address, and takes its own id from the first list with the right count. It checks that each address of that list is one of its own, and not the reverse.

- A peer that is itself going through the log lists members of the past beside the present ones. Such a list can have the right count and lack the one who asks, which then keeps an id that it made up. No leader calls that id, and nobody tells it that it was removed. It waited for ever, since the others had a leader.
- A peer that lags lists the asker's former id. That etcd stops, and is admitted again, which puts the peer behind again.

**What is not proven:** meta-3's log was not kept, so the cause is inferred from the others' state and etcd's source. About 1,200 rounds of restarts did not repeat the hang, nor did 117 with a slowed log, nor a tester (a model). A joining etcd was seen to list one address twice, for 1 to 3 ms. A stand-in that gives such a list brings it about every time. A patched build whose lists lagged by 300 ms showed the second case.

**Wrong guesses:** a port that another test had taken, a lock on the database that a failed start had kept, and a change of members that never returned.

**Fix:** A meta gives the list only after a linearizable read, by which it has applied the whole log. A meta of 0.6.0 does not do that, so a joining one that no leader has called for 10 s also asks to be admitted anew. A slow copy is not cut short by this, since its leader has called.

**Cost:** One more read of a majority for each try to join.

**Tests:** `TestAMetaListsTheMembersOnlyIfItIsCurrent` and `TestAMetaThatWasToldNoIDJoinsAnew`. The test that showed it is unchanged.
