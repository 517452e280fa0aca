package replica

import "io"

// Entry is one committed command.
type Entry struct {
	// Index ascends, with gaps where Raft logged something of its own.
	Index   uint64
	Command []byte // read only, and may be kept
	// Files are whole and synced at Host.FilePath. They stay while the entry
	// is in the log or Machine.Files lists them. Link or read, never move them.
	Files []File
}

// Machine is the replicated state of all of a node's shards. For one shard,
// Apply, Snapshot, Incoming.Install and Drop are called one at a time; different
// shards run in parallel. Calls start before Open returns.
type Machine interface {
	// Applied returns the Index of the last entry applied or snapshot installed,
	// or 0 for a shard that it doesn't hold. It must change atomically with the state.
	Applied(shard int) (uint64, error)
	// Apply runs entries in order and returns one result for each, which goes to
	// the proposer. It need not sync. A refused command is a result; an error is
	// a local failure such as a full disk, after which the entries above Applied
	// come again.
	Apply(shard int, entries []Entry) (results []any, err error)
	// Sync makes all that has been applied durable, so that logs can be truncated.
	Sync() error
	// Files lists the attached files that the shard's state refers to. It is
	// called at any time, and must be cheap.
	Files(shard int) ([]File, error)
	// Snapshot captures the shard as it is now. Applying waits for it, but not for Write.
	Snapshot(shard int) (Snapshot, error)
	// Receive reads what Snapshot.Write wrote, to its end, and sets it aside
	// without changing the shard. The snapshot's files are already at Host.FilePath.
	// Calls for one shard may overlap.
	Receive(shard int, index uint64, r io.Reader) (Incoming, error)
	// Drop atomically forgets the shard, Applied included.
	Drop(shard int) error
}

// Snapshot is a shard's state at one moment. The Host sends along the files
// that Machine.Files listed at that moment.
type Snapshot interface {
	Write(w io.Writer) error
	Close() error
}

// Incoming is a received snapshot.
type Incoming interface {
	// Install atomically and durably replaces the shard's state, after which
	// Applied returns the index given to Receive.
	Install() error
	// Close discards whatever was not installed.
	Close() error
}
