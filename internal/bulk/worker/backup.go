package worker

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"bulkhead/internal/base/pool"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/backup"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/store"
)

const (
	// BackUp writes one shard of the recipe's table to a backup.
	BackUp = wire.Method[BackUpRequest, []backup.Part]("bulk.backup")
	// RecentHistory returns a page of the records of the recipe's table's loaded files that one shard has got since a timestamp.
	RecentHistory = wire.Method[RecentHistoryRequest, []loaded.Record]("bulk.recenthistory")
	// CheckSlice reads a slice of a backup of the recipe's table, and keeps nothing.
	CheckSlice = wire.Method[CheckSliceRequest, CheckedSlice]("bulk.checkslice")
)

// BackUpRequest names a shard's snapshot, and the backup that it goes to.
type BackUpRequest struct {
	Order
	URL     string
	Profile string `cbor:",omitempty"`
	Token   backup.Token
	At      mvcc.Timestamp
	Shard   int
	// Since, unless nil, is the snapshot of the backup that this one follows.
	Since *shard.Since `cbor:",omitempty"`
}

// RecentHistoryRequest names a shard's snapshot.
type RecentHistoryRequest struct {
	Order
	At, Since mvcc.Timestamp
	Shard     int
	// Lo and Hi span the keys of the records.
	Lo, Hi []byte `cbor:",omitempty" since:"8"`
}

// A page ends with the record that takes it to historyPage bytes.
const historyPage = 256 << 10

// After returns the request for the page that follows its own, if one may.
func (req RecentHistoryRequest) After(page []loaded.Record) (_ RecentHistoryRequest, more bool) {
	size := 0
	for _, record := range page {
		size += record.Size()
	}
	if size < historyPage {
		return req, false
	}
	req.Lo = codec.After(page[len(page)-1].Key)
	return req, true
}

// CheckSliceRequest names a slice of the backup at a URL.
type CheckSliceRequest struct {
	Order
	URL     string
	Profile string `cbor:",omitempty"`
	Slice   backup.Slice
}

// CheckedSlice counts the rows that a restore would store, and the entries of the parts that make them.
type CheckedSlice struct{ Rows, Entries int64 }

func (s *session) backUp(ctx context.Context, req BackUpRequest) ([]backup.Part, error) {
	testhook.Wait(ctx, "before-backup-scan")
	release, err := s.reserve(ctx, readerMemory)
	if err != nil {
		return nil, err
	}
	defer release()
	place, err := s.Sources.Under(req.Profile).Place(req.URL)
	if err != nil {
		return nil, err
	}
	spool, err := source.NewSpool(s.Dir, s.advance)
	if err != nil {
		return nil, err
	}
	defer spool.Close()
	writer := backup.NewWriter(place, req.Token, spool)
	moved := func(bytes int) error {
		s.advance(uint64(bytes))
		return yield.Pause(ctx)
	}
	if req.Since == nil {
		scan := func(visit func(*columns.Batch) error) error {
			return s.scanRows(ctx, s.planned, req.At, req.Shard, plan.KeyRange{}, nil, visit)
		}
		return writer.WriteShard(ctx, s.planned.Layout(0), req.Shard, scan, moved)
	}
	deletions, err := source.NewSpool(s.Dir, s.advance)
	if err != nil {
		return nil, err
	}
	defer deletions.Close()
	changes := func(visit func(key, payload []byte, live bool) error) error {
		scan := s.wholeShard(ctx, s.planned.Schema, req.At, req.Shard)
		return s.Store.ScanChanges(ctx, scan, *req.Since, func(key, payload []byte, live bool) error {
			return visit(key[codec.PrefixLen:], payload, live)
		})
	}
	return writer.WriteChanges(ctx, s.planned, req.Shard, changes, deletions, moved)
}

func (s *session) recentHistory(ctx context.Context, req RecentHistoryRequest) (records []loaded.Record, _ error) {
	table := s.planned.Schema
	scan := s.wholeShard(ctx, table, req.At, req.Shard)
	prefix := codec.AppendPrefix(nil, req.Shard, table.ID, schema.LoadedFilesID)
	scan.Lo, scan.Hi = slices.Concat(prefix, req.Lo), slices.Concat(prefix, req.Hi)
	since := shard.Since{Snapshot: mvcc.Snapshot{At: req.Since}, Settled: req.Since, NoDeletions: true}
	size := 0
	err := s.Store.ScanChanges(ctx, scan, since, func(key, payload []byte, live bool) error {
		if !live {
			return nil
		}
		record := loaded.Record{Key: bytes.Clone(key[codec.PrefixLen:]), Value: bytes.Clone(payload)}
		if records, size = append(records, record), size+record.Size(); size >= historyPage {
			return errPageIsFull
		}
		return nil
	})
	if errors.Is(err, errPageIsFull) {
		return records, nil
	}
	return records, err
}

var errPageIsFull = errors.New("the page is full")

// wholeShard is the scan of all of a table's rows on a shard, at the job's pace.
func (s *session) wholeShard(ctx context.Context, table *schema.Table, at mvcc.Timestamp, shard int) store.LocalScan {
	scan := store.LocalScan{Snapshot: table.Snapshot(at), Pace: func(n int) error { return s.pace(ctx, n) }}
	scan.Lo, scan.Hi = codec.IndexBounds(shard, table.ID, schema.PrimaryID)
	return scan
}

// admitSlice returns a reader once the node has the memory for a slice. Those with very long rows take turns, as such
// files do.
func (s *session) admitSlice(
	ctx context.Context, url, profile string, slice *backup.Slice,
) (reader backup.SliceReader, release func(), err error) {
	reader = backup.SliceReader{Table: s.planned, Scratch: s.Dir, Read: func(size, _ int) error {
		s.advance(uint64(size)) // most of what is read may be superseded
		return yield.Pause(ctx)
	}}
	reader.Place, err = s.Sources.Under(profile).Place(url)
	if err != nil || slice.Memory() <= readerMemory {
		return reader, func() {}, err
	}
	lease := s.Sources.NewLease()
	return reader, func() {
		pool.SweepAfter(slice.LargestPage())
		lease.Release()
	}, lease.Grow(ctx, int64(slice.Memory()))
}

func (s *session) checkSlice(ctx context.Context, req CheckSliceRequest) (checked CheckedSlice, err error) {
	reader, release, err := s.admitSlice(ctx, req.URL, req.Profile, &req.Slice)
	if err != nil {
		return checked, err
	}
	defer release()
	checked.Entries, err = reader.Rows(ctx, req.Slice, func(rows *columns.Batch) error {
		checked.Rows += int64(rows.Len)
		return s.pace(ctx, columns.Size(rows.Columns))
	})
	return checked, err
}
