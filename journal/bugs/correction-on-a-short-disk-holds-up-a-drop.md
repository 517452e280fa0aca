# A small correction on a short disk held up a DROP TABLE for 43 s

**Found by** a tester (a model), as a lead. A developer, also a model, repeated it on a disk with 450 MiB free.

**Showed.** A correction of ten rows got 1021 only after 43 s. A DROP TABLE that would have made room waited behind it.

**Cause.** A job of under 256 KiB is not weighed at planning. Its tasks were refused, and the scheduler repeats a refusal for room as long as it does a call to a node that is away.

**Fix.** A job waits for room only as long as it has worked since its claim, and at least 5 s. It then asks the disks, and ends if a shard has no majority with room.
Failing at the first refusal was rejected: another node may have room, and a night should outlast a moment's shortage.

**Cost.** A job that is a few seconds old no longer waits out a shortage of over 5 s.

**Test.** `TestACorrectionThatFindsNoRoomSoonGivesWayToADrop`.
