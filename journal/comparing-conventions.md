# Comparing a writer's conventions across an import

**Problem.** Each field and each file was judged alone. So `1.250` was stored as 1.25 in a column whose `1.234,50` proved that the point groups
thousands, and a headerless file with one field too many loaded shifted beside a file that showed the true width. A tester, which is a model, found both.
The evidence can be in another piece or file, which another node reads.

| Option | Result |
|---|---|
| Sample the top of each file | Not built. It misses a value further down, and a part file that has only doubtful values. |
| Refuse every `1.250` between semicolons | Not built. It stops ordinary files with three decimals, and misses the German file that uses commas and quotes. |
| Read the input again with the convention that was proved | Not built. One stray value would then multiply a whole column by a thousand. |
| Tasks report the first place of each convention, and the coordinator compares them once all are done | **Chosen.** One mechanism serves decimal marks, date orders, spare delimiters and unfinished last lines. |

**Scope.** Numbers are compared among files with the same delimiter, since the parts of one export share it. Only a value with two readings is
refused: `12,5` beside `12.5` still loads. Dates are compared within one file, since a date that loads has one reading and two writers may differ.
An unfinished last line counts only if it is the only one among three files or more. Two files cannot show which of them is the odd one.

**Cost.** The scanners of plain numbers note which counts of decimals they met, in one word. A batch is looked at again only while that word shows
something that the piece has not reported. The refusal comes after the whole input is read, because a later piece can still remove a doubt.

**Left alone.** A file that lacks a column of the others gets the default, as the manual says. An empty file among full ones is what
Spark and Hive write for an empty partition.

**Tests.** `test/sources/conventions_test.go`.
