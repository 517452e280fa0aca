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
	var part int64 // a Parquet file's pieces are not where its parts are
	if kind != Parquet {
		part = o.PartSize()
	}
	count := int64(1)
	if compression == "" && (part > 0 || !o.IsCheckedWhole()) && (dialect.Encoding == "" || kind == Parquet || kind == Avro) {
		count = max((Weight(o, dialect)+size/2)/max(size, 1), 1)
	}
	step := o.Size / count
	if part > 0 && count > 1 {
		step = max((step+part/2)/part, 1) * part
		count = (o.Size + step - 1) / step
	}
	pieces := make([]Piece, count)
	for i := range count {
		pieces[i] = Piece{Object: o, Start: step * i, End: step * (i + 1), Exact: i == 0}
	}
	pieces[count-1].End = o.Size
	return pieces, nil
}
