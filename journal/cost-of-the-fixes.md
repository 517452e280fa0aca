# What the fixes since `60131d5` cost in speed

`bulkhead bench run --rows 8000000 --files 3200 --traffic 500`, three nodes on an idle 32-core machine, `60131d5` and `8d153fe` in turn, three runs each. Medians, with ranges.

| | `60131d5` | `8d153fe` |
|---|---|---|
| First night, CPU seconds | 15.5 (14.4 to 23.5) | 14.6 (14.3 to 15.7) |
| Second night, seconds | 1.01 (0.95 to 1.26) | 0.98 (0.92 to 1.15) |
| Unique index, seconds | 0.53 (0.51 to 0.63) | 0.56 (0.50 to 0.59) |
| Single-row INSERT with no job, median ms | 6.6 (6.5 to 6.6) | 6.5 (6.0 to 7.2) |
| Its p99 beside the second night, ms | 52 (47 to 121) | 53 (52 to 84) |

No difference lies outside the ranges. Later commits are not measured. Among them, an INSERT that gives an AUTO_INCREMENT column its value makes one more call to the meta.
