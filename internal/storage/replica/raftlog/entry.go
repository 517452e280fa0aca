package raftlog

import (
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"bulkhead/internal/base/memory"
)

// A flush or compaction holds about ten copies of its longest value. So the data of a long entry is stored
// in pieces, under keys that extend the entry's. Its own value is then inPieces, the data's length (4) and its other fields.
const (
	longEntry  = 512 << 10
	pieceBytes = 128 << 10
	inPieces   = 0 // with which no protobuf message begins
)

// batchCopies counts a batch as it doubles.
const batchCopies = 3

func pieceKey(shard int, index uint64, offset int) []byte {
	return binary.BigEndian.AppendUint32(entryKey(shard, index), uint32(offset))
}

func (l *Log) put(b *pebble.Batch, entries []*pb.Entry) error {
	for _, entry := range entries {
		var head []byte
		if data := entry.GetData(); len(data) > longEntry {
			memory.MakeRoom(batchCopies * len(data))
			for offset := 0; offset < len(data); offset += pieceBytes {
				if err := b.Set(pieceKey(l.shard, entry.GetIndex(), offset), data[offset:min(offset+pieceBytes, len(data))], nil); err != nil {
					return err
				}
			}
			head = binary.BigEndian.AppendUint32([]byte{inPieces}, uint32(len(data)))
			entry = &pb.Entry{Term: entry.Term, Index: entry.Index, Type: entry.Type}
		}
		encoded, err := proto.MarshalOptions{}.MarshalAppend(head, entry)
		if err != nil {
			return err
		}
		if err := b.Set(entryKey(l.shard, entry.GetIndex()), encoded, nil); err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) read(get getter, index uint64) (entry *pb.Entry, size int, err error) {
	entry = new(pb.Entry)
	var length int
	err = get(entryKey(l.shard, index), func(b []byte) error {
		if size = len(b); b[0] == inPieces {
			length, b = int(binary.BigEndian.Uint32(b[1:])), b[5:]
		}
		return proto.Unmarshal(b, entry)
	})
	for entry.Data = slices.Grow(entry.Data, length); err == nil && len(entry.Data) < length; {
		err = get(pieceKey(l.shard, index, len(entry.Data)), func(b []byte) error {
			entry.Data = append(entry.Data, b...)
			return nil
		})
	}
	return entry, size + length, err
}
