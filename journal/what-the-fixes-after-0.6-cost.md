# What the fixes after 0.6.0 cost

`bulkhead bench run --rows 10000000 --files 4000`, at 3d70618c and a8e3f774 in turn, three times each, on an idle machine with 32 AMD EPYC cores. All runs passed their checks. The figures are medians, with their ranges.

| | 0.6.0 | With the fixes |
|---|---|---|
| The second night, seconds | 0.97 (0.85 to 0.99) | 0.96 (0.92 to 1.00) |
| Its CPU seconds | 16.3 (15.8 to 22.4) | 16.6 (16.5 to 18.1) |
| CREATE UNIQUE INDEX, seconds | 0.47 (0.45 to 0.49) | 0.58 (0.58 to 0.60) |
| Its CPU seconds | 7.0 (7.0 to 7.6) | 9.9 (9.8 to 10.4) |
| CHECK TABLE, seconds | 0.73 (0.70 to 0.98) | 1.09 (0.97 to 1.26) |
| A node's peak memory, GB | 1.38 (1.28 to 1.41) | 1.54 (1.48 to 1.59) |

An import's time is within the noise. A build takes about a quarter longer, all of it in its last check, which now compares entries with rows. The causes of the other two rises were not traced.
These jobs take only a second, and say nothing of a fleet. Statements, batches and backups were not timed: each bug's file says what its fix should cost.
