# Screening records once for a window

**Problem.** Reading and converting CSV takes about 273 ns a row, where a prototype with no checks takes 90. In a profile of `BenchmarkRead/shipments.csv`,
17% was `isUsual`: the tests for a second header, padding, odd line ends and bad UTF-8, made for each record.

**Change.** What depends only on the file is decided once, and UTF-8 is checked once for each window. A record that begins with five digits can be no
header, so it then needs no test. Any other gets them all, as before.

| Median of five, CPU ns a row | 0.5.0 | With the new checks and SET | With the screen |
|---|--:|--:|--:|
| `shipments.csv` | 317 | 334 | 302 |
| `narrow.csv` | 102 | 113 | 81 |
| `floats.csv` | 750 | 743 | 692 |
| `collated.csv`, whose rows begin with text | 184 | 220 | 217 |
| `shipments.jsonl`, which the screen does not touch | 582 | 612 | 522 |

The three builds ran side by side on a machine with several times more work than cores. The last row shows that its noise is 15%, and an earlier series
had the middle column at or below the first in all four CSV shapes. So only the gain on narrow rows is shown by these times. The profile is steadier: those tests fell from
17% of the read to under 5%. For `collated.csv` they went from 20% in 0.5.0 to 21%, and two profiles taken at once gave 9.66 and 9.65 s for the whole read.

**What is left**, of the read: cutting fields 31%, converting 27%, building rows 12%, their digest 12%, the kernel 4%. The prototype finds quoted stretches with
a prefix XOR, and converts straight from the list of separators, with no cells between. [A later round](row-kernels.md) built the first of those.
