package meta

import (
	"cmp"
	"path/filepath"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"bulkhead/internal/catalog/metarpc"
)

func (s *server) etcdDir() string { return filepath.Join(s.Dir, "etcd") }

// readLogPosition finds the end of a stopped etcd's log.
func readLogPosition(dir string) (end metarpc.LogPosition, err error) {
	if !wal.Exist(datadir.ToWALDir(dir)) {
		return end, nil
	}
	log, end, err := openLog(dir, wal.OpenForRead)
	if err != nil {
		return metarpc.LogPosition{}, err
	}
	_ = log.Close() // it fails to unlock what reading never locked
	return end, nil
}

// commitWholeLog marks every entry as committed, under a new term. Left to itself, etcd
// founds a cluster from the entries that it knew were committed, and the others may have
// confirmed later ones. Keeping an unconfirmed write is safe: its caller got no answer.
func commitWholeLog(dir string, term uint64) error {
	wal.Repair(zap.NewNop(), datadir.ToWALDir(dir)) // cuts off a torn write; if it cannot, opening fails
	log, end, err := openLog(dir, wal.Open)
	if err != nil {
		return err
	}
	return cmp.Or(log.Save(&raftpb.HardState{Term: &term, Commit: &end.LastIndex}, nil), log.Close())
}

func openLog(dir string, open func(*zap.Logger, string, *walpb.Snapshot) (*wal.WAL, error)) (_ *wal.WAL, end metarpc.LogPosition, _ error) {
	dir = datadir.ToWALDir(dir)
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), dir)
	if err != nil {
		return nil, end, err
	}
	from := &walpb.Snapshot{}
	if len(snapshots) > 0 {
		from = snapshots[len(snapshots)-1]
	}
	log, err := open(zap.NewNop(), dir, from)
	if err != nil {
		return nil, end, err
	}
	_, state, entries, err := log.ReadAll()
	if err != nil {
		return nil, end, cmp.Or(err, log.Close())
	}
	end = metarpc.LogPosition{LastTerm: from.GetTerm(), LastIndex: from.GetIndex(), Term: state.GetTerm()}
	if n := len(entries); n > 0 {
		end.LastTerm, end.LastIndex = entries[n-1].GetTerm(), entries[n-1].GetIndex()
	}
	return log, end, nil
}
