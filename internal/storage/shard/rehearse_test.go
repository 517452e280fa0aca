package shard

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

func TestCollectionThatWouldMeetDamageWaitsForTheIndexToBeDropped(t *testing.T) {
	r := newRig(t)
	r.importRandom(5000)
	for i := 0; i < 5000; i += 20 {
		r.write(del(fmt.Sprintf("%06d", i), ""))
	}
	require.NoError(t, r.Sync())
	r.flip()
	r.crash()

	collect := Command{Collect: &Collect{Safe: r.now()}}
	err := r.Rehearse(testShard, collect)
	require.True(t, pebble.IsCorruptionError(err), err)
	collect.Collect.Drop = []Index{{testTable, unique}}
	require.NoError(t, r.Rehearse(testShard, collect))
	r.do(collect)
	r.sees(r.snapshot())
}
