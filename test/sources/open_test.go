package sources_test

import (
	"errors"
	"testing"

	"bulkhead/test/knownbug"
)

func TestAFileWhoseRowsHaveOtherKeysIsNotLoadedTwice(t *testing.T) {
	c := connect(t, shared.Get(t), "CREATE TABLE t (day DATE PRIMARY KEY)")
	url := c.write("a.csv", "day\n05/01/2027\n")
	c.load(url, "date_format = 'mdy'")
	knownbug.Open(t, "file-loads-twice-in-another-time-zone", func() error {
		if _, err := c.query(importOf(url, "date_format = 'dmy'")); err != nil {
			return nil
		}
		return errors.New("the file was loaded again")
	})
}
