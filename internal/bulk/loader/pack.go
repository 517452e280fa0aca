package loader

import (
	"bytes"
	"context"
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/bulk/build"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/replica"
	"bulkhead/internal/storage/store"
)

// mostPlainDeletions bounds those of a shard that are linked unpacked, with the entries that take their keys.
// As runs they would lie among the keys of others, so every read would open them until they were purged.
const mostPlainDeletions = 4096

type inMemory struct{ bytes.Buffer }

func (*inMemory) Close() error { return nil }

var cutters = sync.Pool{New: func() any { return new(columns.Cutter) }}

// pack makes the files of one of a request's shards, and reads them back.
func pack(ctx context.Context, table *codec.Table, req stageRequest, i int) (load store.Load, _ verify.Report, _ error) {
	load = store.Load{
		Job: req.Hold.Job, Epoch: req.Hold.Epoch, Table: req.Table, Version: req.Version, ReadAt: req.Read.At, Shared: true, Inline: true,
	}
	files, err := req.Parts[i].files()
	if err != nil {
		return load, verify.Report{}, err
	}
	isSplit := splitRenewals(files)
	config := build.Config{Codec: table, Shard: req.Shards[i], Version: req.Version, Inline: true, MaxFiles: 1}
	for _, f := range slices.Sorted(maps.Keys(files)) {
		if f.position() >= len(table.Schema.Indexes) {
			return load, verify.Report{}, errMalformed
		}
		config.Deletes = f.operation() == deletes
		content, err := packFile(config, f.position(), files[f])
		if err != nil {
			return load, verify.Report{}, err
		}
		index := table.Schema.Indexes[f.position()]
		load.Contents, load.Files = append(load.Contents, content), append(load.Files, store.LoadFile{
			Index: index.ID, Unique: index.Unique, Deletes: config.Deletes, Aside: f.operation() == guards, Plain: isSplit && f.operation() <= renews,
			File: replica.File{Hash: xxh3.Hash128(content).Bytes(), Size: int64(len(content))},
		})
	}
	report, err := readBack(ctx, table, req.Shards[i], &load)
	return load, report, err
}

// splitRenewals gives files of their own to the entries whose keys are deleted, if there are some and they are few.
// So a few corrections do not keep all the other rows of their tick from being packed.
func splitRenewals(files map[file][]row) bool {
	deletions := 0
	for f, entries := range files {
		if f.operation() == deletes {
			deletions += len(entries)
		}
	}
	if deletions == 0 || deletions > mostPlainDeletions {
		return false
	}
	for _, f := range slices.Collect(maps.Keys(files)) {
		if f.operation() != adds {
			continue
		}
		deleted, renewals := files[fileOf(deletes, f.position())], fileOf(renews, f.position())
		files[f] = slices.DeleteFunc(files[f], func(entry row) bool {
			_, isRenewal := slices.BinarySearchFunc(deleted, entry, compareKeys)
			if isRenewal {
				files[renewals] = append(files[renewals], entry)
			}
			return isRenewal
		})
		if len(files[f]) == 0 {
			delete(files, f)
		}
	}
	return true
}

func packFile(config build.Config, position int, entries []row) ([]byte, error) {
	var content inMemory
	config.Create = func(schema.IndexID) (io.WriteCloser, error) { return &content, nil }
	cutter := cutters.Get().(*columns.Cutter)
	defer cutters.Put(cutter)
	err := build.Sorted(config, position, func(add func(*columns.Batch) error) error {
		return eachBatch(cutter, config.Codec.Layout(position), entries, add)
	})
	return content.Bytes(), err
}

// readBack takes the plain files and the others apart, since their keys lie among each other's.
func readBack(ctx context.Context, table *codec.Table, shard int, load *store.Load) (all verify.Report, _ error) {
	for _, plain := range []bool{true, false} {
		var files []verify.File
		for i, f := range load.Files {
			if f.Plain == plain && !f.Aside {
				files = append(files, verify.File{Content: load.Contents[i], Hash: f.Hash, Deletes: f.Deletes})
			}
		}
		if len(files) == 0 {
			continue
		}
		report, err := verify.Files(ctx, table, shard, load.Version, files)
		if err != nil {
			return all, err
		}
		all.Merge(report)
	}
	return all, nil
}
