# A job whose end exceeded one catalog write never ended

**Found by:** a tester (a model), part "review".

**Showed:** An ALTER with 3 MB of labels could neither publish nor be cancelled, and held its table for good.

**Cause:** Its claim stored two copies of the labels, and its end three.

**Fix:** A write that ends a job or drops tables may have 64 MiB, where others have 8. A job's statement may have 4 MiB.

**Cost:** A longer statement cannot run as a job.

**Test:** `TestAMigrationOfAHugeDefinitionEndsOrIsRefused`.
