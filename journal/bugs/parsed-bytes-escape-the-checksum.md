# Parsed bytes escaped the checksum

**Found by** a tester (a model), part "files".

**Showed** as a damaged value that loaded from Firehose's JSON, from UTF-16, or from the row across a cut.

**Cause.** A piece summed only its own span, but parsed more: its last row, the file's top, or all of a file that cannot be cut.

**Fix.** A piece that must read all opens the whole object, which checks itself. Other bytes outside a share are fetched twice and compared. The top's sum goes to the coordinator, which compares those of all pieces. Fetching the top twice was rejected: it adds 5% to pieces of 5 MiB.

**Cost.** One more request, of about 16 KiB, at the end of each piece of a cut object. Its time was not measured.

**Test.** `TestBytesThatAPieceParsesOutsideItsShareAreChecked`.
