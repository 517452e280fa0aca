// Package plan fixes what a job will do before any worker starts, and keeps the
// results that show every source byte to be consumed once. It does no I/O.
package plan

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/backup"
	"bulkhead/internal/bulk/content"
	"bulkhead/internal/bulk/convert"
	"bulkhead/internal/bulk/export"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/schema"
)

// MaxBadRows bounds the max_bad_rows option, since the catalog keeps each skipped row.
const MaxBadRows = 100_000

// MaxDuplicates is how many duplicate keys a job lists. It counts them all, unless one shard has this many.
const MaxDuplicates = 1000

// Spec is a statement as it was submitted: all that a coordinator needs to plan it.
type Spec struct {
	LockWait time.Duration
	// ClaimedWait takes the place of a tried job's LockWait once that has claimed its table.
	ClaimedWait time.Duration `cbor:",omitempty" since:"6"`
	// Rules are those of the cluster when it took the statement.
	Rules int `cbor:",omitempty"`

	// Change belongs to an index build, and the rest to an import.
	Change *schema.Change

	// Removes picks the stored rows that go. With no URL, the job is a DELETE.
	Removes *schema.Condition `cbor:",omitempty"`

	// Serializable is set for a DELETE or an UPDATE at that level.
	Serializable bool `cbor:",omitempty" since:"7"`

	// Selects picks the rows of From that an UPDATE or an INSERT ... SELECT reads.
	Selects *schema.Condition `cbor:",omitempty"`

	// Changes takes the place of Selects if the statement has worked out its rows itself. Their file is in Sent.
	Changes *Changes `cbor:",omitempty"`
	// Creates is the table of a CREATE TABLE ... SELECT. The rest is then the INSERT that fills it.
	Creates *schema.Table `cbor:",omitempty"`

	URL string
	// URLs is set if the statement has several. URL then only describes them.
	URLs []string `cbor:",omitempty"`
	// Sent has the files of those URLs if the client has sent them, or a batch has listed them before it became a job.
	Sent []source.Object `cbor:",omitempty"`
	// ColumnsImplied is set if Columns only stand in for the table's own order, so that a file may leave out those that SET fills.
	ColumnsImplied bool `cbor:",omitempty" since:"8"`
	// Original sums the file of a LOAD DATA as its client has it. Originals and OriginalHead did so under 0.7.0.
	Original     *content.Sum    `cbor:",omitempty" since:"7"`
	Originals    []source.Object `cbor:",omitempty" since:"6"`
	OriginalHead uint64          `cbor:",omitempty" since:"6"`
	// IsLoadData gives a broken CHECK the code that it has in a transaction.
	IsLoadData bool `cbor:",omitempty" since:"6"`
	// StagesAlone is set for a batch that no tick would take.
	StagesAlone bool `cbor:",omitempty" since:"7"`
	// From is the table of FROM TABLE. URL then only describes it.
	From    *catalog.Name `cbor:",omitempty"`
	Columns []string
	// Transform is SET and WHERE, or nil.
	Transform *convert.Transform `cbor:",omitempty"`
	// Order has the table's columns as the statement found them, if only their order says what a field is.
	Order []string `cbor:",omitempty"`
	// Found has the names of those that it fills or reads, by position in the table FoundIn. No plan could tell of
	// a rename, since a batch that becomes a job has none, nor has a job that is taken over during its listing.
	Found   []string       `cbor:",omitempty" since:"6"`
	FoundIn schema.TableID `cbor:",omitempty" since:"6"`

	TimeZone string
	// Connection is the rest of the session's settings, or nil for the server's.
	Connection *schema.Connection `cbor:",omitempty"`
	// KeepZeroID is the session's NO_AUTO_VALUE_ON_ZERO.
	KeepZeroID bool `cbor:",omitempty"`
	Options    Options

	// RewritePass, with TimeZone and Connection, is one of those. The rewrite itself has a Change.
	// A backfill and its passes have an UPDATE's fields instead.
	RewritePass *RewritePass `cbor:",omitempty"`

	// Undoes is all that an undo has, beside LockWait and Rules.
	Undoes *fence.PastLoad `cbor:",omitempty"`
	// These belong to a backup, an export, a restore, and a restore's import of one table.
	FullBackup   bool          `cbor:",omitempty"`
	Export       *export.Spec  `cbor:",omitempty"`
	Restore      *RestoreSpec  `cbor:",omitempty"`
	RestoreTable *backup.Entry `cbor:",omitempty"`
}

// Patterns returns the URLs of an import of files.
func (s *Spec) Patterns() []string {
	if s.URLs != nil {
		return s.URLs
	}
	return []string{s.URL}
}

// Options are an import's WITH clause.
type Options struct {
	Dialect                      format.Dialect
	DateFormat, DecimalSeparator string
	// GivesPoint is set if the statement has a dialect and decimal_separator = '.', and so says that commas group thousands.
	GivesPoint bool `cbor:",omitempty" since:"8"`

	Label       string
	DryRun      bool
	Reload      bool
	MaxBadRows  int
	ExpectFiles int // 0 if any number will do
	// Manifest says that the URLs are those of lists of files.
	Manifest   bool `cbor:",omitempty"`
	SkipLoaded bool `cbor:",omitempty"`
	MarkLoaded bool `cbor:",omitempty"`
	// Profile is the one of the nodes' AWS configuration by which the job reaches its store. Backups and restores have it too.
	Profile string `cbor:",omitempty" since:"8"`
	// ReusedNames says that a file with a loaded one's name and other content has other rows.
	ReusedNames bool `cbor:",omitempty" since:"7"`
	// Once is set by a pipeline. It refuses a file that the table has had, wherever its rows are now.
	Once bool `cbor:",omitempty" since:"8"`

	OnDuplicate  OnDuplicate `cbor:",omitempty"`
	ReplaceWhere string      `cbor:",omitempty"`
}

