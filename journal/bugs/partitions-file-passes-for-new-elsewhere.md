# A partition's file passes for new in another place

**Found by** the model that wrote the code, by reading it.

**Showed** A copy of a loaded file loaded again once its folder's column had been added or dropped.

**Cause** Its digest had only the folders that filled a column then.

**Fix** It also has a digest with all such folders.

**Cost** One more key for each file of a partition.

**Test** `TestAPartitionsFileIsKnownElsewhereAfterAMigration`.
