package plan

import (
	"github.com/fxamacker/cbor/v2"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/data/schema"
)

const formatVersion = 2

// storedPlan has every field that any release has saved.
type storedPlan struct {
	Plan
	// Tasks were lists of pieces in format 1.
	Tasks cbor.RawMessage
	// Shards was that of every table until 0.5.0.
	Shards int
	// IndexBuild and From told the kinds of task apart until 0.5.0.
	IndexBuild bool
	From       *CopyRows
}

// Decode reads a plan that the catalog kept.
// One from before format 2 has no Origin: its hidden keys begin with the job's version.
func Decode(encoded []byte) (*Plan, error) {
	var stored storedPlan
	if err := wire.UnmarshalStrict(encoded, &stored); err != nil {
		return nil, err
	}
	p := &stored.Plan
	if err := stored.decodeTasks(); err != nil {
		return nil, err
	}
	p.Format = formatVersion
	stored.placeTables()
	if p.Input.Kind == nil && p.Correction.Kind == nil {
		stored.deriveKinds()
	}
	return p, nil
}

func (s *storedPlan) decodeTasks() error {
	switch s.Format {
	case formatVersion:
		return wire.UnmarshalStrict(s.Tasks, &s.Plan.Tasks)
	case 1:
		var tasks [][]format.Piece
		err := wire.UnmarshalStrict(s.Tasks, &tasks)
		for id, pieces := range tasks {
			s.Plan.Tasks = append(s.Plan.Tasks, Task{ID: id, Pieces: pieces})
		}
		return err
	}
	return fault.New(fault.Unsupported, "the job's plan has format %d, and this release reads up to %d",
		s.Format, formatVersion)
}

// placeTables gives the tables in a plan of 0.5.0 or earlier their shard count.
func (s *storedPlan) placeTables() {
	tables := []*schema.Table{s.Table, s.Final}
	if s.From != nil {
		tables = append(tables, s.From.Table)
	}
	for _, t := range tables {
		if t != nil && t.Shards == 0 {
			t.Shards = s.Shards
		}
	}
}

// deriveKinds names the kinds of task in a plan of 0.5.0 or earlier.
func (s *storedPlan) deriveKinds() {
	switch tasks := s.Plan.Tasks; {
	case s.IndexBuild:
		s.Input.Kind = ScanIndexed{}
	case s.From != nil:
		s.Input.Kind = *s.From
	case len(tasks) > 0 && tasks[0].Table != "": // a copy that was saved before its claim
		s.Input.Kind = CopyRows{}
	case s.Removes != nil && s.MaxFiles == 0: // an import may always write a file, so this is a DELETE
		s.Correction.Kind = RemoveRows{}
	default:
		s.Input.Kind = ReadFiles{}
	}
}
