# LEAST passed over text that is no time

**Found by** a tester (a model), beside MySQL 8.4.

**Showed.** `SET t = LEAST(?, ?)` with `'2021-02-03'` and `'3'` stored 00:00:03 in a TIME column. MySQL and 60131d5 refuse it.

**Cause.** Only the good parameter was read as a TIME. Both were then compared as text, and the bad one lost unseen.

**Fix.** The warning for a word among numbers, on which a write fails, is also given for text that is no time among TIMEs.

**Cost.** That refusal. A date and time that is spelled unusually, or a word for a DATE column, [gets 1235](rare-answers-differ-from-mysql.md). And `GREATEST(?, ?)` of `'11:00:00'` and a date is refused, where MySQL and 60131d5 store the date.

**Tests.** `TestTextThatIsNoTimeAmongTheTimesOfLeastFailsAWrite`.
