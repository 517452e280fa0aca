package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/placement"
)

func TestMissingLoadsAreToldWhileAWriteWaitsForTheDisk(t *testing.T) {
	r := newRig(t)
	linked, prepared := r.prepareBatch("a"), r.prepareBatch("b")
	r.do(r.publishBatch(linked))
	var published []placement.Load
	for _, load := range []*Load{linked, prepared, r.claim(false)} {
		published = append(published, placement.Load{Table: load.Table, Version: load.Version, Shared: true})
	}

	s := r.shard(testShard)
	s.mu.Lock() // as a commit does, for as long as the store stalls
	defer s.mu.Unlock()
	answer := make(chan []placement.Load, 1)
	go func() { answer <- r.MissingLoads(testShard, published, nil) }()
	select {
	case missing := <-answer:
		require.Equal(t, published[2:], missing)
	case <-time.After(30 * time.Second):
		require.Fail(t, "it waits for the write")
	}
}
