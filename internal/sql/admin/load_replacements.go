package admin

import (
	"bytes"
	"encoding/binary"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sorting"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

const (
	hashLen = 8
	// Past linesInMemory the lines are sorted on disk, in blocks of spillBlock bytes.
	linesInMemory, spillBlock = 1 << 17, 32 << 10
	sortMemory                = 2 * hashLen * linesInMemory
)

// hashedLine is the hash of a line's primary key, and then that of its other unique values.
type hashedLine [2 * hashLen]byte

// replacements finds a line that a later one replaces, and that has other unique values. A job leaves that line out,
// though it would first have replaced the rows with those values.
type replacements struct {
	codec *codec.Table
	// deciding are the columns that the other unique keys depend on.
	deciding []int

	lines  []hashedLine
	spills []sorting.Spill
	dir    string
}

// replacementsIn returns nil if the load can have no such line.
func (l *Load) replacementsIn(t *schema.Table) *replacements {
	var deciding []int
	for _, index := range t.Indexes[1:] {
		if index.Unique {
			deciding = append(deciding, index.Columns...)
		}
	}
	if _, keyless := t.RowIDColumn(); !l.replaces || keyless || deciding == nil {
		return nil
	}
	if slices.ContainsFunc(deciding, func(position int) bool { return t.Columns[position].Generated != nil }) {
		deciding = t.Writable()
	}
	return &replacements{codec: codec.New(t), deciding: deciding, dir: filepath.Join(l.admin.Bulk.Dir, "sorts")}
}

func (r *replacements) add(call *statement.Call, row []codec.Value) error {
	var values uint64
	for _, position := range r.deciding {
		if v := row[position]; v.Null {
			values = xxh3.HashStringSeed("NULL", ^values)
		} else {
			values = xxh3.HashSeed(codec.Encode(r.codec.Schema.Columns[position].Type, v), values)
		}
	}
	var line hashedLine
	binary.BigEndian.PutUint64(line[:], xxh3.Hash(r.codec.AppendRowKey(nil, row)))
	binary.BigEndian.PutUint64(line[hashLen:], values)
	held := cap(r.lines)
	if r.lines = append(r.lines, line); len(r.lines) == linesInMemory {
		return r.spill()
	} else if cap(r.lines) > held {
		return session.Reserve(call.Context, (cap(r.lines)-held)*len(line))
	}
	return nil
}

func (r *replacements) emitSorted(emit func(line, _ []byte) error) error {
	slices.SortFunc(r.lines, func(a, b hashedLine) int { return bytes.Compare(a[:], b[:]) })
	for i := range r.lines {
		if err := emit(r.lines[i][:], nil); err != nil {
			return err
		}
	}
	return nil
}

func (r *replacements) spill() error {
	spill, err := sorting.WriteSpill(r.dir, spillBlock, r.emitSorted)
	if err == nil {
		r.spills, r.lines = append(r.spills, spill), r.lines[:0]
	}
	return err
}

// check follows the last line.
func (r *replacements) check(call *statement.Call) error {
	var last []byte
	compare := func(line, _ []byte) error {
		if bytes.HasPrefix(last, line[:hashLen]) && !bytes.Equal(last, line) {
			return errReplacedTwice
		}
		last = append(last[:0], line...)
		return nil
	}
	if r.spills == nil {
		return r.emitSorted(compare)
	} else if err := r.spill(); err != nil {
		return err
	}
	config := sorting.Config{Dir: r.dir, Memory: func() int64 { return sortMemory }, MaxOpen: func() int { return sortMemory / spillBlock }}
	return sorting.Merge(call, config, r.spills, compare)
}

func (r *replacements) close() {
	_ = sorting.Remove(r.spills) // a merge has removed them already
}
