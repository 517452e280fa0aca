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

type toolbox struct {
	cutter  columns.Cutter
	hasher  verify.Hasher
	origins [columns.BatchLen]int64
}

var toolboxes = sync.Pool{New: func() any { return new(toolbox) }}

// packer makes the files of one shard, and reads them back.
type packer struct {
	table *codec.Table
	shard int
	unbundled
	load   store.Load
	result stageResult
}

func (p *packer) pack(ctx context.Context, req *stageOrder, entries bundle) (err error) {
	p.load = store.Load{Job: req.Hold.Job, Epoch: req.Hold.Epoch, Table: req.Table, Version: req.Version, Shared: true, Inline: true}
	if p.unbundled, err = entries.open(req.Reads); err != nil {
		return err
	}
	for _, read := range p.readOf {
		p.load.ReadAt = max(p.load.ReadAt, read.At)
	}
	if p.result.Blame.Clashes = p.clashes(); p.result.Blame.namesAny() {
		return nil
	}
	isSplit := splitRenewals(p.files)
	for _, f := range slices.SortedFunc(maps.Keys(p.files), compareFiles) {
		if f.position() >= len(p.table.Schema.Indexes) || f.operation() > guards {
			return errMalformed
		}
		content, err := p.packFile(f)
		if err != nil {
			return err
		}
		index := p.table.Schema.Indexes[f.position()]
		p.load.Contents, p.load.Files = append(p.load.Contents, content), append(p.load.Files, store.LoadFile{
			Index: index.ID, Unique: index.Unique, Deletes: f.operation() == deletes, Aside: f.operation() == guards, Plain: isSplit && f.operation() <= renews,
			File: replica.File{Hash: xxh3.Hash128(content).Bytes(), Size: int64(len(content))},
		})
	}
	p.result.Report, err = readBack(ctx, p.table, p.shard, &p.load)
	return err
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

func (p *packer) packFile(f file) ([]byte, error) {
	var content inMemory
	config := build.Config{Codec: p.table, Shard: p.shard, Version: p.load.Version, Inline: true, MaxFiles: 1, Deletes: f.operation() == deletes}
	config.Create = func(schema.IndexID) (io.WriteCloser, error) { return &content, nil }
	tools := toolboxes.Get().(*toolbox)
	defer toolboxes.Put(tools)
	left := p.files[f]
	err := build.Sorted(config, f.position(), func(add func(*columns.Batch) error) error {
		return eachBatch(&tools.cutter, p.table.Layout(f.position()), left, func(entries *columns.Batch) error {
			if f == fileOf(adds, 0) || f == fileOf(renews, 0) {
				p.stamp(tools, entries, left)
			}
			left = left[entries.Len:]
			return add(entries)
		})
	})
	return content.Bytes(), err
}

// stamp makes the rows' origins those of their jobs, which had no ids when they were routed.
func (p *packer) stamp(tools *toolbox, rows *columns.Batch, from []row) {
	p.result.Received.Merge(tools.hasher.Rows(rows))
	origins := p.table.ProvenanceOf(rows).Origins
	for i, origin := range origins.Numbers[:rows.Len] {
		tools.origins[i] = origin + from[i].shift
	}
	*origins = columns.Column{Field: columns.Number, Numbers: tools.origins[:rows.Len]}
	p.result.Stamped.Merge(tools.hasher.Rows(rows))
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
