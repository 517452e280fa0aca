package catalog

import (
	"bytes"
	"encoding/binary"
	"encoding/json"

	"bulkhead/internal/base/volatile"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/placement"
)

// The catalog's record of a node's logs trails them by seconds. So a node also notes each write that it confirms in
// its machine's memory, from where its next process adds it to the record.

// The file has the witness, and then a term and an index for each shard.
const (
	witnessBytes  = 256
	positionBytes = 16
)

// confirmed is that file. If it cannot be written, the next process only knows less.
type confirmed struct{ *volatile.File }

// NoteConfirmed is called before a node answers that a shard's entry is committed.
func (c *Catalog) NoteConfirmed(shard int, entry placement.Position) {
	var b [positionBytes]byte
	binary.LittleEndian.PutUint64(b[:], entry.Term)
	binary.LittleEndian.PutUint64(b[8:], entry.Index)
	_ = c.confirmed.WriteAt(b[:], witnessBytes+shard*positionBytes)
}

func (f confirmed) noteWitness(seen fence.Witness) {
	text, _ := json.Marshal(seen) // strings and numbers always encode
	_ = f.WriteAt(append(text, bytes.Repeat([]byte{' '}, witnessBytes-len(text))...), 0)
}

// positions returns none if the catalog was set back too, as when all members' folders are restored together.
func (f confirmed) positions(cluster fence.Cluster) map[int]placement.Position {
	content := f.Read()
	var seen fence.Witness
	if len(content) < witnessBytes || json.Unmarshal(content[:witnessBytes], &seen) != nil || cluster.Admit(seen) != nil {
		return nil
	}
	positions := map[int]placement.Position{}
	for shard, rest := 0, content[witnessBytes:]; len(rest) >= positionBytes; shard, rest = shard+1, rest[positionBytes:] {
		entry := placement.Position{Term: binary.LittleEndian.Uint64(rest), Index: binary.LittleEndian.Uint64(rest[8:])}
		if entry.Index > 0 {
			positions[shard] = entry
		}
	}
	return positions
}
