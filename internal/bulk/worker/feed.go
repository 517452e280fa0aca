package worker

import (
	"context"
	"errors"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/export"
	"bulkhead/internal/bulk/netchange"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/slowlink"
	"bulkhead/internal/storage/store"
	"bulkhead/internal/storage/store/remote"
)

// FeedShard finds one shard's part of a changefeed's step. It belongs to no job and needs no fence, since what it writes
// counts only if the feed's owner says so.
const FeedShard = wire.Method[FeedRequest, Fed]("bulk.feedshard")

// FeedRequest names a shard's changes up to a snapshot.
type FeedRequest struct {
	Span  netchange.Span
	At    mvcc.Timestamp
	Shard int
	// Few is how many bytes of changes the reply may hold. More go to the folder at the URL.
	Few  int
	URL  string
	Spec export.Spec
	Try  export.Try
}

// Fed has the changes themselves, or their files.
type Fed struct {
	Few   netchange.Buffer `cbor:",omitzero"`
	Files export.Part      `cbor:",omitzero"`
}

func (w *Worker) feedShard(ctx context.Context, req FeedRequest) (fed Fed, err error) {
	if w.link.Slow() {
		return fed, slowlink.ErrSlow
	}
	testhook.Wait(ctx, "before-feed-scan")
	if req.Span.Earlier == nil {
		if fed, err = w.feedQuickly(ctx, req); !errors.Is(err, netchange.ErrFull) {
			return fed, err
		}
	}
	return w.feedAsJob(w.yielding(ctx), req)
}

// feedQuickly is for no more than a statement's work, which waits neither for memory nor for a turn.
// It is netchange.ErrFull if there is more.
func (w *Worker) feedQuickly(ctx context.Context, req FeedRequest) (fed Fed, _ error) {
	left := req.Few
	pace := func(bytes int) error {
		if left -= bytes; left < 0 {
			return netchange.ErrFull
		}
		return nil
	}
	fed.Few.Limit = req.Few
	err := w.readChanges(yield.Exempt(ctx), req, pace, &fed.Few)
	return fed, err
}

func (w *Worker) feedAsJob(ctx context.Context, req FeedRequest) (fed Fed, _ error) {
	release, err := w.reserve(ctx, export.Memory)
	if err != nil {
		return fed, err
	}
	defer release()
	place, err := w.Sources.Under(req.Spec.Profile).Place(req.URL)
	if err != nil {
		return fed, err
	}
	spool, err := source.NewSpool(w.Dir, func(uint64) {})
	if err != nil {
		return fed, err
	}
	defer spool.Close()
	fed.Few.Limit = req.Few
	files := netchange.NewFiles(ctx, req.Spec, req.Span.Table, req.Try, place, spool)
	pace := func(bytes int) error { return w.unclaimed.admit(ctx, bytes, func() {}) }
	if err := w.readChanges(ctx, req, pace, &netchange.Overflow{Few: &fed.Few, Many: files}); err != nil {
		return fed, err
	}
	testhook.Wait(ctx, "before-feed-file")
	fed.Files, err = files.Finish(false)
	return fed, err
}

func (w *Worker) readChanges(ctx context.Context, req FeedRequest, pace func(int) error, sink netchange.Sink) error {
	table := req.Span.Table
	scan := store.LocalScan{Snapshot: table.Snapshot(req.At), Pace: pace}
	scan.Lo, scan.Hi = codec.IndexBounds(req.Shard, table.ID, schema.PrimaryID)
	switch {
	case req.Span.Since == nil:
		scan.Recount = new(int64)
		return rowScan{LocalScan: scan, table: codec.New(table)}.each(ctx, w.Store, sink.UpsertAll)
	case req.Span.Earlier != nil:
		return netchange.NewReader(req.Span, sink).CompareAll(ctx, w.Store, scan, remote.NewClient(w.Catalog, w.Client))
	}
	return netchange.NewReader(req.Span, sink).ReadWritten(ctx, w.Store, scan)
}
