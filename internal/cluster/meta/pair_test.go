package meta

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
)

func TestAPairIsReadInPlace(t *testing.T) {
	record, err := proto.Marshal(&mvccpb.KeyValue{Key: []byte("k"), CreateRevision: 2, ModRevision: 300, Version: 4, Value: []byte("value"), Lease: 6})
	require.NoError(t, err)
	pair, err := viewPair(record)
	require.NoError(t, err)
	require.Equal(t, storedPair{[]byte("k"), []byte("value"), 300, 6}, pair)
	require.Zero(t, testing.AllocsPerRun(1, func() { _, _ = viewPair(record) }))
	for end := range record {
		_, err := viewPair(record[:end])
		require.Equal(t, proto.Unmarshal(record[:end], new(mvccpb.KeyValue)) == nil, err == nil, end)
	}
}
