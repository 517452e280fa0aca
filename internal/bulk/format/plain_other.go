//go:build !amd64

package format

import "bulkhead/internal/data/columns"

func markPlain(*plainCuts, []byte, *plainSyntax) int      { panic("unreachable") }
func markPlain512(*plainCuts, []byte, *plainSyntax) int   { panic("unreachable") }
func cutMarked(*plainCuts, int, uint32, *plainSyntax) int { panic("unreachable") }
func transpose([]cellColumn, int, []columns.Cell, int)    { panic("unreachable") }
