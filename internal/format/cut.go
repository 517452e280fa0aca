package format

import (
	"bulkhead/internal/source"
)

// Cut divides an object into pieces of about size bytes. It reads nothing: each
// piece finds its own first record, or its own row groups. A file that can only
// be decoded from its start is one piece.
func Cut(o source.Object, dialect Dialect, size int64) ([]Piece, error) {
	kind, compression, err := dialect.fileType(o.URL)
	if err != nil {
		return nil, err
	}
	count := int64(1)
	if compression == "" && (dialect.Encoding == "" || kind == Parquet) {
		count = max((o.Size+size/2)/size, 1)
	}
	pieces := make([]Piece, count)
	for i := range count {
		pieces[i] = Piece{Object: o, Start: o.Size / count * i, End: o.Size / count * (i + 1), Exact: i == 0}
	}
	pieces[count-1].End = o.Size
	return pieces, nil
}
