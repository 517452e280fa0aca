// Package history is the record of what clients sent to a cluster and got back.
// Like the checker that reads it, it imports nothing of Bulkhead.
package history

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"os"
	"time"
)

// Time is Unix nanoseconds on the recording process's clock, which never jumps.
type Time int64

var epoch = time.Now()

// Now reads the clock.
func Now() Time { return Time(epoch.UnixNano()).Add(time.Since(epoch)) }

// Add returns the time d later.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns the time since u.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }

func (t Time) String() string { return time.Unix(0, int64(t)).UTC().Format("15:04:05.000") }

// The columns of the table, in the order of every row here and in the source files.
const (
	ID = iota
	Night
	Code // unique from the start
	Tag  // unique once the index build has succeeded
	Customer
	Note
)

// Columns names them.
var Columns = []string{"id", "night", "code", "tag", "customer", "note"}

const (
	// Rows that no import made have these in place of a night's number.
	InsertedNight = 0
	RegisterNight = -1

	// BuiltIndex is the index that the build adds, on Tag.
	BuiltIndex = "by_tag"
	// Accounts is the number of accounts. Each starts at 0.
	Accounts = 8
)

// Kind says what an operation was, and so which of its fields count.
type Kind string

const (
	Write    Kind = "write"    // set the tag of row Key to Value
	Read     Kind = "read"     // the tag of row Key was Value
	Insert   Kind = "insert"   // of Row; with a Night, it has one of that night's codes
	Clash    Kind = "clash"    // an insert of Row, whose key Value an imported row has
	Share    Kind = "share"    // one transaction gave an imported row's tag to Row, wrote the imported row again, and deleted Row
	Retag    Kind = "retag"    // set the tag of imported row Key to Value, and Changed so many rows
	Delete   Kind = "delete"   // of imported row Key, which Changed so many rows
	Restore  Kind = "restore"  // an insert of imported row Key, with the tag Value
	LookUp   Kind = "look-up"  // of imported row Key, which gave Row or none
	Transfer Kind = "transfer" // one transaction moved money and logged Row: id, from, to, amount
	Total    Kind = "total"    // the balances added up to Value
	Count    Kind = "count"    // Counts has the rows of each night
	Probe    Kind = "probe"    // a look-up of a row of Night, by one of its keys, gave Row or none
	Import   Kind = "import"   // of Night, or a correction; a DELETE Changed so many rows
	Build    Kind = "build"    // CREATE UNIQUE INDEX
	Migrate  Kind = "migrate"  // a change that brings the name Value into the schema, or with Drops takes it out
	Cancel   Kind = "cancel"   // of job Key
	Poll     Kind = "poll"     // the table's Jobs
)

// Outcome is what the answer lets a client conclude.
type Outcome string

const (
	OK      Outcome = "ok"
	Refused Outcome = "refused" // it had no effect, and never will
	Unknown Outcome = "unknown" // it may take effect, even later
)

// Op is one statement or transaction.
type Op struct {
	Kind       Kind
	Node       int
	Start, End Time
	Outcome    Outcome
	Code       int    `json:",omitempty"` // MySQL's error number; 0 if no answer came
	Error      string `json:",omitempty"`

	Key     int64       `json:",omitempty"`
	Value   string      `json:",omitempty"`
	Changed int64       `json:",omitempty"`
	Drops   bool        `json:",omitempty"`
	Killed  bool        `json:",omitempty"` // a KILL QUERY raced it
	Night   int         `json:",omitempty"`
	Row     []string    `json:",omitempty"`
	Counts  map[int]int `json:",omitempty"`
	Jobs    []Job       `json:",omitempty"`
	Rows    [][]string  `json:",omitempty"`
	Table   string      `json:",omitempty"`
	Behind  bool        `json:",omitempty"` // the swap was seen in the queue before it was sent
}

// Job is a row of SHOW IMPORT JOBS.
type Job struct {
	ID           int64
	Night        int // 0 for an index build
	State, Phase string
	Rows         int
	Error        string `json:",omitempty"`

	Replaced, Duplicates, Deleted int `json:",omitempty"`
}

// The states of a job.
const (
	Running   = "running"
	Succeeded = "succeeded"
	Failed    = "failed"
	Cancelled = "cancelled"
)

const (
	// DoomedNight repeats a code of the first night, so its import must fail.
	DoomedNight = 3
	// EditedNight is cut to its first KeptRows before the clients start. They change the first EditedRows of those.
	EditedNight          = 4
	KeptRows, EditedRows = 400, 16
	// ContestedNight is imported while an insert wants one of its codes.
	ContestedNight = 5
	// NextNight is for a fault that must meet one more import.
	NextNight = 6
	// FirstTwin and SecondTwin are imported together, and have one code in common.
	FirstTwin, SecondTwin = 8, 9
	// FirstSmallNight and those after it pile up before the clients start.
	FirstSmallNight = 10
)

// Fault is something done to the cluster.
type Fault struct {
	Kind       string
	Start, End Time  // with no End, it lasted
	Job        int64 // the one that it hit, if any
	// Bearable says that every shard and the catalog kept a majority, so all jobs must end as they would have without it.
	Bearable bool
	// ShardsKept says of one that is not bearable that it may delay a job, but not abort it.
	ShardsKept bool
	// Node is the victim's number, if it is known to be one node.
	Node int
}

// Audit is everything that the database held once the clients had stopped.
type Audit struct {
	Jobs      []Job
	OtherJobs []Job  // on the database's other tables
	Schema    string // SHOW CREATE TABLE
	Rows      [][]string
	Indexes   []Index
	Check     string // what CHECK TABLE says of every table, warnings too, without repeats
	Balances  [][]string
	Transfers [][]string
}

// Index is what a read through one index gave.
type Index struct {
	Name    string
	Column  int
	Unique  bool
	Entries [][]string // value, id
	// Duplicates has the error number that each insert of a taken value got, or 0.
	Duplicates []int
}

// History is the life of one database. Night N's source is the files night-N/*.csv beside it.
type History struct {
	Database string
	Ops      []Op
	Faults   []Fault
	Audit    Audit

	Corrections Corrections
}

// File is a history's name in its folder.
const File = "history.json.gz"

// Save writes the history.
func (h *History) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	zipped, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // the level is valid
	return errors.Join(json.NewEncoder(zipped).Encode(h), zipped.Close(), file.Close())
}

// Load reads what Save wrote.
func Load(path string) (h *History, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	unzipped, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	err = json.NewDecoder(unzipped).Decode(&h)
	return h, err
}
