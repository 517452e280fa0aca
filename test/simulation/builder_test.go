package simulation

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/build"
	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/segments"
	"bulkhead/internal/data/sorting"
	"bulkhead/internal/storage/replica"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/store/remote"
)

// encoded is the entries that each shard is to sort, and what verification is to find in them.
type encoded struct {
	entries, deletions [shards][]entry
	keeps              [shards]bool
	rows               verify.Digest
	scanned, removed   verify.Report
}

// encode takes the steps of a worker's tasks.
func (c *coordinator) encode() (e encoded, err error) {
	planned, shuffled := codec.New(c.plan.Table), c.plan.Shuffled()
	cut := func(a *actor, key, value []byte) *columns.Batch {
		var cutter columns.Cutter
		cutter.Add(key[codec.PrefixLen:], value)
		rows := cutter.Cut(planned.Layout(0))
		a.must(planned.NewBackfiller(nil).Fill(context.Background(), rows))
		return rows
	}
	send := func(a *actor, rows *columns.Batch, shard int, into *[shards][]entry) *columns.Batch {
		a.must(encode.NewStreams(planned, shuffled).Each(rows, shard, func(stream int, b *columns.Batch, to []uint16) error {
			key := columns.AppendEntry(make([]byte, codec.PrefixLen), b.Key(), 0)
			into[to[0]] = append(into[to[0]], entry{shuffled[stream], key, columns.AppendEntry(nil, b.Payload(), 0)})
			return nil
		}))
		return rows
	}
	add := func(a *actor, key, value []byte, shard int) *columns.Batch {
		return send(a, cut(a, key, value), shard, &e.entries)
	}
	added, err := c.correct(&e.keeps, func(a *actor, table *codec.Table, stored entry, shard int) {
		rows, removal := cut(a, stored.key, stored.value), encode.NewRemoval(table, shard)
		a.must(removal.Reduce(context.Background(), rows))
		send(a, rows, shard, &e.deletions)
		e.removed.Merge(removal.Report())
	})
	for _, r := range added {
		key, value := planned.AppendRow(nil, nil, r.values())
		e.rows.Merge(new(verify.Hasher).Rows(add(c.actor, key, value, encode.AnyShard)))
	}
	for id, keeps := range e.keeps {
		sent := len(e.entries[id])
		e.entries[id] = slices.DeleteFunc(e.entries[id], func(sent entry) bool { return keeps && sent.index == 0 })
		if e.keeps[id] = len(e.entries[id]) < sent; e.keeps[id] {
			c.count("draft kept")
		}
	}
	if !c.plan.WritesRows() {
		err = c.parallel(shards, func(a *actor, id int) error {
			table, err := c.table(a) // the plan's copy may be from before an import
			if err != nil {
				return err
			}
			stored, err := onNode(a, "scan for a build", func(s server) ([]entry, error) { return s.scan(id, table, c.job.Version, 0) })
			tally := verify.NewLoadTally(codec.New(table), id, c.plan.Fills(table))
			for _, row := range stored {
				if c.inSlice(a.decode(planned, row)[idColumn]) {
					a.must(tally.Want(add(a, row.key, row.value, id)))
				}
			}
			e.scanned.Merge(tally.Report())
			return err
		})
	}
	return e, err
}

type built struct {
	report     verify.Report
	duplicates int
	rivals     []uint64
}

// build takes the steps of bulk's worker for one shard: sort, read back, prepare, look for conflicts.
func (c *coordinator) build(s server, id int, e *encoded) (b built, err error) {
	load := shard.Load{Job: c.job.ID, Epoch: c.job.Epoch, Table: c.job.Table, Version: c.job.Version, IndexBuild: !c.plan.WritesRows()}
	load.Shared, load.Draft, load.KeepsDraft = c.job.Shared, c.plan.Pass == plan.DraftPass, e.keeps[id]
	load.Inline = load.Shared && c.plan.Removes == nil && c.statement.onDuplicate == "" && c.job.ID%3 > 0
	winner, err := s.prepared(id, load.ID())
	if err != nil {
		return b, err
	}
	if winner == nil {
		if b, err = c.stage(s, id, e.entries[id], e.deletions[id], &load); err != nil || b.duplicates > 0 || len(load.Files) == 0 && !load.KeepsDraft {
			return b, err
		}
		result, err := s.Propose(s.ctx, remote.Proposal{Shard: id, Command: shard.Command{Prepare: &load}})
		if err != nil {
			return b, err
		}
		winner = result.Load
	}
	b = built{}
	if s.must(wire.Unmarshal(winner.Report, &b.report)); winner.KeepsDraft && winner.DraftReport != nil {
		var kept verify.Report
		s.must(wire.Unmarshal(winner.DraftReport, &kept))
		b.report.Merge(kept)
	}
	if err := s.ReadBarrier(s.ctx, id); err != nil {
		return b, err
	}
	if b.rivals, err = c.rivalsOn(s, id, winner); err != nil {
		return b, err
	}
	taken, err := s.replica(id).Conflicts(s.ctx, load.ID(), 100)
	if fault.Is(err, fault.Corrupt) && len(c.plan.Table.UnfinishedIndexes()) > 0 || c.blame(taken) != nil {
		return b, errUnfinishedIndex
	}
	b.duplicates = len(taken)
	if len(taken) > 0 && c.plan.NeedsDraft() && codec.IndexOf(taken[0]) == schema.PrimaryID {
		c.statement.metPrimaryKeyAt = append(c.statement.metPrimaryKeyAt, load.Version)
	}
	return b, err
}

