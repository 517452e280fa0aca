package format

import (
	"context"

	"bulkhead/internal/source"
)

func parquetTail(o source.Object) source.Span { return source.Span{End: o.Size} }

func (r *Reader) readParquet(context.Context, Piece) error {
	return fatal(0, "Parquet is not supported yet")
}
