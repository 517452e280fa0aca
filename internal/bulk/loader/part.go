package loader

import (
	"bytes"
	"encoding/binary"
	"slices"

	"bulkhead/internal/base/pool"
	"bulkhead/internal/data/mvcc"
)

// operation is what a tick does with an entry. A shard's files are in this order.
type operation uint32

const (
	deletes operation = iota
	// renews adds an entry under a key that is deleted. Only the nodes tell it from adds.
	renews
	adds
	guards
	// inherits adds a row that keeps the origin of the one that it replaces. It has no file of its own.
	inherits
)

// file has the position of an index, and below it an operation.
type file uint32

const operationBits = 3

func fileOf(op operation, position int) file { return file(position)<<operationBits | file(op) }

func (f file) operation() operation { return operation(f & (1<<operationBits - 1)) }
func (f file) position() int        { return int(f >> operationBits) }

func compareFiles(a, b file) int {
	if a.operation() != b.operation() {
		return int(a.operation()) - int(b.operation())
	}
	return a.position() - b.position()
}

// part is a shard's entries of one batch, in any order. Each follows its file and the lengths of its key and its payload.
type part []byte

// newParts returns one for each shard, with room for the entries that some bytes of rows usually have.
func newParts(shards, rowBytes int) []part {
	each := 7 * rowBytes / 4 / shards
	room, parts := make(part, shards*each), make([]part, shards)
	for i := range parts {
		parts[i] = room[i*each:][:0:each]
	}
	return parts
}

func (p *part) add(f file, keyLen int, entry []byte) (bytes int) {
	before := len(*p)
	*p = append(appendNumbers(*p, uint64(f), uint64(keyLen), uint64(len(entry)-keyLen)), entry...)
	return len(*p) - before
}

func appendNumbers(to []byte, a, b, c uint64) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(to, a), b), c)
}

func cutNumbers(into []uint64, from []byte) (rest []byte, ok bool) {
	for i := range into {
		number, size := binary.Uvarint(from)
		if size <= 0 {
			return nil, false
		}
		into[i], from = number, from[size:]
	}
	return from, true
}

// bundle is a shard's parts of one tick. Each follows its member, what its origins lack, the position of its snapshot, and its length.
type bundle []byte

func (b bundle) with(p part, from *source) bundle {
	if len(p) == 0 {
		return b
	}
	b = pool.Slices[byte]{}.Grow(b, 4*binary.MaxVarintLen64+len(p))
	return append(appendNumbers(binary.AppendUvarint(b, uint64(from.Member)), uint64(from.Shift), uint64(from.Read), uint64(len(p))), p...)
}

// unbundled is a bundle's entries.
type unbundled struct {
	// files has those of each, sorted.
	files map[file][]row
	// readOf has the snapshot of each stored row that is replaced or skipped, by its key.
	readOf map[string]mvcc.Snapshot
}

func (b bundle) open(reads []mvcc.Snapshot) (unbundled, error) {
	u := unbundled{map[file][]row{}, map[string]mvcc.Snapshot{}}
	for len(b) > 0 {
		var numbers [4]uint64
		rest, ok := cutNumbers(numbers[:], b)
		member, shift, read, length := int(numbers[0]), int64(numbers[1]), numbers[2], numbers[3]
		if !ok || read >= uint64(len(reads)) || length > uint64(len(rest)) {
			return u, errMalformed
		} else if err := u.add(rest[:length], member, shift, reads[read]); err != nil {
			return u, err
		}
		b = rest[length:]
	}
	for _, entries := range u.files {
		slices.SortFunc(entries, compareKeys)
	}
	return u, nil
}

func (u unbundled) add(p part, member int, shift int64, read mvcc.Snapshot) error {
	for len(p) > 0 {
		var numbers [3]uint64
		rest, ok := cutNumbers(numbers[:], p)
		f, keyEnd, end := file(numbers[0]), numbers[1], numbers[1]+numbers[2]
		if !ok || keyEnd > end || end > uint64(len(rest)) {
			return errMalformed
		}
		entry := row{rest[:keyEnd:keyEnd], rest[keyEnd:end:end], shift, member}
		switch f {
		case fileOf(inherits, 0):
			f, entry.shift = fileOf(adds, 0), 0
		case fileOf(deletes, 0), fileOf(guards, 0):
			u.readOf[string(entry.key)] = read
		}
		u.files[f], p = append(u.files[f], entry), rest[end:]
	}
	return nil
}

func compareKeys(a, b row) int { return bytes.Compare(a.key, b.key) }
