package memory

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARestoresPartsWithLongRowsTakeTurns(t *testing.T) {
	const rows = 40
	w := startWith(t, 256, 1, 32)
	csv := []byte("id,n,s,u\n")
	for id := range rows {
		csv = fmt.Appendf(csv, "%d,0,%x,\n", id, noise(5*mebibyte/2))
	}
	w.do("IMPORT INTO t FROM '" + w.WriteFile("long.csv", csv) + "'")
	w.do("BACKUP TABLE t TO 'file://backup'")
	w.do("SET GLOBAL bulk_workers = 32")
	w.do("RESTORE TABLE t AS again FROM 'file://backup'")
	require.Equal(t, rows*5*mebibyte, w.number("SELECT SUM(LENGTH(s)) FROM again"))
	w.requirePeakBelow(256)
}
