package verify

import (
	"encoding/binary"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/sqlexpr"
)

// Sample has what a ValueHasher gives for some rows.
type Sample map[uint64]bool

// SampleSize is how many different rows of one shard go into a Sample.
func SampleSize(shards int) int { return max(64, 16384/shards) }

// ValueHasher recognizes a row that has been stored again, and so has got a new number and new defaults.
type ValueHasher struct {
	table   *codec.Table
	wanted  []bool
	row     []codec.Value
	encoded []byte
}

// NewValueHasher returns nil unless the table numbers its rows, and they have some other value to be known by.
// It leaves out the columns that were added since the table had so many, unless that is 0.
func NewValueHasher(table *codec.Table, columns int) *ValueHasher {
	t := table.Schema
	if t.NumberInKey() < 0 {
		return nil
	}
	wanted := make([]bool, len(t.Columns))
	for _, position := range t.Visible {
		if columns != 0 && position >= columns {
			continue
		}
		c := t.Columns[position]
		wanted[position] = !c.AutoIncrement && c.Generated == nil && c.OnUpdate == "" && (c.Default == "" || sqlexpr.IsConstant(c.Default))
	}
	if !slices.Contains(wanted, true) {
		return nil
	}
	return &ValueHasher{table: table, wanted: wanted, row: make([]codec.Value, len(t.Columns))}
}

// Hash takes a stored row.
func (h *ValueHasher) Hash(key, payload []byte) (uint64, error) {
	err := h.table.DecodeRow(h.row, key, payload, h.wanted)
	h.encoded = h.encoded[:0]
	for _, value := range h.row {
		h.encoded = binary.AppendVarint(strconv.AppendBool(h.encoded, value.Null), value.Int)
		h.encoded = append(binary.AppendUvarint(h.encoded, uint64(len(value.Bytes))), value.Bytes...)
	}
	return xxh3.Hash(h.encoded), err
}
