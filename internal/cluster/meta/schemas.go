package meta

import (
	"context"
	"slices"

	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/tables"
)

// schemas has the entries of the latest view, which are read once for all nodes.
type schemas struct {
	mu      wait.Mutex
	stamp   int64
	entries []kv.Entry
}

// since returns the entries of the view that goes with some timestamps, without the values that an earlier one had.
func (s *schemas) since(ctx context.Context, store kv.Reader, known int64, stamps metarpc.Stamps) ([]kv.Entry, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stamp != stamps.Schema {
		all := kv.Span{Key: tables.Schemas, Prefix: true}
		result, err := store.Read(ctx, kv.Query{Span: all, Revision: stamps.First.Revision()})
		if err != nil {
			return nil, err
		}
		s.stamp, s.entries = stamps.Schema, result.Entries
	}
	entries := slices.Clone(s.entries)
	for i := range entries {
		if entries[i].Revision <= known {
			entries[i].Value = nil
		}
	}
	return entries, nil
}
