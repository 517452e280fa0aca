// Package packed stores what a load brings as runs of pages, and reads them
// together with a store's plain entries. A page is one value of Pebble's, which
// so does for hundreds of entries at once what it would do for each.
//
// # Keys of a run
//
// Each of a job's files is a run: entries of one index and one shard, under keys of the run's own.
//
//	FF 02 | shard | table id | index id | version (8) | file number (4) | kind | key
//
// The kinds are:
//
//   - Kind d. Its key is the last that the page was written with, and its value a page.
//   - Kind f. Its key is the last that the filter covers, and its value a split-block Bloom filter of about 8,192
//     unique keys, at 20 bits each, and 10 after the run's first 32,768 (its length says which). It is empty for
//     integers that fill half of their range.
//   - Kind h. It has no key, and its value is the run's first and last key, how many entries it had and has lost, about
//     the longest one's length, the sum of its filters' hashes, its bounds, the period of the loads that were merged
//     into it, and whether its entries keep their versions, in CBOR.
//   - Kind v. It has no key, and its value is its version, if it was built as a draft and so under an earlier one.
//
// The masks of all of an index's runs lie together after them, with the byte FE before the version. So storing masks
// never rewrites a run's file.
//
//   - Kind w. It has no key, and its value is how many entries and bytes are masked, since when, and whether all pages
//     are still as they were written, in CBOR.
//   - Kind x. Its key is a page's, and its value that page's mask: a bit for each entry that is gone.
//
// # Reading
//
// A read merges an index's plain entries with its runs. Runs that don't overlap, such as nights of rising ids, count as
// one. A read of one key asks the union filters, and then the runs' own, from the newest run back. Those of runs under
// 32,768 entries are held in memory, in at most a sixty-fourth of --memory. A read of one customer's latest rows, by an
// index on the customer and a number or time, opens only the runs that it reaches.
//
// Jobs, large queries and merges order only the keys of overlapping runs, and then gather each column. They read a run
// from its own file, past the block cache, unless one of its pages has changed. A query uses the cache if its index
// would fit there. A load's check of keys reads the files too, of runs that have no union and at most 32 times its keys.
// Each index has its own files on each shard. On a node with over 512 such parts, those of one table that have under
// about 32,768 entries share files.
//
// # Skipping
//
// A run's head has the least and greatest value of each field. Runs from before 0.6.0 get theirs in the background. A
// scan, a DELETE and replace_where skip the runs that a condition rules out. In the other runs they decode only the
// compared column of each page, and the rest only if a row may match. This applies to =, <, <=, >, >=, BETWEEN and
// short IN lists, joined by AND or OR, between constants and a column of these types:
//
//   - Integers, DECIMAL of up to 18 digits, DATE, DATETIME, and TIMESTAMP in a UTC session.
//   - Text that has no collation and is not in the key, by its first eight bytes.
package packed
