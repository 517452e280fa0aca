package worker

import (
	"bytes"
	"context"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/bulk/export"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
)

// Export writes one shard of the recipe's table as files.
const Export = wire.Method[ExportRequest, export.Written]("bulk.export")

// ExportRequest names a shard's snapshot, and the folder that it goes to.
type ExportRequest struct {
	Order
	URL   string
	Spec  export.Spec
	At    mvcc.Timestamp
	Shard int
}

func (s *session) export(ctx context.Context, req ExportRequest) (none export.Written, _ error) {
	testhook.Wait(ctx, "before-export-scan")
	release, err := s.reserve(ctx, export.Memory)
	if err != nil {
		return none, err
	}
	defer release()
	place, err := s.Sources.Under(req.Spec.Profile).Place(req.URL)
	if err != nil {
		return none, err
	}
	if err := req.Spec.CheckBegun(ctx, place); err != nil {
		return none, err
	}
	spool, err := source.NewSpool(s.Dir, s.advance)
	if err != nil {
		return none, err
	}
	defer spool.Close()
	writer := export.NewWriter(req.Spec, s.planned, req.Shard, place, spool)
	if err := s.scanExported(ctx, req, func(rows *columns.Batch) error { return writer.Add(ctx, rows) }); err != nil {
		return none, err
	}
	return writer.Finish(ctx, req.Shard == 0)
}

func (s *session) scanExported(ctx context.Context, req ExportRequest, visit func(*columns.Batch) error) error {
	if req.Spec.Where == nil {
		return s.scanRows(ctx, s.planned, req.At, req.Shard, plan.KeyRange{}, nil, visit)
	}
	selection, err := encode.NewSelection(ctx, s.planned, *req.Spec.Where)
	if err != nil {
		return err
	}
	lo, hi := selection.Span(req.Shard)
	if bytes.Compare(lo, hi) >= 0 {
		return nil
	}
	keys := plan.KeyRange{Lo: lo[codec.PrefixLen:]}
	if rest, bounded := bytes.CutPrefix(hi, lo[:codec.PrefixLen]); bounded {
		keys.Hi = rest
	}
	return s.scanRows(ctx, s.planned, req.At, req.Shard, keys, nil, func(rows *columns.Batch) error {
		return selection.Each(rows, func(matches *columns.Batch, _ int) error { return visit(matches) })
	})
}
