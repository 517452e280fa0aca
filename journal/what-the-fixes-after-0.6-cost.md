# What the fixes after 0.6.0 cost

`bulkhead bench run --rows 10000000 --files 4000`, at 3d70618c and f027816c in turn, three times each, on an idle machine with 32 AMD EPYC cores. All runs passed their checks. The figures are medians, with their ranges.

| | 0.6.0 | With the fixes |
|---|---|---|
| The second night, seconds | 0.98 (0.91 to 0.99) | 0.99 (0.99 to 1.03) |
| Its CPU seconds | 16.4 (16.4 to 16.7) | 16.9 (16.8 to 17.0) |
| CREATE UNIQUE INDEX, seconds | 0.50 (0.48 to 0.51) | 0.60 (0.59 to 0.63) |
| Its CPU seconds | 7.2 (6.9 to 7.4) | 9.7 (9.6 to 10.2) |
| CHECK TABLE, seconds | 0.72 (0.69 to 0.74) | 1.02 (1.00 to 1.03) |
| A node's peak memory, GB | 1.36 (1.35 to 1.40) | 1.54 (1.54 to 1.63) |

An import's time is within the noise, though the second check of its files takes its publication from 5 ms to 49. A build takes about 20% longer, nearly all of it in its last check, which now compares entries with rows. The causes of the other two rises were not traced.
These jobs take only a second, and say nothing of a fleet. On 48 processes that shared four cores, the fixes for backlogs took the peak rate of batches from about 21 a second to 17; the cause was not isolated. Statements and backups were not timed: each bug's file says what its fix should cost.
