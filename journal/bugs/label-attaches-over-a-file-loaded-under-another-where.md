# A label attaches over a file that another WHERE has loaded

**Found by** a tester (a model), who tried to break the fixes.

**Showed.** A manifest's file was exchanged for an older one of the same size, which had been loaded under another WHERE. The label attached, and that file's other rows never loaded.

**Cause** (read). `mayPrecede` (95fefddc) ignores the Filter.

**Fix.** None yet. 0.8.0 has the bug too.

**Test.** `TestALabelDoesNotAttachOverAFileThatAnotherWhereLoaded`, expected to fail.
