# A failed read during a cut crashed the node

**Found by** a developer (a model), as the cost of [an earlier fix](one-failed-read-during-a-drop-removes-other-tables-rows.md).

**Showed.** One read that failed while a range was cut out of a file ended the process.

**Cause.** Pebble 2.1.7, the newest, takes that failure for the file's end, so only the end of the process could keep the rest. The blocks had been read a moment before, but Pebble read them again.

**Fix.** The earlier read is now a rehearsal whose bytes are kept, and the cut gets them from memory. A disk that fails before it gives an error, and one that fails after it changes nothing.
A file that was written between the two has no rehearsal, so a failed read of that is repeated three times.

**What is left.** If the disk returns nothing, or wrong bytes, for such a file of a moment ago, the process still ends, as it does when a log cannot be written.
Unwinding the cut by a panic was rejected, since Pebble would never publish its sequence number, and every later write would hang.

**Cost.** A cut holds the index and two blocks of each file that it splits.

**Test.** `TestAnExciseWhoseReadsFailDropsNothing` fails each read in turn, once and for good.
