# A query of a long JSON document takes a node past its memory

**Found by** a fixer (a model), while trying dumps of long values.

**Showed.** Reading one imported document of 400,000 small objects took a 256 MiB node to 267 MiB before it got 1038.

**Cause.** A scan parses a document before anything counts it, and its tree takes dozens of times its text.

**Open.** A dump and an INSERT now pass long documents on as text. Other queries still parse them, and no fix has been tried for those.

**Test.** `TestAQueryOfALongDocumentStaysWithinMemory`, expected to fail.
