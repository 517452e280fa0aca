# A default was stored unlike the same value in an INSERT

Scripts: defaults-are-converted-unlike-inserted-values, timestamp-default-moves-with-the-writers-zone.

**Found by** a tester (a model), part "writes".

**Showed.** A date gained ' 00:00:00', YEAR '0000' was 2000, and a TIMESTAMP's default was another instant in each writer's zone.

**Cause.** The engine converted defaults itself, and a TIMESTAMP's was kept as clock time.

**Fix.** `convert.Default` serves INSERT, ADD COLUMN and jobs. A TIMESTAMP constant is stored with its offset.

**Cost.** A TIMESTAMP default from an earlier release has no known zone, and moves until it is set again.

**Test.** `testdata/defaults.txt`.
