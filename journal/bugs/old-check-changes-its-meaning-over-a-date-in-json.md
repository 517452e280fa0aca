# An old CHECK changed its meaning over a date in JSON

**Found by** a tester, which was a model, on real processes.

**Showed.** After the upgrade from 0.8.0, stored rows broke `CHECK (JSON_CONTAINS(j, JSON_OBJECT('d', d)))`, so each UPDATE got 3819. So did an unchanged INSERT under `CHECK (j->'$.d' < '2100')`.

**Cause.** Dates in JSON got their own type (a8cb394a). Only generated columns recorded which release had made them.

**Fix.** A CHECK records it too. An old one takes such dates for strings, both those that it makes and those that it reads.

**Cost.** One field, from cluster version 8. An old CHECK copies each document that it reads.

**Test.** `TestACheckOfAnEarlierReleaseStillTakesDatesInJSONForStrings`.
