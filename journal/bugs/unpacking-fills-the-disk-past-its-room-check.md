# unpacking-fills-the-disk-past-its-room-check

- **Found by** a tester, which is a model, in its part "leads".
- **Showed:** Unpacking rows that pack well filled the disk until imports were refused.
- **Cause:** It assumed that a copy takes three times the room.
- **Fix:** Before each slice is stored, its bytes for each key must fit for all keys that are left.
- **Cost:** A node without the room writes and drops one slice a minute.
- **Test:** `TestUnpackingThatWouldOutgrowItsRoomStoresNothing` in shard.
