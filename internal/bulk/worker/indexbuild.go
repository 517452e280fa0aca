package worker

import (
	"context"
	"errors"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/pages"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/store"
)

// What an index build asks of a replica, before its first slice and after its last.
const (
	// Survey sizes up one shard of the table, and reads little of it.
	Survey = wire.Method[SurveyRequest, Surveyed]("bulk.survey")
	// DigestEntries digests the entries of some indexes on a shard, and those that its rows call for.
	// It fails if a row breaks an unproven constraint.
	DigestEntries = wire.Method[CheckIndexesRequest, verify.Report]("bulk.digestentries")
	// ProbeIndex is Check with a probe.
	ProbeIndex = wire.Method[CheckIndexesRequest, verify.Findings]("bulk.probeindex")
)

// SurveyRequest has the table with its new indexes write-only.
type SurveyRequest struct {
	Table         *schema.Table
	Snapshot      mvcc.Snapshot
	Shard, Ranges int
}

// Surveyed cuts the shard's rows into ranges.
type Surveyed struct {
	shard.Split
	// IndexBytes estimates the room that the entries of those rows will take.
	IndexBytes uint64
}

// CheckIndexesRequest belongs to a job, so that the job's heartbeat moves during a long check.
type CheckIndexesRequest struct {
	Order
	Check CheckRequest
}

func (w *Worker) survey(ctx context.Context, req SurveyRequest) (found Surveyed, err error) {
	const sampleBytes = 1 << 20
	table, indexes := codec.New(req.Table), req.Table.UnfinishedIndexes()
	scan := store.LocalScan{Snapshot: req.Snapshot}
	scan.Lo, scan.Hi = codec.IndexBounds(req.Shard, req.Table.ID, schema.PrimaryID)
	indexed := verify.NewLoadTally(table, req.Shard, indexes).Columns()
	if found.Split, err = w.Store.Split(ctx, scan, req.Ranges); err != nil {
		return found, err
	}

	var sampled, read, packed uint64
	backfiller := table.NewBackfiller(indexed)
	err = w.Store.ScanBatches(ctx, scan, table.Layout(0), func(rows *columns.Batch) error {
		return backfiller.Each(ctx, rows, func(rows *columns.Batch) error {
			for _, index := range indexes {
				packed += packedSize(table.Layout(index), table.NewDeriver(index).Derive(rows))
			}
			sampled += uint64(rows.Len)
			read += uint64(columns.Size(rows.Columns))
			if read >= sampleBytes {
				return errEnough
			}
			return nil
		})
	})
	if errors.Is(err, errEnough) {
		err = nil
	}
	found.IndexBytes = packed * uint64(found.Keys) / max(sampled, 1)
	return found, err
}

func packedSize(layout columns.Layout, entries *columns.Batch) (size uint64) {
	builder := pages.NewBuilder(layout)
	_ = pages.Split(entries, func(part *columns.Batch, bytes int) error {
		size += uint64(len(builder.Pack(nil, part, bytes)))
		return nil
	})
	return size
}

func (s *session) digestEntries(ctx context.Context, req CheckIndexesRequest) (report verify.Report, err error) {
	testhook.Wait(ctx, "before-index-check")
	err = s.withChecker(ctx, req.Check, func(c *checker) error {
		if err := c.proveGenerated(); err != nil {
			return err
		}
		if err := c.prove(); err != nil || len(req.Check.Indexes) == 0 {
			return err
		}
		c.skipsFilters = true // they were checked when their files were read back
		if err := c.run(); err != nil {
			return err
		}
		if report = c.Report; len(c.Problems) > 0 {
			return fault.New(fault.Corrupt, "verification failed, so nothing was published: %s", c.Problems[0])
		}
		return nil
	})
	return report, err
}

func (s *session) probeIndex(ctx context.Context, req CheckIndexesRequest) (found verify.Findings, err error) {
	err = s.withChecker(ctx, req.Check, func(c *checker) error {
		err := c.run()
		found = c.Findings
		return err
	})
	return found, err
}

// withChecker waits for the memory to scan.
func (s *session) withChecker(ctx context.Context, req CheckRequest, use func(*checker) error) error {
	release, err := s.reserve(ctx, readerMemory)
	if err != nil {
		return err
	}
	defer release()
	return use(s.newChecker(ctx, req))
}
