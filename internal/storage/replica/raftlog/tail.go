package raftlog

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// tail has a log's last few entries, if they are short. Raft asks for each again when it is committed.
type tail struct {
	entries []*pb.Entry
	bytes   int
}

const tailEntries, tailBytes = 16, 16 << 10

// add takes entries that replace those from their first index on.
func (t *tail) add(entries []*pb.Entry) {
	if n := len(t.entries); n > 0 && t.entries[n-1].GetIndex()+1 != entries[0].GetIndex() {
		*t = tail{}
	}
	for _, entry := range entries {
		t.entries, t.bytes = append(t.entries, entry), t.bytes+len(entry.GetData())
		for len(t.entries) > tailEntries || t.bytes > tailBytes {
			t.bytes -= len(t.entries[0].GetData())
			t.entries[0], t.entries = nil, t.entries[1:]
		}
	}
}

// get returns the entries from lo to before hi, or nil unless it has them all.
func (t *tail) get(lo, hi uint64) []*pb.Entry {
	if len(t.entries) == 0 {
		return nil
	}
	first := t.entries[0].GetIndex()
	if lo < first || hi > first+uint64(len(t.entries)) {
		return nil
	}
	return slices.Clone(t.entries[lo-first : hi-first])
}
