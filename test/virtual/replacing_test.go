//go:build testhooks

package virtual

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
	"bulkhead/test/knownbug"
)

// These tests send an import while a replace_where waits for its turn.

// unlistedRows are more than an import lists when it skips them. They have even ids from 1000 on, and n is 6.
func unlistedRows() string {
	var rows []string
	for i := range 8000 {
		rows = append(rows, fmt.Sprintf("%d,c%d,6", 1000+2*i, i))
	}
	return strings.Join(rows, " ")
}

// replaceBesideSkips replaces the rows with n = 5, once a correction has written one. Meanwhile all of unlistedRows are skipped.
func (k *ticking) replaceBesideSkips(corrected string) error {
	k.load(unlistedRows(), "")
	k.correctSlowly(corrected)
	replacing := k.send(1, k.batch("7,g,5", "replace_where = 'n = 5'"))
	k.load(unlistedRows(), skipping+", reload")
	_, err := replacing()
	return err
}

func TestAReplaceWhereJudgesTheRowsOfALargeSkip(t *testing.T) {
	for corrected, isSkipped := range map[string]bool{"999,z,5": false, "1000,c0,5": true, "16998,c7999,5": true, "16999,z,5": false} {
		t.Run(corrected, func(t *testing.T) {
			withHooks(t, func(k *ticking) {
				if err := k.replaceBesideSkips(corrected); isSkipped {
					require.ErrorContains(k, err, "may have skipped")
				} else {
					require.NoError(k, err)
				}
			})
		})
	}
}

func TestAReplaceWhereTakesARowThatOnlyLiesAmongThoseOfALargeSkip(t *testing.T) {
	withHooks(t, func(k *ticking) {
		err := k.replaceBesideSkips("1001,z,5")
		if err != nil {
			require.ErrorContains(k, err, "may have skipped")
		}
		knownbug.Open(k.T, "large-skip-refuses-a-removal-of-rows-among-its-keys", func() error { return err })
	})
}

func TestADeleteTakesARowThatAnEarlierBatchIsAboutToSkip(t *testing.T) {
	withTicks(t, func(k *ticking) {
		testhook.Set("delete-as-job")
		var err error
		for id := 0; id < 100 && err == nil; id++ { // it takes a moment in which nothing writes to the catalog
			k.load(fmt.Sprintf("%d,a%[1]d,5", id), "")
			time.Sleep(10*time.Second + time.Duration(id)*moment/3)
			earlier := k.send(1, k.slowBatch(fmt.Sprintf("%d,x%[1]d,5", id), skipping, 5*moment))
			_, err = k.Nodes[2].DB("d").Exec("DELETE FROM t WHERE n = 5")
			k.succeeds(earlier)
		}
		if err != nil {
			require.ErrorContains(k, err, "may have skipped")
			require.Equal(k, 1, k.countRows())
		}
		knownbug.Open(k.T, "earlier-batch-that-skips-refuses-a-delete", func() error { return err })
	})
}

func TestACopyWithReplaceWhereRepeatsNoRowOfALaterImport(t *testing.T) {
	const replace = "IMPORT INTO t FROM TABLE staging WITH replace_where = 'n = 5'"
	for later, isRefused := range map[string]bool{"TABLE staging": true, "'s3://files/staged.csv'": true, "'s3://files/other.csv'": false} {
		t.Run(later, func(t *testing.T) {
			withHooks(t, func(k *ticking) {
				execute(k.T, k.db, "DROP TABLE t", "CREATE TABLE t (id BIGINT AUTO_INCREMENT PRIMARY KEY, code VARCHAR(8), n INT)",
					"CREATE TABLE staging (code VARCHAR(8), n INT)")
				k.WriteFile("staged.csv", "code,n\na,5\nb,5\n")
				k.WriteFile("other.csv", "code,n\nc,5\nd,5\n")
				k.succeeds(k.send(0, "IMPORT INTO staging FROM 's3://files/staged.csv'"))
				k.correctSlowly("1000,z,9")
				replacing := k.send(1, replace)
				k.succeeds(k.send(0, "IMPORT INTO t FROM "+later))
				if isRefused {
					k.fails(replacing, "reload")
				} else {
					k.succeeds(replacing)
					require.Equal(k, 4, count(k.T, k.db, "SELECT COUNT(*) FROM t WHERE n = 5"))
				}
				require.Equal(k, 0, count(k.T, k.db, "SELECT COUNT(*) - COUNT(DISTINCT code) FROM t"))
				k.succeeds(k.send(1, replace))
				require.Equal(k, 2, count(k.T, k.db, "SELECT COUNT(*) FROM t WHERE n = 5"))
			})
		})
	}
}
