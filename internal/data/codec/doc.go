// Package codec turns rows into keys and values and back, for INSERT, import, index build and check alike.
// docs/storage-format.md says what each key and row holds. The bytes below are a released format.
//
// No encoding depends on a column's declared width or on whether it may be NULL, so widening, adding and
// dropping columns never rewrites a row.
//
// # Values
//
// Keys sort as bytes in the order of their values, NULL first, and no key begins another.
// Every type is stored as an integer or a string. An integer begins with a tag:
//
//	00        NULL
//	01 to 1F  a negative integer; 0x20 - tag bytes of its magnitude follow, inverted
//	20 to DF  the integer tag - 0x20, from 0 to 191
//	E0 to FF  a larger integer; tag - 0xDF bytes follow, big-endian
//
// The types are stored so:
//
//	Integers, YEAR    the integer, whether the column is signed or not
//	DECIMAL           the number × 10^scale, up to 65 digits
//	FLOAT, DOUBLE     the bits of a double, with all but the sign inverted if it is negative; in a key, -0 is 0
//	DATE              days since 1970-01-01
//	DATETIME, TIME    2 × whole seconds; if there is a fraction, 1 more, then 3 bytes of microseconds
//	TIMESTAMP         the same, in UTC
//	ENUM              the label's position, from 1
//	Strings in a row  the length as an integer, then the bytes; JSON is text in MySQL's normal form
//	Strings in a key  the bytes, with 00, 01 and 02 written as 02 03, 02 04 and 02 05, then 01
//
// # Collations
//
// Under a collation other than the default, a key holds one code for each character's weight, then 01. A weight
// that a printable ASCII character has takes one byte, and any other takes four. PAD SPACE collations drop trailing
// spaces first. utf8mb4_0900_ai_ci and utf8mb4_unicode_ci skip combining accents and expand ß and ligatures.
// The weights are go-mysql-server's, with further expansions in the folder expansions. Neither may ever change.
// Columns from before 0.5.0 expand a few characters more than MySQL does: see schema.Type.HasOldWeights.
//
// # Shards and hidden keys
//
// An entry's shard is xxh3_64(column values) × shards >> 64. The numbers of a key's prefix are big-endian, and its ids
// are never reused: TRUNCATE gives the table a new one. A table with no primary key gets a hidden one of two integers:
// a timestamp of the transaction or import that wrote the row, and a number within it.
//
// # Rows
//
// A row's value holds its columns in the order in which they were added. It leaves out the primary key's, except floats
// and collated text, whose keys do not give the value back. After ADD COLUMN an old row ends early, and the table's
// definition keeps the value that it reads as. After DROP COLUMN new rows hold a NULL there.
package codec
