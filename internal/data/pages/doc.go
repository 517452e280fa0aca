// Package pages packs a run of sorted entries column by column. A page gives back exactly the bytes that package
// codec wrote, without the key's prefix and version. The bytes below are a released format.
//
// # A page
//
//	01 | entries | their bytes | layout of keys | layout of payloads | key fields | key literals | payload fields | payload literals
//
// Counts are varints, and each of the last six parts begins with its length. A layout serves only to pack the
// entries again, and is a byte for each field: 0 the rest, 1 an integer, 2 a time, 3 counted bytes, 4 terminated
// bytes, 5 collated codes (columns.Collated). The literals are one S2 block, from which the columns take bytes
// in order. An entry is its cells in all columns, joined.
//
// If the entries each have a version, "02 | length | integers" comes before all that.
//
// A field is twice the bytes of literals that it takes, plus 1 if no entry lacks it, then a length and its
// columns: one, or two for times with fractions. What the layout doesn't account for makes a last field.
// A read skips the fields that it doesn't need.
//
// # Columns
//
// A column's first byte says what follows:
//
//	0  Constant    the length of one literal
//	1  Literals    integers: the length of each. For free text.
//	2  Numbers     integers: the values. For numbers and times.
//	3  Dictionary  a count, integers: positions, and a column of that many cells. For few distinct values.
//	4  Either      integers: 0 or 1, and a column for the cells with each. For NULLs, and cells unlike the others.
//	5  Numeral     a column of heads, an alphabet, a count of digits, integers for each 8 digits, and a column
//	               of tails. For codes and UUIDs.
//
// The alphabets are decimal and hexadecimal digits, as text and as collated keys have them.
//
// # Integers
//
//	flags and shift (1 byte) | width (1) | base (signed varint) | (value - base) >> shift, packed as in Parquet
//
// With flag 0x40, patches follow: a count, and as two more sequences the places and the high bits of values that
// are past the width. With flag 0x80, the values are the differences between neighbours, and the first value comes last.
//
// # Size
//
// A page has up to 512 entries and 40 to 64 KiB, and a larger entry has its own. A read by key decodes only its own
// entry. A page needs no schema to be read, and has no checksum, since its file has one.
package pages
