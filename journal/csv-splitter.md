# Splitting CSV

An import has about 3 µs of CPU for each row, and `encoding/csv` takes a tenth of that just to split. It also can't
tell `""` from an empty field, which is the difference between a string and NULL. So the splitter is our own.

It finds the delimiters, quotes and line breaks of 4 KiB at a time as bit masks, then visits only those bytes. Fields
point into the read buffer. The same pass notices bytes above 127, so ASCII rows skip UTF-8 validation.

`BenchmarkRead`, rows of 11 fields, two runs each at 155a358 on a busy machine:

| Option | ns a row |
|---|---|
| `encoding/csv` with `ReuseRecord` | 287, 328 |
| Masks from 8-byte words, in portable Go | 85, 94 |
| Masks from SSE2 | 44, 51 |

SSE2 halves the cost for 60 lines of assembly, and needs no feature detection. The portable version stays for other
processors, and a fuzz test holds both to a byte-by-byte loop. AVX2 was not tried: masks are now under 10 ns of a row.

Files with every field quoted first cost 357 ns a row. The guess was that re-entering the plain-field loop was to blame,
but a profile after avoiding that showed the time in passing a field struct back through two calls. Returning the slice
alone brought it to 200 ns.

## Cutting one file into pieces

A piece that starts in the middle of a file can't know whether it is inside quotes. Counting quotes from the top would
read every file twice, and the second pass would wait for the first. Instead a piece parses its first 256 KiB both ways,
and takes the one with fewer stray quotes and wrong widths. That is only a guess: the previous piece's end must equal
its start, or it is read again from there. A guess is wrong mainly deep inside a field longer than that window, and
`TestPiecesGiveEachRowOnce` and `FuzzPieces` show that the rows and line numbers are the same either way.
