package shard

import (
	"testing"

	"bulkhead/internal/data/schema"
)

// Logs that were written before Collect had a bound may hold such an entry.
func TestEntryWithAVeryLongListIsApplied(t *testing.T) {
	r := newRig(t)
	r.write(put("kept", "1"))
	dropped := make([]Index, 1<<17+1)
	for i := range dropped {
		dropped[i] = Index{testTable + 1 + schema.TableID(i), unique}
	}
	r.do(Command{Collect: &Collect{Safe: r.now(), Drop: dropped}})
	r.sees(r.snapshot(), "kept=1")
}
