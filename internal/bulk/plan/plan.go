package plan

import (
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/convert"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

const (
	formatVersion = 2

	// FileSize is where a builder starts a new SST, while the plan's bound allows one.
	FileSize = 128 << 20

	// A job that reads a table cannot know its size, so it gets a fixed number of files for each shard and index.
	unknownSizeFiles = 64
)

// Recipe is the part of a plan that workers need. With it a task gives the same
// output on any node, at any time.
type Recipe struct {
	Table      *schema.Table
	Shards     int
	IndexBuild bool
	// Origin is a timestamp that no other plan or transaction has. Hidden keys begin with it.
	Origin mvcc.Timestamp
	// MaxFiles bounds the output files of one index on one shard.
	MaxFiles int

	// From is nil unless the rows come from another table.
	From *SourceTable `cbor:",omitempty"`

	Columns    []int
	Options    Options
	TimeZone   string
	Connection *schema.Connection `cbor:",omitempty"`
	KeepZeroID bool
	Now        time.Time

	// Removes picks the stored rows that go.
	Removes *schema.Condition `cbor:",omitempty"`
	Pass    Pass              `cbor:",omitempty"`
	// GeneratedFrom, unless 0, is the first AUTO_INCREMENT value that the DraftPass made up. All of the input's own are lower.
	GeneratedFrom uint64 `cbor:",omitempty"`
	// Snapshot is what a dry run that corrects rows takes for the table.
	Snapshot mvcc.Snapshot
}

// NewRecipe fits an import to its table. The caller adds the shard count and the origin.
func NewRecipe(spec Spec, t *schema.Table, now time.Time) (Recipe, error) {
	r := Recipe{Table: t, Options: spec.Options, TimeZone: spec.TimeZone, Connection: spec.Connection, KeepZeroID: spec.KeepZeroID, Now: now, Removes: spec.Removes}
	if r.Removes != nil { // the input is held to the very condition that picks the stored rows
		r.Now = time.UnixMicro(r.Removes.Now)
	}
	err := spec.checkOrder(t)
	if err != nil {
		return r, err
	}
	if r.Columns, err = mapColumns(t, spec.Columns); err == nil {
		_, err = r.Converter()
	}
	return r, err
}

// FileBound is the most files that the load may stage, however it is run.
func (r *Recipe) FileBound() int {
	return r.Shards * len(Built(r.Table, r.IndexBuild)) * (r.MaxFiles + r.DeletionFiles())
}

// Converter turns the fields of the recipe's columns into values.
func (r *Recipe) Converter() (*convert.Converter, error) {
	return convert.New(r.Table, r.filled(), convert.Settings{
		TimeZone: r.TimeZone, Now: r.Now, DateFormat: r.Options.DateFormat, DecimalSeparator: r.Options.DecimalSeparator,
		KeepZeroID: r.KeepZeroID, BinaryFormat: r.Options.Dialect.BinaryFormat, Connection: r.Connection, Required: r.Removes,
	})
}

// Plan is all that a coordinator needs to run a job, or to take it over.
type Plan struct {
	Format int
	Recipe
	// Tasks are the input, in file order. An index build has an empty task for each shard.
	Tasks []Task
	Files int
	Bytes int64
	// SkippedFiles and IgnoredFiles are as in catalog.Progress.
	SkippedFiles, IgnoredFiles int
	// Listing names the exact set of object versions, as releases before 0.4 recorded it.
	Listing string
	// Final is the table that an index build publishes, and Generation the one that it starts from.
	Final      *schema.Table
	Generation uint64
	// Drafted is set once every shard has prepared the DraftPass.
	Drafted *Drafted `cbor:",omitempty"`
}

// Encoding stands for all that the outputs of a plan's tasks depend on. It stays
// through a migration that only adds or drops a non-unique index, or that publishes a unique one.
func (r *Recipe) Encoding() uint64 {
	t := r.Table
	var shuffled []schema.Index
	for _, position := range r.Shuffled() {
		shuffled = append(shuffled, schema.Index{ID: t.Indexes[position].ID, Columns: t.Indexes[position].Columns})
	}
	return xxh3.HashString(fmt.Sprintf("%#v", []any{r.Origin, t.ID, t.Columns, t.Visible, t.Checks, shuffled, r.Columns, r.Pass, r.Snapshot, r.From.snapshot()}))
}

// Import plans the given tasks, which are in file order.
func Import(recipe Recipe, tasks []Task) *Plan {
	p := &Plan{Format: formatVersion, Recipe: recipe, Tasks: tasks, Generation: recipe.Table.Generation}
	p.sumUp()
	const expansion = 8 // of compressed input; beyond it the last file just grows
	p.MaxFiles = 1 + int(p.Bytes*expansion/int64(p.Shards)/FileSize)
	return p
}

// IndexBuild plans a migration of t that adds indexes.
func IndexBuild(t *schema.Table, change schema.Change, shards int, origin mvcc.Timestamp) (*Plan, error) {
	final, err := change.Apply(t)
	if err != nil {
		return nil, err
	}
	during, _ := schema.Building(t, final)
	return &Plan{
		Format: formatVersion,
		Recipe: Recipe{Table: during, Shards: shards, Origin: origin, IndexBuild: true, MaxFiles: unknownSizeFiles},
		Tasks:  shardTasks(t.Database+"."+t.Name, shards),
		Final:  final, Generation: t.Generation,
	}, nil
}

// LeastStored is a low guess at the bytes of one copy of the load: packed pages take just over a third of plain CSV.
func (p *Plan) LeastStored() uint64 { return uint64(p.Bytes) / 3 }

// Decode reads a plan that the catalog kept. One from before format 2 has no Origin: its hidden keys begin with the job's version.
func Decode(encoded []byte) (*Plan, error) {
	var head struct{ Format int }
	if err := wire.Unmarshal(encoded, &head); err != nil {
		return nil, err
	}
	switch head.Format {
	case formatVersion:
		p := new(Plan)
		return p, wire.Unmarshal(encoded, p)
	case 1:
		var old struct {
			Plan
			Tasks [][]format.Piece
		}
		err := wire.Unmarshal(encoded, &old)
		for id, pieces := range old.Tasks {
			old.Plan.Tasks = append(old.Plan.Tasks, Task{ID: id, Pieces: pieces})
		}
		old.Format = formatVersion
		return &old.Plan, err
	}
	return nil, fault.New(fault.Unsupported, "the job's plan has format %d, and this release reads up to %d", head.Format, formatVersion)
}
