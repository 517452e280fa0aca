// Package confirmed keeps how far the shards' logs are known to be committed, in a machine's memory.
//
// The catalog's record of that trails the logs by seconds. So a shard's leader marks each write that it confirms, and
// a meta each that a node tells it of. The marks show when every remaining disk of a shard lacks such a write.
package confirmed

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"maps"
	"sync"

	"bulkhead/internal/base/volatile"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
)

// News is some committed positions, and a state of the catalog to whose history they belong.
type News struct {
	Seen      topology.Witness
	Positions placement.Positions
}

// In returns no positions if the catalog was set back too, as when all members' folders are restored together.
func (n News) In(cluster topology.Cluster) placement.Positions {
	if n.Seen == (topology.Witness{}) || cluster.Admit(n.Seen) != nil {
		return nil
	}
	return n.Positions
}

// The file has the witness, and then a term and an index for each shard.
const (
	witnessBytes  = 256
	positionBytes = 16
)

// Marks outlast their process, but no reboot. If they cannot be written, the next process only knows less.
type Marks struct {
	file *volatile.File
	mu   sync.Mutex
	all  News
}

// New returns marks that end with their process.
func New() *Marks { return &Marks{all: News{Positions: placement.Positions{}}} }

// Open returns the marks that go by a folder's name.
func Open(place volatile.Place, dir string) *Marks {
	m := New()
	m.file = place.Open(dir)
	content := m.file.Read()
	if len(content) < witnessBytes || json.Unmarshal(content[:witnessBytes], &m.all.Seen) != nil {
		return m
	}
	for shard := range (len(content) - witnessBytes) / positionBytes {
		b := content[witnessBytes+shard*positionBytes:]
		term, index := binary.LittleEndian.Uint64(b), binary.LittleEndian.Uint64(b[8:])
		m.all.Positions.Raise(shard, placement.Position{Term: term, Index: index})
	}
	return m
}

// All returns a copy of the marks.
func (m *Marks) All() News {
	m.mu.Lock()
	defer m.mu.Unlock()
	return News{m.all.Seen, maps.Clone(m.all.Positions)}
}

// Raise marks a shard's entry, unless a later one is marked.
func (m *Marks) Raise(shard int, entry placement.Position) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.all.Positions.Raise(shard, entry) {
		var b [positionBytes]byte
		binary.LittleEndian.PutUint64(b[:], entry.Term)
		binary.LittleEndian.PutUint64(b[8:], entry.Index)
		_ = m.file.WriteAt(b[:], witnessBytes+shard*positionBytes)
	}
}

// See notes a later state of the same catalog.
func (m *Marks) See(seen topology.Witness) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if seen.Revision > m.all.Seen.Revision {
		m.all.Seen = seen
		text, _ := json.Marshal(seen) // strings and numbers always encode
		_ = m.file.WriteAt(append(text, bytes.Repeat([]byte{' '}, witnessBytes-len(text))...), 0)
	}
}

// Clear forgets all.
func (m *Marks) Clear() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.all = News{Positions: placement.Positions{}}
	return m.file.Clear()
}

// Close leaves the marks for the next process.
func (m *Marks) Close() { m.file.Close() }
