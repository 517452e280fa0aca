package session

import "fmt"

// RecordsInfo is what the reply to ALTER TABLE, or to an INSERT of several rows, says before its count of warnings.
type RecordsInfo struct{ Records, Duplicates int }

func (r RecordsInfo) String() string {
	return fmt.Sprintf("Records: %d  Duplicates: %d", r.Records, r.Duplicates)
}
