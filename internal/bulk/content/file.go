package content

import (
	"cmp"
	"math"
	"math/bits"
)

// File describes a file, or one piece of it.
type File struct {
	_ struct{} `cbor:",toarray"`
	// Stored sums the bytes as the store or the disk has them.
	Stored Sum
	// Expanded sums a compressed file's text, or an Avro file's schema and records. It is empty for other files.
	Expanded Sum
	// Rows counts those that were read, whether or not they were stored.
	Rows int64
	// Sample goes by the fields that the table takes. OwnEnds goes by all of a text's, so that no migration changes it.
	// It has no Least, and is empty if it would be no different.
	Sample, OwnEnds Sample
	// Picked takes the place of Sample's Least if not all rows are hashed: see Pick.
	Picked Sample
	// Tops is for Parquet and Avro, of which only the fields that the table takes are read. It has each of those, in the
	// file's order, with its first EndRows values. It is empty unless all rows are sampled.
	Tops []Top
	// Fields, beside Tops, is a hash of the names of all the file's fields, taken or not.
	Fields uint32
	// Repeat is the complement of the least hash in Sample that two rows have had, and so 0 for none.
	Repeat uint32
	// RowSum adds up all the hashes that Sample was given, each spread over 64 bits.
	RowSum uint64
	// SkipsColumns is set for a Parquet file of which some were not read, so that RowSum does not stand for all that it holds.
	SkipsColumns bool
	// Found has those of some sought hashes that its rows have. Only a file that is inspected whole has any.
	Found []uint32
	// FromFolders has a bit for each of the target's columns that some row took from a folder's name: see FolderBit.
	FromFolders uint64
	// Head is the hash of its first HeadBytes, by which earlier releases knew it. It is 0 unless those were read in order, or the file is local.
	Head uint64
}

// Top has the hashes of a field's name and of its first values. Differ is set if no two of those are equal.
type Top struct {
	_            struct{} `cbor:",toarray"`
	Name, Values uint32
	Differ       bool
}

// HeadBytes is the length of a file's head.
const HeadBytes = 64 << 10

// AllFolders is the FromFolders of a file that may take any column from them.
const AllFolders = math.MaxUint64

// FolderBit stands for a column. Some of a wide table's share one, and the bytes of their files then tell which is meant.
func FolderBit(slot int) uint64 { return 1 << (slot % 64) }

// Append adds the next piece of the file.
func (f *File) Append(next File) {
	f.Stored.Append(next.Stored)
	f.Expanded.Append(next.Expanded)
	if f.Rows == 0 {
		f.Tops, f.Fields = next.Tops, next.Fields
	}
	f.Rows += next.Rows
	f.Repeat = max(f.Repeat, next.Repeat, ^f.Sample.Append(next.Sample), ^f.Picked.Append(next.Picked))
	f.OwnEnds.Append(next.OwnEnds)
	f.RowSum, f.SkipsColumns = f.RowSum+next.RowSum, f.SkipsColumns || next.SkipsColumns
	f.FromFolders, f.Head = f.FromFolders|next.FromFolders, cmp.Or(f.Head, next.Head)
}

// AddRows gives Sample the hashes of the next rows.
func (f *File) AddRows(rows []uint32) {
	f.Repeat = max(f.Repeat, ^f.Sample.Add(rows))
	for _, row := range rows { // a row's hash is a sum itself, so a plain one would miss two rows that trade a value
		high, low := bits.Mul64(uint64(row)^0x9e3779b97f4a7c15, uint64(row)<<32^0xbf58476d1ce4e5b9)
		f.RowSum += high ^ low
	}
}

// AddOwnRows is AddRows for OwnEnds.
func (f *File) AddOwnRows(rows []uint32) { f.OwnEnds.addEnds(rows, rows) }

// keyBits of a picked row's hash are its key's. So nearly all rows are ruled out by their keys alone.
const keyBits = 0xffff0000

// PickBelow is above the hash of each key that Pick could still take.
func (f *File) PickBelow() uint64 {
	if least := f.Picked.Least; len(least) == leastRows {
		return uint64(least[leastRows-1]|^uint32(keyBits)) + 1
	}
	return 1 << 32
}

// Pick takes the hashes of a row's key and of all of it.
func (f *File) Pick(key, row uint32) {
	f.Repeat = max(f.Repeat, ^f.Picked.addLeast([]uint32{key&keyBits | row&^keyBits}))
}

// Core is a digest of the least rows of a sample of all, or of Picked, which a file keeps in any order. It reports false
// if another file could have it by chance: if these rows recur, as among a few kinds of row, or are the least of many millions.
func (f File) Core(of Sample) (digest [16]byte, known bool) {
	const crowded = 1 << 10
	if len(of.Least) < coreRows {
		return digest, false
	}
	core := of.Least[:coreRows]
	return digestOfRows(core), crowded <= core[coreRows-1] && core[coreRows-1] < ^f.Repeat
}

// Digest is the same for a text whether it is compressed or not, and for Avro whatever its codec and its random marker.
func (f File) Digest() [16]byte {
	if f.Expanded.Size > 0 {
		return f.Expanded.Digest()
	}
	return f.Stored.Digest()
}

// IsRepetitive reports whether the file has only a handful of different rows, of which some recur. It needs a sample of all rows.
func (f File) IsRepetitive() bool {
	return len(f.Sample.Least) < leastRows && int64(len(f.Sample.Least)) < f.Rows
}
