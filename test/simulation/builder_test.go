package simulation

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/stage"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/runs"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/replica"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/store/remote"
)

// encode returns the entries that each shard is to sort, and the digest of the rows behind them.
func (c *coordinator) encode() (entries [shards][]entry, rows verify.Digest, err error) {
	planned := codec.New(c.plan.Table, shards)
	emit := func(index int, key, value []byte) {
		entries[codec.ShardOf(key)] = append(entries[codec.ShardOf(key)], entry{index, bytes.Clone(key), bytes.Clone(value)})
	}
	deriver := planned.NewDeriver(slices.DeleteFunc(c.plan.Shuffled(), func(index int) bool { return index == 0 }))
	for _, r := range c.statement.rows {
		key, value := planned.AppendRow(nil, nil, r.values())
		rows.Add(key, value)
		emit(0, key, value)
		c.must(deriver.Derive(key, value, emit))
	}
	if c.plan.IndexBuild {
		err = c.parallel(shards, func(a *actor, id int) error {
			table, err := c.table(a) // the plan's copy may be from before an import
			if err != nil {
				return err
			}
			stored, err := onNode(a, "scan for a build", func(s server) ([]entry, error) { return s.scan(id, table, c.job.Version, 0) })
			for _, e := range stored {
				rows.Add(e.key, e.value)
				a.must(deriver.Derive(e.key, e.value, emit))
			}
			return err
		})
	}
	return entries, rows, err
}

type built struct {
	report     verify.Report
	duplicates int
}

// build takes the steps of bulk's worker for one shard: sort, read back, prepare, look for conflicts.
func (c *coordinator) build(s server, id int, entries []entry) (b built, err error) {
	load := shard.Load{Job: c.job.ID, Epoch: c.job.Epoch, Table: c.job.Table, Version: c.job.Version, IndexBuild: c.plan.IndexBuild}
	winner, err := s.prepared(id, load.ID())
	if err != nil {
		return b, err
	}
	if winner == nil {
		if b, err = c.stage(s, id, entries, &load); err != nil || len(load.Files) == 0 {
			return b, err
		}
		result, err := s.Propose(s.ctx, remote.Proposal{Shard: id, Command: shard.Command{Prepare: &load}})
		if err != nil {
			return b, err
		}
		winner = result.Load
	}
	b = built{}
	s.must(wire.Unmarshal(winner.Report, &b.report))
	taken, err := s.replica(id).Conflicts(s.ctx, load.ID(), 1)
	b.duplicates = len(taken)
	return b, err
}

// stage fills in the load's files and report, unless the entries have duplicates.
func (c *coordinator) stage(s server, id int, entries []entry, load *shard.Load) (b built, err error) {
	table, err := c.table(s.actor)
	if err != nil {
		return b, err
	}
	if len(entries) > 1 && s.strikes("an entry is lost") {
		entries, c.statement.damaged = entries[1:], true
	}
	files, duplicates := c.sort(s.actor, id, entries)
	if duplicates > 0 {
		return built{duplicates: duplicates}, nil
	}
	var staged []shard.LoadFile
	var written []verify.File
	for i, f := range files {
		// The verifier reads only real files.
		file := replica.File{Hash: xxh3.Hash128(f.Bytes()).Bytes(), Size: int64(f.Len())}
		path := filepath.Join(s.dir, string(rune('a'+i)))
		s.must(os.WriteFile(path, f.Bytes(), 0o600))
		for _, n := range s.nodes {
			s.must(n.keep(file, f.Bytes()))
		}
		position, _ := c.plan.Table.Index(f.index)
		staged = append(staged, shard.LoadFile{Index: f.index, Unique: c.plan.Table.Indexes[position].Unique, File: file})
		written = append(written, verify.File{Path: path, Hash: file.Hash})
	}
	claimed := codec.New(table, shards)
	b.report, err = verify.Files(s.ctx, claimed, id, load.Version, written)
	for _, f := range written {
		s.must(os.Remove(f.Path))
	}
	if err == nil && c.plan.IndexBuild {
		var rows []entry
		rows, err = s.scan(id, table, load.Version, 0)
		tally := verify.NewTally(claimed, plan.Built(table, true))
		for _, e := range rows {
			s.must(tally.Add(0, e.key, e.value))
		}
		b.report.Merge(tally.Report())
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
	index schema.IndexID
}

func (*sst) Close() error { return nil }

func (c *coordinator) sort(a *actor, id int, entries []entry) (files []*sst, duplicates int) {
	sorter := stage.NewShard(stage.Config{
		Codec: codec.New(c.plan.Table, shards), Shard: id, Version: c.job.Version,
		Indexes:  plan.Built(c.plan.Table, c.plan.IndexBuild),
		Sort:     runs.Config{Memory: func() int64 { return 1 << 20 }, MaxOpen: func() int { return 2 }},
		FileSize: a.fileSize, MaxFiles: 2,
		Create: func(index schema.IndexID) (io.WriteCloser, error) {
			files = append(files, &sst{index: index})
			return files[len(files)-1], nil
		},
	})
	for _, e := range entries {
		a.must(sorter.Add(e.index, runs.Append(nil, e.key[codec.PrefixLen:], e.value)))
	}
	repeated, err := sorter.Build(a.ctx)
	a.must(err)
	a.must(sorter.Close())
	return files, len(repeated)
}
