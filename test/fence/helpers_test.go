package fence

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// No key of this table notices a row that comes twice.
func TestFilesThatHelpersEnterAreKnownAndJudged(t *testing.T) {
	const files = 7
	for _, mutation := range []string{"", "lost-replies-of-helpers", "no-marks-from-helpers"} {
		t.Run(mutation, func(t *testing.T) {
			f := start(t, testcluster.Options{}, 0)
			if f.Hook("small-ledger-shares"); mutation != "" {
				f.Hook(mutation)
			}
			f.exec("CREATE TABLE log (line INT)")
			// load imports files of one line each. The file at place repeat has a line of the first night.
			load := func(night, repeat int) (err error) {
				var url string
				for i := range files {
					line := 100*night + i
					if i == repeat {
						line = (i + 3) % files
					}
					url = f.WriteFile(fmt.Sprintf("night%d/%d.csv", night, i), fmt.Appendf(nil, "line\n%d\n", line))
				}
				_, err = f.background("IMPORT INTO log FROM '" + url[:strings.LastIndex(url, "/")] + "/*.csv'")()
				return err
			}
			require.NoError(t, load(0, -1))
			if mutation == "no-marks-from-helpers" {
				require.NoError(t, load(1, 0))
				return
			}
			for repeat := range files {
				require.ErrorContains(t, load(1+repeat, repeat), fmt.Sprintf("night%d/%d.csv", 1+repeat, repeat))
			}
			require.NoError(t, load(9, -1))
			require.Equal(t, 2*files, f.rowsIn("log"))
		})
	}
}
