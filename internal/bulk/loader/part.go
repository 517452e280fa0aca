package loader

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"bulkhead/internal/data/columns"
)

// operation is what a tick does with an entry. A shard's files are in this order.
type operation uint16

const (
	deletes operation = iota
	adds
	guards
)

// part is a shard's entries of one tick, in any order. Each is as in Rows, after its file.
type part []byte

// file has an operation, and below it the position of an index.
type file uint16

const fileSize, positionBits = 2, 14

func (f file) operation() operation { return operation(f >> positionBits) }
func (f file) position() int        { return int(f & (1<<positionBits - 1)) }

// add takes one of some entries, and returns its key.
func (p *part) add(op operation, position int, entries *columns.Batch, i int) []byte {
	start := len(*p) + fileSize
	*p = part(Rows(binary.LittleEndian.AppendUint16(*p, uint16(op)<<positionBits|uint16(position))).appendAt(entries, i))
	return (*p)[start+lengthsSize:][:binary.LittleEndian.Uint32((*p)[start:])]
}

// eachFile visits them in order, each with its entries sorted.
func (p part) eachFile(visit func(file, []row) error) error {
	files := map[file][]row{}
	for rest := Rows(p); len(rest) > 0; {
		if len(rest) < fileSize {
			return errMalformed
		}
		f := file(binary.LittleEndian.Uint16(rest))
		entry, after, err := rest[fileSize:].cut()
		if err != nil {
			return err
		}
		files[f], rest = append(files[f], entry), after
	}
	for _, f := range slices.Sorted(maps.Keys(files)) {
		slices.SortFunc(files[f], func(a, b row) int { return bytes.Compare(a.key, b.key) })
		if err := visit(f, files[f]); err != nil {
			return err
		}
	}
	return nil
}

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
