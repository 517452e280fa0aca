package codec

import "bulkhead/internal/data/columns"

// copyShort writes Counted fields at a place in dst, until it meets a long one. Cells and dst must have room for all, at commonRoom each.
//
//go:noescape
func copyShort(dst []byte, at uint32, cells []columns.Cell, text []byte, from []columns.Cell) (done int, end uint32)

// plainKeys is the work of addPlainKeys. Keys and dst must have room for all, at plainKeyRoom each.
//
//go:noescape
func plainKeys(dst []byte, at uint32, keys []columns.Cell, text []byte, from []columns.Cell) (done int)
