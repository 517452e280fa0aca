package meta

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"path/filepath"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/pkg/v3/pbutil"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"bulkhead/internal/cluster/catalog/metarpc"
)

var quiet = zap.NewNop()

func (s *server) etcdDir() string { return filepath.Join(s.Dir, "etcd") }

// storedLog is a stopped etcd's log, read to its end.
type storedLog struct {
	*wal.WAL
	dir            string
	member, origin uint64
	end            metarpc.LogPosition
	// entries follow the index of the last snapshot. Those up to committed are known to be.
	entries                           []*raftpb.Entry
	snapshot, snapshotTerm, committed uint64
}

// between returns the entries after one index, up to and including another.
func (l storedLog) between(after, last uint64) []*raftpb.Entry {
	return l.entries[after-l.snapshot : last-l.snapshot]
}

// commitWholeLog marks every entry as committed, under a new term. Left to itself, etcd
// founds a cluster from the entries that it knew were committed, and the others may have
// confirmed later ones. Keeping an unconfirmed write is safe: its caller got no answer.
func commitWholeLog(dir string, term uint64) error {
	wal.Repair(quiet, datadir.ToWALDir(dir)) // cuts off a torn write; if it cannot, opening fails
	log, err := openLog(dir, wal.Open)
	if err != nil {
		return err
	}
	// A learner cannot found a cluster, so a last entry promotes it. For a voter that changes nothing.
	promotion, err := json.Marshal(membership.ConfigChangeContext{Member: membership.Member{ID: types.ID(log.member)}, IsPromote: true})
	if err == nil {
		change := &raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &log.member, Context: promotion}
		last := &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Term: &term, Index: new(log.end.LastIndex + 1), Data: pbutil.MustMarshalMessage(change)}
		err = log.Save(&raftpb.HardState{Term: &term, Commit: last.Index}, []*raftpb.Entry{last})
	}
	return cmp.Or(err, log.Close())
}

// reachingBack returns the log from an index before its last snapshot on, if the files still hold that.
// Otherwise, as when the snapshot came from a leader, it returns the log as it is.
func (l storedLog) reachingBack(index uint64) storedLog {
	if index >= l.snapshot {
		return l
	}
	longer, err := openLogAt(l.dir, index, wal.OpenForRead)
	if err != nil || longer.end != l.end || longer.snapshot > index ||
		longer.between(l.snapshot-1, l.snapshot)[0].GetTerm() != l.snapshotTerm {
		return l
	}
	return longer
}

type walOpener func(*zap.Logger, string, *walpb.Snapshot) (*wal.WAL, error)

func openLog(dir string, open walOpener) (storedLog, error) {
	return openLogAt(dir, math.MaxUint64, open)
}

// openLogAt reads from the last snapshot that is not past an index.
func openLogAt(dir string, index uint64, open walOpener) (log storedLog, err error) {
	log.dir, dir = dir, datadir.ToWALDir(dir)
	snapshots, err := wal.ValidSnapshotEntries(quiet, dir)
	if err != nil {
		return log, err
	}
	from := &walpb.Snapshot{}
	for _, snapshot := range snapshots {
		if snapshot.GetIndex() <= index {
			from = snapshot
		}
	}
	if log.WAL, err = open(quiet, dir, from); err != nil {
		return log, err
	}
	header, state, entries, err := log.ReadAll()
	if err != nil {
		return log, cmp.Or(err, log.Close())
	}
	var owner etcdserverpb.Metadata
	pbutil.MustUnmarshalMessage(&owner, header)
	log.member, log.origin = owner.GetNodeID(), owner.GetClusterID()
	log.end = metarpc.LogPosition{LastTerm: from.GetTerm(), LastIndex: from.GetIndex(), Term: state.GetTerm()}
	log.entries, log.snapshot, log.snapshotTerm, log.committed = entries, from.GetIndex(), from.GetTerm(), state.GetCommit()
	for _, entry := range entries {
		// No checksum covers a record's type, and a hard state that is read as an entry has a member's id or 0 for its term.
		if entry.GetTerm() < max(1, log.end.LastTerm) || entry.GetTerm() > math.MaxUint32 {
			return log, cmp.Or(fmt.Errorf("entry %d has term %d", entry.GetIndex(), entry.GetTerm()), log.Close())
		}
		log.end.LastTerm, log.end.LastIndex = entry.GetTerm(), entry.GetIndex()
	}
	return log, nil
}
