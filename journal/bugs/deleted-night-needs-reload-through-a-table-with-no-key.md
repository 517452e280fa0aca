# A deleted night needs reload through a table with no key

**Found by** the test that mixes operations.

**Showed** A night was loaded directly and deleted, with other rows among its keys. Its copy from such a staging table was refused.

**Cause** That table's Reading covers all columns, and so never equals the target's.

**Fix** Open, and not tried. It needs a Reading for each column. The refusal changes nothing, and names `reload`.

**Cost** None.

**Test** `TestADeletedNightComesBackThroughAStagingTableWithNoKey`, an expected failure.