// stage fills in the load's files and report, unless the entries have duplicates.
func (c *coordinator) stage(s server, id int, entries, deletions []entry, load *shard.Load) (b built, err error) {
	table, err := c.table(s.actor)
	if err != nil {
		return b, err
	}
	if len(entries) > 1 && s.strikes("an entry is lost") {
		entries, c.statement.damaged = entries[1:], true
	}
	if len(deletions) > 1 && s.strikes("an entry is lost") {
		deletions, c.statement.damaged = deletions[1:], true
	}
	files, duplicates := c.sort(s.actor, id, entries, false, load.Inline)
	deleting, deletedTwice := c.sort(s.actor, id, deletions, true, load.Inline)
	files = append(files, deleting...)
	if err := c.blame(slices.Concat(duplicates, deletedTwice)); err != nil || len(duplicates) > 0 {
		return built{duplicates: len(duplicates)}, err
	}
	var staged []shard.LoadFile
	var written []verify.File
	for i, f := range files {
		file := replica.File{Hash: xxh3.Hash128(f.Bytes()).Bytes(), Size: int64(f.Len())}
		if c.job.ID%2 == 0 { // or every load with deletions would be linked unpacked
			file.Size += 1 << 20
		}
		var path string
		if load.Inline {
			load.Contents = append(load.Contents, f.Bytes())
		} else {
			path = filepath.Join(s.dir, string(rune('a'+i))) // the verifier reads only real files
			s.must(os.WriteFile(path, f.Bytes(), 0o600))
			for _, n := range s.nodes {
				s.must(n.keep(file, f.Bytes()))
			}
		}
		position, _ := c.plan.Table.Index(f.index)
		staged = append(staged, shard.LoadFile{Index: f.index, Unique: c.plan.Table.Indexes[position].Unique, Deletes: f.deletes, File: file})
		written = append(written, verify.File{Path: path, Content: f.Bytes(), Hash: file.Hash, Deletes: f.deletes})
	}
	claimed := codec.New(table)
	b.report, err = verify.Files(s.ctx, claimed, id, load.Version, written)
	for _, f := range written {
		s.must(os.RemoveAll(f.Path))
	}
	if err != nil {
		return b, err
	}
	load.Files = staged
	load.Report, err = wire.Marshal(b.report)
	return b, err
}

type sst struct {
	bytes.Buffer
	index   schema.IndexID
	deletes bool
}

func (*sst) Close() error { return nil }

func (c *coordinator) sort(a *actor, id int, entries []entry, deletes, inline bool) (files []*sst, duplicates [][]byte) {
	indexes := c.plan.Fills(c.plan.Table)
	if c.plan.Pass == plan.DraftPass {
		indexes = c.plan.DraftIndexes()
	}
	sorter := build.NewShard(build.Config{
		Codec: codec.New(c.plan.Table), Shard: id, Version: c.job.Version,
		Indexes: indexes, Deletes: deletes, Inline: inline,
		Sort:     sorting.Config{Memory: func() int64 { return 1 << 20 }, MaxOpen: func() int { return 2 }},
		FileSize: a.fileSize, MaxFiles: 2,
		Create: func(index schema.IndexID) (io.WriteCloser, error) {
			files = append(files, &sst{index: index, deletes: deletes})
			return files[len(files)-1], nil
		},
	})
	for _, e := range entries {
		var cutter columns.Cutter
		layout := codec.New(c.plan.Table).Layout(e.index)
		cutter.Add(e.key[codec.PrefixLen:], e.value)
		w := segments.NewWriter(layout, 1)
		w.Add(cutter.Cut(layout), []uint16{0})
		a.must(sorter.Add(a.ctx, e.index, w.Seal().Part(0), false))
	}
	repeated, err := sorter.Build(a.ctx)
	a.must(err)
	a.must(sorter.Close())
	return files, repeated
}
