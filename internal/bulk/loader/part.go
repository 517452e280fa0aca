package loader

import (
	"bytes"
	"encoding/binary"
	"slices"

	"bulkhead/internal/data/columns"
)

// operation is what a tick does with an entry. A shard's files are in this order.
type operation uint16

const (
	deletes operation = iota
	// renews adds an entry under a key that is deleted. Only the nodes tell it from adds.
	renews
	adds
	guards
)

// part is a shard's entries of one tick, in any order. Each is as in Rows, after its file.
type part []byte

// newParts returns one for each shard, with room for the entries that some bytes of rows usually have.
func newParts(shards, rowBytes int) []part {
	each := 2 * rowBytes / shards
	room, parts := make(part, shards*each), make([]part, shards)
	for i := range parts {
		parts[i] = room[i*each:][:0:each]
	}
	return parts
}

// file has an operation, and below it the position of an index.
type file uint16

const fileSize, positionBits = 2, 14

func fileOf(op operation, position int) file { return file(op)<<positionBits | file(position) }

func (f file) operation() operation { return operation(f >> positionBits) }
func (f file) position() int        { return int(f & (1<<positionBits - 1)) }

// add takes one of some entries, and returns its key.
func (p *part) add(op operation, position int, entries *columns.Batch, i int) []byte {
	start := len(*p) + fileSize
	*p = part(Rows(binary.LittleEndian.AppendUint16(*p, uint16(fileOf(op, position)))).appendAt(entries, i))
	return (*p)[start+lengthsSize:][:binary.LittleEndian.Uint32((*p)[start:])]
}

// files returns the entries of each, sorted.
func (p part) files() (map[file][]row, error) {
	files := map[file][]row{}
	for rest := Rows(p); len(rest) > 0; {
		if len(rest) < fileSize {
			return nil, errMalformed
		}
		f := file(binary.LittleEndian.Uint16(rest))
		entry, after, err := rest[fileSize:].cut()
		if err != nil {
			return nil, err
		}
		files[f], rest = append(files[f], entry), after
	}
	for _, entries := range files {
		slices.SortFunc(entries, compareKeys)
	}
	return files, nil
}

func compareKeys(a, b row) int { return bytes.Compare(a.key, b.key) }

// eachBatch visits some entries by column. A batch is valid only during the visit.
func eachBatch(cutter *columns.Cutter, layout columns.Layout, entries []row, visit func(*columns.Batch) error) error {
	const batchBytes = 128 << 10
	for i, entry := range entries {
		if cutter.Add(entry.key, entry.payload); cutter.Len() < columns.BatchLen && cutter.Size() < batchBytes && i < len(entries)-1 {
			continue
		}
		if err := visit(cutter.Cut(layout)); err != nil {
			return err
		}
	}
	return nil
}
