# A small Parquet file took gigabytes

**Found by** a tester (a model), part "files". Script: `small-parquet-file-takes-gigabytes`.

**Showed.** One row of 16 long lists was spelt out whole before it was refused.

**Cause.** Each nested value was bounded alone.

**Fix.** A row's nested values are bounded together, by the limit on a row.

**Test.** `TestParquetBoundsTheNestedValuesOfARowTogether`.
