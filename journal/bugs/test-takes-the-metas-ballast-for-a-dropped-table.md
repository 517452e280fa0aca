# A test took the metas' ballast for the room of a dropped table

- **Found by** a model, tracing a failure of `TestMetasThatStoppedForAFullDiskStartWhereADropStillFreesIt` on a crowded machine. That run's output was lost, and 75 more runs passed.
- **Showed:** The disk's free space, sampled through the test. The metas spend their ballast to start, so it goes from 50 MiB to 242, and is back at 50 two seconds later. The table's 69 MiB come five seconds after that. The test's wait for 90 MiB ended at the first peak, so it never saw the drop free anything.
- **Cause (inferred):** Its last import then ran with 50 MiB free, and rows stop just under 49. With 2 MiB less, and two seconds' delay before the import, it failed with 1021. With 1 MiB less it passed.
- **Not chosen:** Metas that take no ballast below the level at which rows stop. On a large disk that is 256 MiB, and they would meet the next fill with none. The manual gives a drop three minutes to free its room, so the refusal was right.
- **Fix:** The test also waits, within the same minute, until the node's folder has shrunk by 50 MiB.
