package replica

import (
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/storage/replica/membership"
)

// The first byte of a normal entry says what follows. Raft's own entries are empty.
const (
	bareCommand byte = iota
	commandWithFiles
)

// payload is what an entry holds: a command, a change of members, or nothing.
type payload struct {
	Command []byte
	Files   []File
	Inline  [][]byte // the bytes of the small files

	isCommand bool
	change    pb.ConfChangeI
	config    *membership.Config // the members after change
}

func (p payload) encode() ([]byte, error) {
	if len(p.Files) == 0 {
		return append([]byte{bareCommand}, p.Command...), nil
	}
	encoded, err := wire.Marshal(p)
	return append([]byte{commandWithFiles}, encoded...), err
}

func isBareCommand(entry *pb.Entry) bool {
	return entry.GetType() == pb.EntryNormal && len(entry.GetData()) > 0 && entry.GetData()[0] == bareCommand
}

func (h *Host) isUrgent(entry *pb.Entry) bool {
	return isBareCommand(entry) && (h.config.Urgent == nil || h.config.Urgent(entry.GetData()[1:]))
}

// decode panics on a malformed entry: every entry has passed TLS or Pebble's
// checksums and the format check, so it would be a bug, and skipping it would diverge.
func decode(entry *pb.Entry) (p payload) {
	var err error
	switch data := entry.GetData(); {
	case entry.GetType() == pb.EntryConfChange:
		err = p.decodeChange(data, new(pb.ConfChange))
	case entry.GetType() == pb.EntryConfChangeV2:
		err = p.decodeChange(data, new(pb.ConfChangeV2))
	case len(data) == 0:
	case isBareCommand(entry):
		p.Command, p.isCommand = data[1:], true
	default:
		err = wire.UnmarshalStrict(data[1:], &p)
		p.isCommand = true
	}
	if err != nil {
		panic(fmt.Sprintf("malformed Raft entry %d: %v", entry.GetIndex(), err))
	}
	return p
}

func (p *payload) decodeChange(data []byte, into pb.ConfChangeI) error {
	if err := proto.Unmarshal(data, into.(proto.Message)); err != nil {
		return err
	}
	p.change = into
	return wire.UnmarshalStrict(into.AsV2().GetContext(), &p.config)
}

// notableEntry remembers an entry that matters for as long as it is in the log.
type notableEntry struct {
	index  uint64
	files  []File
	config *membership.Config
}

// noteEntries records entries that replace the log from their first index on.
func (g *group) noteEntries(entries ...*pb.Entry) {
	for len(entries) > 0 && len(g.notable) > 0 && g.notable[len(g.notable)-1].index >= entries[0].GetIndex() {
		g.notable = g.notable[:len(g.notable)-1]
	}
	for _, entry := range entries {
		if p := decode(entry); len(p.Files) > 0 || p.config != nil {
			g.notable = append(g.notable, notableEntry{entry.GetIndex(), p.Files, p.config})
		}
	}
}

// loggedFiles lists the files of the entries up to an index.
func (g *group) loggedFiles(through uint64) (files []File) {
	for _, mark := range g.notable {
		if mark.index <= through {
			files = append(files, mark.files...)
		}
	}
	return files
}

// pendingConfigs lists the changes of members that are logged and not yet applied.
func (g *group) pendingConfigs() (pending []membership.Config) {
	for _, mark := range g.notable {
		if mark.config != nil && mark.config.Version > g.log.Config.Version {
			pending = append(pending, *mark.config)
		}
	}
	return pending
}
