package format

import "bulkhead/internal/data/columns"

// markPlain lists the separators of a text that begins a record, and what is odd in it. The text is whole blocks and
// plainOverhang more bytes, and the byte before it is read too.
//
//go:noescape
func markPlain(cuts *plainCuts, text []byte, syntax *plainSyntax) (marks int)

// markPlain512 is markPlain for a processor with AVX-512.
//
//go:noescape
func markPlain512(cuts *plainCuts, text []byte, syntax *plainSyntax) (marks int)

// cutMarked makes cells and stops of the marks of a text that lies at origin. It takes eight at a time.
//
//go:noescape
func cutMarked(cuts *plainCuts, marks int, origin uint32, syntax *plainSyntax) (stops int)

// transpose deals the cells of n records to the columns, from a row on. It takes four at a time.
//
//go:noescape
func transpose(to []cellColumn, row int, cells []columns.Cell, n int)
