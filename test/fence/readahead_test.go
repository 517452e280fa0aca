package fence

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

func TestRowsThatWereReadAheadAreHeldToAnIndexAddedSince(t *testing.T) {
	const files = 600
	f := start(t, testcluster.Options{}, 0)
	f.exec("CREATE TABLE names (id INT PRIMARY KEY, name VARCHAR(700) COLLATE utf8mb4_0900_ai_ci)")
	// This ligature has so many weights that 700 of it are too long for a key.
	url := f.WriteFile("names/0.csv", []byte("id,name\n0,"+strings.Repeat("\uFDFA", 700)+"\n"))
	for id := 1; id < files; id++ {
		f.WriteFile(fmt.Sprintf("names/%d.csv", id), fmt.Appendf(nil, "id,name\n%d,x\n", id))
	}
	held := f.Hook("before-claim", "node-1")
	wait := f.background("IMPORT INTO names FROM '" + strings.TrimSuffix(url, "0.csv") + "*.csv'")
	held.Reached()
	require.Eventually(t, func() bool {
		job, err := f.job("SHOW IMPORT JOB 1")
		return err == nil && job["rows"] == fmt.Sprint(files)
	}, time.Minute, 20*time.Millisecond, "every row is read before the claim")
	_, err := f.DB(2).Exec("CREATE INDEX by_name ON names (name)")
	require.NoError(t, err)
	held.Release()
	_, err = wait()
	require.ErrorContains(t, err, "past the limit")
}
