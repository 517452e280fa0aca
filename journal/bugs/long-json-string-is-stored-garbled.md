# A long JSON string was stored garbled after bad rows

**Found by** a tester (a model), part "files".

**Showed.** A string of over 64 KiB with escapes, after some long bad rows, was stored in its JSON spelling and cut short.

**Cause.** Bad rows left their copies in the batch's text until that outgrew the window and became a copy of it. The long string was then
decoded in place in the window, and read from the copy.

**Fix.** A cell points into the window only while the batch's text is the window, and a bad row's copies are dropped. CSV's long fields had the same weakness. It costs nothing.

**Test.** `TestLongJSONStringAfterBadRows`.
