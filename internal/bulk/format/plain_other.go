//go:build !amd64

package format

import "bulkhead/internal/data/columns"

func cutPlain512(*plainCuts, []byte, uint32, *plainSyntax) int { panic("unreachable") }
func transpose512([]cellColumn, int, []columns.Cell, int)      { panic("unreachable") }
