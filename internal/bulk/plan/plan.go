package plan

import (
	"crypto/rand"
	"time"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/convert"
	"bulkhead/internal/bulk/lake"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

const (
	// FileSize is where a builder starts a new SST, while the plan's bound allows one.
	FileSize = 128 << 20

	// A job that reads a table cannot know its size, so it gets a fixed number of files for each shard and index.
	// They hold 128 GiB, which is 2,900 nights of a fleet's rows. The last file takes any rest, with its filters in memory.
	unknownSizeFiles = 1024
)

// Recipe is the part of a plan that workers need. With it a task gives the same
// output on any node, at any time.
type Recipe struct {
	Table *schema.Table
	// Origin is a timestamp that no other plan or transaction has. Hidden keys begin with it.
	Origin mvcc.Timestamp
	// RowOrigin and Ticket are the provenance of the rows that the job makes. A copy's rows get only the Ticket.
	RowOrigin schema.Origin  `cbor:",omitempty" since:"7"`
	Ticket    mvcc.Timestamp `cbor:",omitempty" since:"7"`
	// MaxFiles bounds the output files of one index on one shard.
	MaxFiles int

	// Input is the kind of the tasks that bring what the load adds. A DELETE has none.
	Input AnyKind
	// Correction is the kind of the tasks that find the stored rows which go, if the load has such tasks.
	Correction AnyKind

	// These say how the input's values become rows.
	Rules     int `cbor:",omitempty"`
	Columns   []int
	Transform *convert.Transform `cbor:",omitempty"`
	Options   Options
	// Listed is as in format.Target.
	Listed bool `cbor:",omitempty" since:"6"`
	// Lake has the input's columns if that is a table in a lake.
	Lake []lake.Column `cbor:",omitempty"`
	// LakeID is the id that its log gives it, if any.
	LakeID     string `cbor:",omitempty" since:"7"`
	TimeZone   string
	Connection *schema.Connection `cbor:",omitempty"`
	KeepZeroID bool
	// Unordered and LastUnordered are as in lake.Table. The first UnorderedTasks of a draft read those files, and no other.
	Unordered      string `cbor:",omitempty" since:"6"`
	LastUnordered  string `cbor:",omitempty" since:"6"`
	UnorderedTasks int    `cbor:",omitempty" since:"6"`
	// Exported is as in convert.Settings.
	Exported bool `cbor:",omitempty" since:"6"`
	Now      time.Time
	// Secret keeps others from working out what UUID() and RAND() give. A plan from before 0.6.0 has none.
	Secret string `cbor:",omitempty"`

	// LateSkips counts the files that Skip took out of the tasks, whose earlier outputs must then not be used.
	LateSkips int `cbor:",omitempty"`

	// Removes picks the stored rows that go.
	Removes *schema.Condition `cbor:",omitempty"`
	Pass    Pass              `cbor:",omitempty"`
	// Snapshot is what a dry run that corrects rows, or an UPDATE that has begun again, takes for the table.
	Snapshot mvcc.Snapshot
}

// NewRecipe fits an import to its table. The caller adds the origin.
func NewRecipe(spec Spec, t *schema.Table, now time.Time) (Recipe, error) {
	r := Recipe{Table: t, Options: spec.Options, TimeZone: spec.TimeZone, Connection: spec.Connection, KeepZeroID: spec.KeepZeroID, Now: now, Removes: spec.Removes}
	r.Input.Kind = ReadFiles{}
	r.Secret, r.Rules = rand.Text(), FollowedRules(spec.Rules)
	if r.Removes != nil { // the input is held to the very condition that picks the stored rows
		r.Now = time.UnixMicro(r.Removes.Now)
	}
	err := spec.checkOrder(t)
	if err != nil {
		return r, err
	}
	r.Transform, r.Listed = spec.Transform, spec.Transform != nil && len(spec.Columns) > 0 && !spec.ColumnsImplied
	r.Columns, err = mapColumns(t, spec.Columns)
	if spec.predatesColumnsOf(t) {
		r.Columns, r.Options.Dialect.ColumnsAdded = r.Columns[:len(spec.Order)], true
	}
	if err == nil && spec.From == nil { // a copy is judged with its source
		_, err = r.Converter()
	}
	if err != nil {
		return r, err
	}
	return r, r.checkOnDuplicate()
}

// FileBound is the most files that the load may stage, however it is run.
func (r *Recipe) FileBound() int {
	each := len(r.Fills(r.Table)) * (r.MaxFiles + r.DeletionFiles())
	if r.NeedsDraft() { // its draft sets the rows with stored keys aside
		each += r.MaxFiles
	}
	return r.Table.Shards * each
}

// Converter turns the fields of the recipe's columns into values.
func (r *Recipe) Converter() (*convert.Converter, error) {
	positions, inputs, _ := r.inputs()
	return convert.New(r.Table, positions, convert.Settings{
		Transform: r.Transform, Inputs: inputs, FromTable: r.Source() != nil, LoadData: r.Options.Dialect.IsLoadData(),
		TimeZone: r.TimeZone, Now: r.Now, DateFormat: r.Options.DateFormat, DecimalSeparator: r.Options.DecimalSeparator,
		GivesPoint: r.Options.GivesPoint, Exported: r.Exported, KeepZeroID: r.KeepZeroID,
		Dialect: r.Options.Dialect, Connection: r.Connection, Required: r.required(),
		Secret: r.Secret, Updates: r.updates(), Partial: r.Merges(),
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
	// SkippedAt is the version under which skip_loaded last took files out of a job that shares its table.
	SkippedAt mvcc.Timestamp `cbor:",omitempty"`
	// Withdrawals is as loaded.State gave it when skip_loaded left files out.
	Withdrawals int64 `cbor:",omitempty" since:"7"`
	// Verdict is the loaded.Verdict on the input, which is not read again once the draft is done.
	Verdict []byte `cbor:",omitempty" since:"7"`
	// Overlap was that of a copy under 0.7.0.
	Overlap []byte `cbor:",omitempty" since:"6"`
	// Listing names the exact set of object versions, as releases before 0.4 recorded it.
	Listing string
	// Final is the table that an index build publishes, and Generation the one that it starts from.
	Final      *schema.Table
	Generation uint64
	// Bounds are the primary keys at which an index build cuts its table into ranges.
	Bounds [][]byte `cbor:",omitempty"`
	// IndexBytes is about the room that one copy of an index build's entries takes.
	IndexBytes int64 `cbor:",omitempty"`
	// Drafted is set once every shard has prepared the DraftPass.
	Drafted *Drafted `cbor:",omitempty"`
}

// Encoding stands for all that the outputs of a plan's tasks depend on. Outputs that were made under another
// encoding, as before a migration, are never used.
//
// It covers the whole recipe except what is named here, so a new field counts without anyone thinking of it.
// Every index counts, even one whose entries no task makes, because tasks refuse rows whose keys would be too long.
func (r *Recipe) Encoding() uint64 {
	read := *r
	// The listing decides MaxFiles, which only builders use. The tasks that correct rows are added after the claim.
	read.MaxFiles = 0
	if r.Input.Kind != nil && r.Pass != FinalPass {
		read.Correction.Kind = nil
	}
	// What has happened to the table does not matter, and an import fills an index whether or not it is readable yet.
	read.Table = tables.FirstGeneration(r.Table, r.Table.ID)
	for i := range read.Table.Indexes {
		read.Table.Indexes[i].WriteOnly = false
	}
	encoded, _ := wire.Marshal([]any{read, r.Fills(r.Table)}) // a recipe that cannot be encoded reaches no worker
	return xxh3.Hash(encoded)
}

// Import plans the given tasks, which are in file order.
func Import(recipe Recipe, tasks []Task) *Plan {
	p := &Plan{Format: formatVersion, Recipe: recipe, Tasks: tasks, Generation: recipe.Table.Generation}
	p.sumUp()
	p.boundFiles()
	return p
}

func (p *Plan) boundFiles() {
	const expansion = 8 // of compressed input; beyond it the last file just grows
	p.MaxFiles = 1 + int(p.Bytes*expansion/int64(p.Table.Shards)/FileSize)
	if p.Merges() { // the stored rows may be far longer than the input's
		p.MaxFiles = max(p.MaxFiles, unknownSizeFiles)
	}
}

// IndexBuild plans a migration of t that adds indexes or constraints.
func IndexBuild(t *schema.Table, change schema.Change, origin mvcc.Timestamp) (*Plan, error) {
	final, err := change.Apply(t)
	if err != nil {
		return nil, err
	}
	if change.Rewrites(t, final) { // which it did not when the statement was read
		return nil, fault.New(fault.SchemaChanged, "table %s has changed, so the statement must be read again", t.Name)
	}
	during, _ := change.Building(t, final)
	return &Plan{
		Format: formatVersion,
		Recipe: Recipe{Table: during, Origin: origin, Input: AnyKind{ScanIndexed{}}, MaxFiles: unknownSizeFiles},
		Tasks:  shardTasks(t.Database+"."+t.Name, t.Shards),
		Final:  final, Generation: t.Generation,
	}, nil
}

// LeastStored is a low guess at the bytes of one copy of the load: packed pages take just over a third of plain CSV.
func (p *Plan) LeastStored() uint64 { return uint64(p.Bytes) / 3 }
