package verify

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
)

// File is a staged SST.
type File struct {
	// Path, Content and Held are as in packed.File.
	Path    string
	Content []byte
	Held    *io.SectionReader
	// Hash is the xxh3-128 of its bytes, under which it will be published.
	Hash [16]byte
	// Deletes is set for a run of deletions.
	Deletes bool
	// Restored is set for rows of a backup. They keep the generated values that they had, even ones that are outdated.
	Restored bool
}

// Files reads back all the files of one load on one shard. From the rows in them
// it derives what every index of c's table should hold, whichever indexes were
// built. It fails with fault.Corrupt unless each file has its hash, holds one
// index of this shard at this version, ascends, and overlaps no other. Deletions are judged alike, among themselves.
func Files(ctx context.Context, c *codec.Table, shard int, version mvcc.Timestamp, files []File) (Report, error) {
	deletions := slices.DeleteFunc(slices.Clone(files), func(f File) bool { return !f.Deletes })
	report, err := readAll(ctx, c, shard, version, slices.DeleteFunc(slices.Clone(files), func(f File) bool { return f.Deletes }))
	if err != nil || len(deletions) == 0 {
		return report, err
	}
	deleted, err := readAll(ctx, c, shard, version, deletions)
	report.Deleted = &deleted
	return report, err
}

func readAll(ctx context.Context, c *codec.Table, shard int, version mvcc.Timestamp, files []File) (Report, error) {
	r := readBack{codec: c, shard: shard, version: version, tally: NewLoadTally(c, shard, nil), generator: c.NewGenerator()}
	spans := make([]span, len(files))
	for i, file := range files {
		var err error
		if spans[i], err = r.file(ctx, file); err != nil {
			return Report{}, fmt.Errorf("verification failed on shard %d of %s, file %x: %w", shard, c.Schema.Name, file.Hash[:6], err)
		}
	}
	slices.SortFunc(spans, func(a, b span) int { return bytes.Compare(a.first, b.first) })
	for i := 1; i < len(spans); i++ {
		if bytes.Compare(spans[i-1].last, spans[i].first) >= 0 {
			return Report{}, damaged("verification failed on shard %d of %s: two files overlap at key %.64x", shard, c.Schema.Name, spans[i].first)
		}
	}
	return r.tally.Report(), nil
}

type readBack struct {
	codec     *codec.Table
	shard     int
	version   mvcc.Timestamp
	tally     *LoadTally
	generator *codec.Generator // or nil
}

// span is the range of a file's user keys.
type span struct{ first, last []byte }

func (r *readBack) file(ctx context.Context, file File) (span, error) {
	var index int
	run, hash, err := packed.ReadBack(packed.File{Path: file.Path, Content: file.Content, Held: file.Held}, func(run *packed.Run) (_ columns.Layout, err error) {
		index, err = r.indexOf(run)
		return r.codec.Layout(index), err
	}, func(batch *columns.Batch) error {
		if r.generator != nil && index == 0 && !file.Deletes && !file.Restored {
			if err := r.checkGenerated(batch); err != nil {
				return err
			}
		}
		return cmp.Or(r.tally.Have(index, batch), yield.Pause(ctx))
	})
	if err != nil {
		return span{}, err
	} else if hash != file.Hash {
		return span{}, damaged("its bytes have the hash %x", hash)
	} else if run.Deletes() != file.Deletes {
		return span{}, damaged("it would add what it is to delete, or the reverse")
	}
	return span{slices.Concat(run.Prefix(), run.First), slices.Concat(run.Prefix(), run.Last)}, nil
}

// indexOf returns the position of the index that a run of this load belongs to.
func (r *readBack) indexOf(run *packed.Run) (int, error) {
	if run.Version() != r.version {
		return 0, damaged("it has version %d, not the load's", run.Version())
	}
	t := r.codec.Schema
	for position, index := range t.Indexes {
		if bytes.Equal(run.Prefix(), codec.AppendPrefix(nil, r.shard, t.ID, index.ID)) {
			return position, nil
		}
	}
	return 0, damaged("its prefix %x belongs to no index of the table on this shard", run.Prefix())
}

func damaged(format string, args ...any) error { return fault.New(fault.Corrupt, format, args...) }