// OnDuplicate says what becomes of rows that share a primary key. Its zero value fails the job.
type OnDuplicate string

const (
	// Replace keeps the last row of the input.
	Replace OnDuplicate = "replace"
	// Skip keeps the stored row, or else the first of the input.
	Skip OnDuplicate = "skip"
	// Update lays the last row of the input over the stored one, which keeps the columns that the input does not give.
	Update OnDuplicate = "update"
)

// Overwrites reports whether the input's last row counts, and takes the place of a stored one.
func (o OnDuplicate) Overwrites() bool { return o == Replace || o == Update }

// dryRunReport is how many bad rows a dry run reports.
const dryRunReport = 1000

// Tolerance is how many bad rows the reading goes on past.
func (o Options) Tolerance() int {
	if o.DryRun {
		return o.MaxBadRows + dryRunReport
	}
	return o.MaxBadRows
}

// NeedsValue tells the options that take any text. A bare option stands for "true", which the others refuse or mean.
func NeedsValue(option string) bool {
	return slices.Contains([]string{"label", "profile", "null", "date_format", "replace_where"}, option)
}

// ParseOptions reads a WITH clause whose names are in lower case.
func ParseOptions(given map[string]string) (Options, error) {
	rest := maps.Clone(given)
	dialect, err := format.ParseDialect(rest)
	if err != nil {
		return Options{}, err
	}
	o := Options{Dialect: dialect}
	if dialect.Exporter != "" {
		o.DecimalSeparator, o.GivesPoint = ".", given["decimal_separator"] == "."
	}
	for _, name := range slices.Sorted(maps.Keys(rest)) {
		if err := o.set(name, rest[name]); err != nil {
			return Options{}, fault.New(fault.BadInput, "option %s: %v", name, err)
		}
	}
	if o.Reload && o.SkipLoaded {
		return Options{}, fault.New(fault.BadInput, "the options reload and skip_loaded exclude each other")
	}
	if dialect.Kind.IsLake() && (o.SkipLoaded || o.Manifest || dialect.NoHeader) {
		return Options{}, fault.New(fault.BadInput, "format = '%s' excludes manifest, header = false, and skip_loaded, "+
			"since such a table moves its old rows to new files", dialect.Kind)
	}
	if o.MarkLoaded && (o.Reload || o.ReplaceWhere != "" || o.OnDuplicate != "") {
		return Options{}, fault.New(fault.BadInput, "the option mark_loaded changes no row, so it excludes reload, on_duplicate and replace_where")
	}
	if o.ReplaceWhere != "" && o.OnDuplicate == Update {
		return Options{}, fault.New(fault.BadInput, "the options replace_where and on_duplicate = 'update' exclude each other: a removed row has no columns to keep")
	}
	if o.ReplaceWhere != "" && o.SkipLoaded {
		return Options{}, fault.New(fault.BadInput, "the options replace_where and skip_loaded exclude each other: the rows of the skipped files would be removed")
	}
	return o, nil
}

func (o *Options) set(name, value string) (err error) {
	const maxLabel = 255
	switch name {
	case "label":
		if o.Label = value; value == "" || len(value) > maxLabel {
			err = fmt.Errorf("a label has 1 to %d bytes", maxLabel)
		}
	case "profile":
		if o.Profile = value; value == "" {
			err = fmt.Errorf("a profile has a name")
		}
	case "date_format":
		o.DateFormat = value
	case "decimal_separator":
		o.DecimalSeparator = value
	case "detached": // decides only whether the gateway waits
		_, err = format.ParseSwitch(value)
	case "dry_run":
		o.DryRun, err = format.ParseSwitch(value)
	case "reload":
		o.Reload, err = format.ParseSwitch(value)
	case "manifest":
		o.Manifest, err = format.ParseSwitch(value)
	case "skip_loaded":
		o.SkipLoaded, err = format.ParseSwitch(value)
	case "mark_loaded":
		o.MarkLoaded, err = format.ParseSwitch(value)
	case "reused_names":
		o.ReusedNames, err = format.ParseSwitch(value)
	case "on_duplicate":
		if o.OnDuplicate = OnDuplicate(strings.ToLower(value)); o.OnDuplicate == "fail" {
			o.OnDuplicate = ""
		} else if !o.OnDuplicate.Overwrites() && o.OnDuplicate != Skip {
			err = fmt.Errorf("want 'fail', 'replace', 'update' or 'skip', not %q", value)
		}
	case "replace_where":
		o.ReplaceWhere = value
	case "max_bad_rows":
		o.MaxBadRows, err = parseCount(value, 0, MaxBadRows)
	case "expect_files":
		o.ExpectFiles, err = parseCount(value, 1, 1<<31-1)
	default:
		err = fmt.Errorf("there is no such option")
	}
	return err
}

func parseCount(value string, least, most int) (int, error) {
	n, err := strconv.Atoi(value)
	if err != nil || n < least || n > most {
		return 0, fmt.Errorf("want a whole number from %d to %d, not %q", least, most, value)
	}
	return n, nil
}
