package raftlog

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
)

func TestTheTailHasNoEntryThatWasReplaced(t *testing.T) {
	entry := func(term, index uint64, size int) *pb.Entry {
		return &pb.Entry{Term: &term, Index: &index, Data: make([]byte, size)}
	}
	var kept tail
	kept.add([]*pb.Entry{entry(1, 1, 1), entry(1, 2, 1), entry(1, 3, 1)})
	require.Len(t, kept.get(1, 4), 3)
	kept.add([]*pb.Entry{entry(2, 2, 1)})
	require.Nil(t, kept.get(2, 4))
	require.EqualValues(t, 2, kept.get(2, 3)[0].GetTerm())
	kept.add([]*pb.Entry{entry(2, 3, tailBytes+1), entry(2, 4, 1)})
	require.Nil(t, kept.get(3, 5))
	require.Len(t, kept.get(4, 5), 1)
}
