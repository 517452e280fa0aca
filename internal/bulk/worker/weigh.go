package worker

import (
	"context"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/pages"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/store"
)

// Weigh returns the bytes that the rows of one shard of a copy's source take.
var Weigh = wire.Method[WeighRequest, uint64]("bulk.weigh")

// WeighRequest goes to a replica of the shard.
type WeighRequest struct {
	Source *plan.CopyRows
	Shard  int
	// Packed has it read the rows, and pack the columns that are copied. Otherwise
	// it answers at once with their room in the store, which includes old versions.
	Packed bool
}

func (w *Worker) weigh(ctx context.Context, req WeighRequest) (size uint64, err error) {
	table := codec.New(req.Source.Table)
	scan := store.LocalScan{Snapshot: table.Schema.Snapshot(req.Source.At), Fields: table.Fields(0, req.Source.Needed())}
	if scan.Lo, scan.Hi = codec.IndexBounds(req.Shard, table.Schema.ID, schema.PrimaryID); !req.Packed {
		return w.Store.IndexBytes(ctx, scan)
	}
	var page []byte
	builder := pages.NewBuilder(table.Layout(0))
	err = w.Store.ScanBatches(w.yielding(ctx), scan, table.Layout(0), func(rows *columns.Batch) error {
		for i, copied := range scan.Fields {
			if c := &rows.Payload()[i]; !copied {
				*c = columns.Column{Field: c.Field}
			}
		}
		return pages.Split(rows, func(part *columns.Batch, bytes int) error {
			page = builder.Pack(page[:0], part, bytes)
			size += uint64(len(page))
			return nil
		})
	})
	return size, err
}
