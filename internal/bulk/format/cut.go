package format

import (
	"bulkhead/internal/bulk/source"
)

// Usual ratios of a file's text to its stored bytes.
const compressedWeight, parquetWeight = 4, 3

// Weight guesses how much text an object holds, which is what the work of reading it follows.
func Weight(o source.Object, dialect Dialect) int64 {
	switch kind, compression, _ := dialect.fileType(o.URL); { // Cut refuses an unknown type
	case kind == Parquet || kind == Avro:
		return o.Size * parquetWeight
	case compression != "":
		return o.Size * compressedWeight
	default:
		return o.Size
	}
}

// Cut divides an object into pieces whose Weight is about size. It reads nothing: each
// piece finds its own first record, or its own row groups. A file that can only
// be decoded, or checked, from its start is one piece.
func Cut(o source.Object, dialect Dialect, size int64) ([]Piece, error) {
	kind, compression, err := dialect.fileType(o.URL)
	if err != nil {
		return nil, err
	}
	count := int64(1)
	if compression == "" && !o.IsCheckedWhole() && (dialect.Encoding == "" || kind == Parquet || kind == Avro) {
		count = max((Weight(o, dialect)+size/2)/size, 1)
	}
	pieces := make([]Piece, count)
	for i := range count {
		pieces[i] = Piece{Object: o, Start: o.Size / count * i, End: o.Size / count * (i + 1), Exact: i == 0}
	}
	pieces[count-1].End = o.Size
	return pieces, nil
}
