package worker

import (
	"cmp"
	"context"
	"maps"
	"runtime"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/bulk/exchange"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/segments"
)

// MaxCopies is how many of the rows that share a key are named.
const MaxCopies = 10

// locate finds the rows that gave some keys, in so many outputs at a time as the node has cores.
func (s *session) locate(ctx context.Context, req LocateRequest) (copies []Copy, err error) {
	if req.Source.Producer != s.producer && !req.Gone {
		return nil, fault.New(fault.NotFound, "this worker restarted, and no longer has its output")
	}
	wanted, found := map[string]int{}, make([]int, len(req.Keys))
	for i, key := range req.Keys {
		wanted[string(key)] = i
	}
	for outputs := range slices.Chunk(req.Source.Outputs, runtime.GOMAXPROCS(0)) {
		each := make([][]Copy, len(outputs))
		group, ctx := goroutines.NewGroup(ctx)
		for i, output := range outputs {
			group.Go(func() (err error) {
				each[i], err = s.locateIn(yield.Fork(ctx), req, output, wanted)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
		for _, c := range slices.Concat(each...) {
			if found[c.Key]++; found[c.Key] > MaxCopies+1 {
				delete(wanted, string(req.Keys[c.Key]))
			} else {
				copies = append(copies, c)
			}
		}
	}
	return copies, nil
}

// locateIn reads a task again only if its output has one of the keys. That is why entries
// needn't carry their file and line through the shuffle. An index build's entries name their rows.
func (s *session) locateIn(ctx context.Context, req LocateRequest, output plan.OutputID, wanted map[string]int) (copies []Copy, err error) {
	release, err := s.reserve(ctx, readerMemory)
	if err != nil {
		return nil, err
	}
	defer release()
	s.advance(1)

	a, namesRows := req.Tasks[output], !s.recipe.WritesRows()
	var key []byte
	found := map[int]int{}
	match := func(shard, stream int, entries *columns.Batch, row int) (i int, ok bool) {
		key = s.appendKey(key[:0], shard, stream, entries, row)
		if i, ok = wanted[string(key)]; ok {
			found[i]++
		}
		return i, ok && found[i] <= MaxCopies+1
	}
	search := func(e exchange.Entries, entries *columns.Batch) (more bool) {
		for row := range entries.Len {
			if i, ok := match(e.Shard, e.Stream, entries, row); ok && namesRows {
				copies = append(copies, Copy{Key: i, Task: a.ID, Primary: s.planned.DescribePrimary(columns.AppendEntry(nil, entries.Payload(), row))})
			}
		}
		return namesRows || len(found) == 0
	}
	if !req.Gone {
		if err = s.eachEntry(ctx, output, wanted, search); err != nil || namesRows || len(found) == 0 {
			return copies, err
		}
	}

	clear(found)
	streams := encode.NewStreams(s.planned, s.shuffled)
	_, err = s.readTask(ctx, a, func(rows encode.Rows) error {
		if err := cmp.Or(s.pace(ctx, rows.Size), yield.Pause(ctx)); err != nil {
			return err
		}
		return streams.Each(rows.Batch, encode.AnyShard, func(stream int, entries *columns.Batch, shards []uint16) error {
			for row := range entries.Len {
				if i, ok := match(int(shards[row]), stream, entries, row); ok {
					c := Copy{Key: i, Task: a.ID, At: format.Error{Piece: rows.Places[row].Piece, Line: rows.Places[row].Line}}
					if c.Value = s.describe(stream, rows.Batch, row); rows.SourceKey != nil {
						c.Primary = rows.SourceKey(c.At.Line)
					} else if s.shuffled[stream] != 0 {
						c.Primary = s.planned.DescribePrimaryOf(rows.Batch, row)
					}
					copies = append(copies, c)
				}
			}
			return nil
		})
	})
	return copies, err
}

// appendKey appends the whole key of an entry.
func (s *session) appendKey(dst []byte, shard, stream int, entries *columns.Batch, i int) []byte {
	table := s.recipe.Table
	return columns.AppendEntry(codec.AppendPrefix(dst, shard, table.ID, table.Indexes[s.shuffled[stream]].ID), entries.Key(), i)
}

// describe spells a row's values in a stream's index as the file has them, whatever the collation ignores.
func (s *session) describe(stream int, rows *columns.Batch, i int) string {
	row := make([]codec.Value, len(s.recipe.Table.Columns))
	if err := s.planned.DecodeRow(row, s.appendKey(nil, 0, 0, rows, i), columns.AppendEntry(nil, rows.Payload(), i), nil); err != nil {
		return err.Error()
	}
	return s.planned.DescribeRow(s.shuffled[stream], row)
}

// eachEntry visits what an output has in the shards and indexes of some keys.
func (s *session) eachEntry(ctx context.Context, output plan.OutputID, keys map[string]int, visit func(exchange.Entries, *columns.Batch) (more bool)) error {
	shards, indexes := map[int]bool{}, map[schema.IndexID]bool{}
	for key := range keys {
		shards[codec.ShardOf([]byte(key))], indexes[codec.IndexOf([]byte(key))] = true, true
	}
	more := len(keys) > 0
	return s.outputs.Deliver([]plan.OutputID{output}, slices.Collect(maps.Keys(shards)), func(e exchange.Entries) error {
		index := s.shuffled[e.Stream%len(s.shuffled)]
		if deletes := e.Stream >= len(s.shuffled); deletes || !more || !indexes[s.recipe.Table.Indexes[index].ID] {
			return nil
		}
		s.advance(1)
		return segments.Read(ctx, s.planned.Layout(index), []segments.Part{e.Part}, func(entries *columns.Batch, _ []int) error {
			more = more && visit(e, entries)
			return nil
		})
	})
}
