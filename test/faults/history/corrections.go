package history

import (
	"fmt"
	"hash/crc32"
	"strings"
)

const (
	// CorrectedNight is in the rows that corrections load, replace and remove.
	CorrectedNight = 7
	// FirstCorrection and the numbers after it stand for the corrections wherever a job is named by its night.
	FirstCorrection = 100
	// NightsCut stands for the DELETE that cuts the edited night, and DeleteOfOneRow for any client's that became a job.
	NightsCut, DeleteOfOneRow = 200, 201
)

// Corrections is a series of jobs on the same rows. Each is sent once the one before has succeeded.
// The input of Jobs[N] is the files correction-N/*.csv beside the history.
type Corrections struct {
	Jobs []Correction
	// Clients write the rows whose id is a multiple of HotEvery. Only the jobs change the others.
	HotEvery int64
}

// Correction is one job. The zero value is a plain import.
type Correction struct {
	OnDuplicate string     `json:",omitempty"`
	Removes     *Condition `json:",omitempty"` // replace_where, or a DELETE's
	Delete      bool       `json:",omitempty"`
	FromTable   bool       `json:",omitempty"` // its input was loaded into another table first
}

// Condition is met by the rows with ids from First to Last and, unless that is 0, of this Customer.
type Condition struct {
	First, Last int64
	Customer    int
}

// The operations on the corrected night.
const (
	Amend  Kind = "amend"  // set the tag and the customer of row Key to Row's, and Changed so many rows
	Erase  Kind = "erase"  // a delete of row Key, which Changed so many rows
	Put    Kind = "put"    // an insert of Row, whose id is Key
	Fetch  Kind = "fetch"  // a look-up of row Key, which gave Row or none
	Survey Kind = "survey" // one snapshot had the hot Rows, and the Digest Value of the others
)

// Digest is COUNT(*) and SUM(CRC32(CONCAT_WS(',', every column))), with a space between them.
func Digest(rows [][]string) string {
	var sum uint64
	for _, row := range rows {
		sum += uint64(crc32.ChecksumIEEE([]byte(strings.Join(row, ","))))
	}
	return fmt.Sprint(len(rows), " ", sum)
}
