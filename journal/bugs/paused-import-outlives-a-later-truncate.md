# A paused import outlived a later TRUNCATE

**Found by** a tester (a model), which tried to break [the fix of a needless refusal](late-import-is-refused-for-a-truncate.md).

**Showed.** A node paused just after an import had its timestamp. A TRUNCATE and a reload came 3 to 40 s later. The import then succeeded too, and the rows were there twice.

**Cause.** An import could follow whatever had passed it for a minute, since its own write may back off for long. That measured the wrong statement.

**Fix.** The catalog keeps when it accepted each TRUNCATE, DROP and RENAME. An import follows only those that came within a second of its arrival, however late its own write is.

**Cost.** On a node so crowded that the write takes over a second, the import can get 1213. Within that second the two still count in either order, and the times are by two nodes' clocks.

**Test.** `TestAnImportDoesNotOutliveATruncateThatWasSentSecondsLater`.
