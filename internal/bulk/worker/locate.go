package worker

import (
	"context"
	"maps"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/shuffle"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/runs"
)

// MaxCopies is how many places of one duplicate an error names.
const MaxCopies = 10

// locate reads again only the tasks whose output has one of the keys. That is
// why entries needn't carry their file and line through the shuffle.
func (s *session) locate(ctx context.Context, req LocateRequest) (copies []Copy, err error) {
	if req.Source.Holder != s.holder {
		return nil, fault.New(fault.NotFound, "this worker restarted, and no longer has its output")
	}
	release, err := s.reserve(ctx, readerMemory)
	if err != nil {
		return nil, err
	}
	defer release()
	wanted, found := map[string]int{}, make([]int, len(req.Keys))
	for i, key := range req.Keys {
		wanted[string(key)] = i
	}
	for _, output := range req.Source.Outputs {
		s.work.Add(1)
		if has, err := s.holdsAny(output, wanted); err != nil {
			return nil, err
		} else if !has {
			continue
		}
		s.mu.Lock()
		a := s.finished[output].assignment
		s.mu.Unlock()
		_, err := s.readFiles(ctx, a, func(from *rows, stream int, key, _ []byte) error {
			if i, ok := wanted[string(key)]; ok {
				at := format.Error{Piece: from.piece, Line: from.line}
				copies = append(copies, Copy{Key: i, Task: a.Task, At: at, Value: s.planned.DescribeRow(s.shuffled[stream], from.row)})
				if found[i]++; found[i] > MaxCopies {
					delete(wanted, string(key))
				}
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return copies, nil
}

func (s *session) holdsAny(output int, keys map[string]int) (has bool, err error) {
	shards := map[int]bool{}
	for key := range keys {
		shards[codec.ShardOf([]byte(key))] = true
	}
	table := s.recipe.Table
	err = s.outputs.Deliver([]int{output}, slices.Collect(maps.Keys(shards)), func(frame shuffle.Frame) error {
		whole := codec.AppendPrefix(nil, frame.Shard, table.ID, table.Indexes[s.shuffled[frame.Stream]].ID)
		for key, _, rest := runs.Next(frame.Entries); key != nil && !has; key, _, rest = runs.Next(rest) {
			whole = append(whole[:codec.PrefixLen], key...)
			_, has = keys[string(whole)]
		}
		return nil
	})
	return has, err
}
