# A node that an upgrade missed was named in no log

**Found by** a tester (a model), part "operator".

**Showed.** Its shards waited, `status` called it down, and nothing said "runs another version".

**Cause.** The words were only in a failed call's error, which most callers drop.

**Fix.** The handshake logs them, once a minute for each address. Logging only on the calling side was not enough: a node that cannot join serves
nothing, so only the metas that it calls ever meet it. The members' protocol is `bulkhead/4`, since 0.4 would misread this release's
plans and greetings. `bulkhead/3` is still offered, so that such a member gets far enough to be named.

**Cost.** None.

**Test.** `TestMemberOfAnotherVersionIsNamedInTheLog`.
