package format

import "bulkhead/internal/data/columns"

// cutPlain512 fills cuts from whole blocks of text, which begin a record and lie at origin. It returns the number of stops.
//
//go:noescape
func cutPlain512(cuts *plainCuts, text []byte, origin uint32, syntax *plainSyntax) (stops int)

// transpose512 deals the cells of n records to the columns, from a row on. It may overwrite seven more rows.
//
//go:noescape
func transpose512(to []cellColumn, row int, cells []columns.Cell, n int)
