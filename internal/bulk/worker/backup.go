package worker

import (
	"context"

	"bulkhead/internal/base/pool"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/backup"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
)

const (
	// BackUp writes one shard of the recipe's table to a backup.
	BackUp = wire.Method[BackUpRequest, []backup.Part]("bulk.backup")
	// CheckPart reads a part of a backup of the recipe's table, and keeps nothing.
	CheckPart = wire.Method[CheckPartRequest, struct{}]("bulk.checkpart")
)

// BackUpRequest names a shard's snapshot, and the backup that it goes to.
type BackUpRequest struct {
	Order
	URL   string
	Token backup.Token
	At    mvcc.Timestamp
	Shard int
}

// CheckPartRequest names a part of the backup at a URL.
type CheckPartRequest struct {
	Order
	URL  string
	Part backup.Part
}

func (s *session) backUp(ctx context.Context, req BackUpRequest) ([]backup.Part, error) {
	testhook.Wait(ctx, "before-backup-scan")
	release, err := s.reserve(ctx, readerMemory)
	if err != nil {
		return nil, err
	}
	defer release()
	place, err := s.Sources.Place(req.URL)
	if err != nil {
		return nil, err
	}
	spool, err := source.NewSpool(s.Dir, s.advance)
	if err != nil {
		return nil, err
	}
	defer spool.Close()
	writer := backup.NewWriter(place, req.Token, spool)
	scan := func(visit func(*columns.Batch) error) error {
		return s.scanRows(ctx, s.planned, req.At, req.Shard, plan.KeyRange{}, nil, visit)
	}
	return writer.WriteShard(ctx, s.planned.Layout(0), req.Shard, scan, func(bytes int) error {
		s.advance(uint64(bytes))
		return yield.Pause(ctx)
	})
}

// admitPart returns a part's place once the node has the memory to read it. Parts with very long rows take turns, as such files do.
func (s *session) admitPart(ctx context.Context, url string, part *backup.Part) (_ source.Place, release func(), _ error) {
	const copies = 6 // the frame, its literals, its columns, and the segments that they go into
	place, err := s.Sources.Place(url)
	if err != nil || part.LargestPage*copies <= readerMemory {
		return place, func() {}, err
	}
	lease := s.Sources.NewLease()
	return place, func() {
		pool.SweepAfter(part.LargestPage)
		lease.Release()
	}, lease.Grow(ctx, int64(part.LargestPage)*copies)
}

func (s *session) checkPart(ctx context.Context, req CheckPartRequest) (struct{}, error) {
	place, release, err := s.admitPart(ctx, req.URL, &req.Part)
	if err != nil {
		return struct{}{}, err
	}
	defer release()
	return struct{}{}, req.Part.Read(ctx, place, s.planned.Layout(0), func(page backup.Page) error {
		if err := s.pace(ctx, page.Size); err != nil {
			return err
		}
		return yield.Pause(ctx)
	})
}
