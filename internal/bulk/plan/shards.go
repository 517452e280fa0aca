package plan

import "bulkhead/internal/cluster/placement"

// MayFill returns a test for the shards that the confirmed outputs may have entries for.
func (l *Results) MayFill() func(shard int) bool {
	var all placement.ShardSet
	for _, r := range l.confirmed {
		if r.Bytes > 0 && r.Shards == nil {
			return func(int) bool { return true }
		}
		all.AddAll(r.Shards)
	}
	return all.Has
}
