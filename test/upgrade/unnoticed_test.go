package upgrade

import (
	"errors"
	"testing"

	"bulkhead/test/knownbug"
)

// Each scenario runs under an earlier release. It returns the rest, of which the last imports rows that t still holds.
func TestRepeatsThatAnEarlierReleasesRecordsCannotShow(t *testing.T) {
	t.Parallel()
	rebuild := []string{"CREATE TABLE fresh LIKE t", "INSERT INTO fresh SELECT * FROM t", "RENAME TABLE t TO old, fresh TO t"}
	for name, c := range map[string]struct {
		release  string
		scenario func(f feeder) []string
	}{
		"mended": {"6e1913a7", func(f feeder) []string {
			f.run("CREATE TABLE t"+generatesKeys, "IMPORT INTO t"+f.from("a.csv", 0, 20))
			return []string{"IMPORT INTO t" + f.from("b.csv", 1, 20)}
		}},
		"rebuilt": {"6e1913a7", func(f feeder) []string {
			night := "IMPORT INTO t" + f.from("a.csv", 0, 20)
			f.run(append([]string{"CREATE TABLE t" + generatesKeys, night}, rebuild...)...)
			return []string{night}
		}},
		"renumbered": {"6e1913a7", func(f feeder) []string {
			night := "IMPORT INTO t" + f.from("a.csv", 0, 20)
			f.run("CREATE TABLE t"+givesKeys, night, "UPDATE t SET id = id + 100")
			return append(rebuild[:3:3], night)
		}},
		"changed": {beforeOrigins, func(f feeder) []string {
			f.run("CREATE TABLE t"+givesKeys, "IMPORT INTO t"+f.from("a.csv", 0, 20))
			return []string{"UPDATE t SET id = id + 100", "IMPORT INTO t" + f.from("a.csv", 0, 21)}
		}},
		"staged": {"60131d5", func(f feeder) []string {
			night := f.from("a.csv", 0, 20)
			f.run("CREATE TABLE staging"+givesKeys, "CREATE TABLE t"+generatesKeys, "IMPORT INTO staging"+night, "IMPORT INTO t FROM TABLE staging")
			return []string{"IMPORT INTO t" + night}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFeeder(t, c.release)
			rest := c.scenario(f)
			f.upgrade()
			f.run(rest[:len(rest)-1]...)
			knownbug.Open(t, "file-of-an-earlier-release-passes-for-new", func() error {
				if _, err := f.DB(1).Exec(rest[len(rest)-1]); err == nil {
					return errors.New("its rows have been stored twice")
				}
				return nil
			})
		})
	}
}
