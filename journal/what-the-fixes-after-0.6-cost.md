# What the fixes after 0.6.0 cost

`bulkhead bench run --rows 10000000 --files 4000`, at 3d70618c and c21cb0c3 in turn, three times each, on an idle machine with 32 AMD EPYC cores. All runs passed their checks. The figures are medians, with their ranges.

| | 0.6.0 | With the fixes |
|---|---|---|
| The second night, seconds | 0.95 (0.94 to 0.95) | 0.95 (0.94 to 1.00) |
| Its CPU seconds | 16.1 (15.8 to 21.0) | 15.9 (15.8 to 16.4) |
| CREATE UNIQUE INDEX, seconds | 0.46 (0.41 to 0.49) | 0.59 (0.54 to 0.62) |
| Its CPU seconds | 7.1 (6.8 to 7.1) | 9.5 (9.4 to 9.7) |
| CHECK TABLE, seconds | 0.73 (0.71 to 1.07) | 1.09 (1.03 to 1.28) |
| A node's peak memory, GB | 1.36 (1.31 to 1.38) | 1.56 (1.50 to 1.58) |

An import's time is within the noise, though the second check of its files takes its publication from 5 ms to 32. A build takes about 30% longer, nearly all of it in its last check, which now compares entries with rows. The causes of the other two rises were not traced.
These jobs take only a second, and say nothing of a fleet. Statements, batches and backups were not timed: each bug's file says what its fix should cost.
