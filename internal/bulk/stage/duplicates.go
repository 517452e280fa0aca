package stage

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/schedule"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
)

// duplicates are the keys that more than one row wants.
type duplicates struct {
	// listed are the first plan.MaxDuplicates, by index and then by key.
	listed []*duplicate
	total  int
	// more says that a shard had too many to count.
	more bool
	// inUnfinishedIndex says that a load has some in an index that is being built. Those are neither listed nor counted.
	inUnfinishedIndex bool
}

// duplicate is one such key.
type duplicate struct {
	key          []byte
	value, index string
	// stored says that the table has the key, in the row with primaryKey, if that is known.
	stored     bool
	primaryKey string
	copies     []duplicateCopy
}

// duplicateCopy is a row of the input that has the key.
type duplicateCopy struct {
	plan.Place
	primary string
}

// add takes what one shard found.
func (all *duplicates) add(p *plan.Plan, built worker.Built) {
	if len(built.Repeated)+len(built.Taken) == 0 {
		return
	}
	table, found := codec.New(p.Table), map[string]*duplicate{}
	for i, key := range slices.Concat(built.Repeated, built.Taken) {
		key = table.Contested(key)
		if index, _ := p.Table.Index(codec.IndexOf(key)); p.Table.Indexes[index].WriteOnly && p.WritesRows() {
			all.inUnfinishedIndex = true
			continue
		}
		found[string(key)] = &duplicate{key: key, stored: i >= len(built.Repeated)}
	}
	for _, d := range found {
		all.listed = append(all.listed, d)
	}
	slices.SortFunc(all.listed, func(a, b *duplicate) int {
		return cmp.Or(cmp.Compare(codec.IndexOf(a.key), codec.IndexOf(b.key)), bytes.Compare(a.key[codec.PrefixLen:], b.key[codec.PrefixLen:]))
	})
	all.listed = all.listed[:min(len(all.listed), plan.MaxDuplicates)]
	all.total += len(found)
	all.more = all.more || max(len(built.Repeated), len(built.Taken)) >= plan.MaxDuplicates
}

func (all *duplicates) atLeast() string {
	if all.more {
		return "at least "
	}
	return ""
}

func (all *duplicates) String() string {
	text := fmt.Sprintf("%s%d %s", all.atLeast(), all.total, english.PluralWord(all.total, "duplicate key", ""))
	if all.total > len(all.listed) {
		text += fmt.Sprintf(", of which %d are listed", len(all.listed))
	}
	return text
}

// rows lists them as SHOW IMPORT ERRORS does: a row for each line of a file, or one for a key that has no line.
func (all *duplicates) rows(table string) (rows []catalog.BadRow) {
	for i, d := range all.listed {
		number := fmt.Sprintf("duplicate key %d of %s%d", i+1, all.atLeast(), all.total)
		if len(d.copies) == 0 || d.copies[0].Line == 0 {
			rows = append(rows, d.row(table, d.copies, number))
			continue
		}
		for i := range min(len(d.copies), worker.MaxCopies) {
			rows = append(rows, d.row(table, d.copies[i:i+1], number))
		}
	}
	return rows
}

func (d *duplicate) row(table string, copies []duplicateCopy, number string) catalog.BadRow {
	tail := inRows(copies) + "; " + number
	row := catalog.BadRow{File: table, Cause: d.cause() + tail, Taken: d.stored}
	if len(copies) > 0 {
		row.File, row.Line = cmp.Or(copies[0].File, table), copies[0].Line
	}
	if d.primaryKey != "" {
		row.Cause, row.Redacted = d.cause()+" under primary key "+d.primaryKey+tail, row.Cause
	}
	if row.File == table { // all of it is the table's
		row.Redacted = number + ", which needs the SELECT privilege to be shown"
	}
	return row
}

func inRows(copies []duplicateCopy) string {
	keys := spell(copies, func(c duplicateCopy) string { return c.primary })
	switch {
	case keys == "":
		return ""
	case len(copies) == 1:
		return ", in the row with primary key " + keys
	}
	return ", in the rows with primary keys " + keys
}

// spell joins what each copy is called, unless they have no such name.
func spell(copies []duplicateCopy, name func(duplicateCopy) string) string {
	var names []string
	for _, c := range copies[:min(len(copies), worker.MaxCopies)] {
		if text := name(c); text != "" {
			names = append(names, text)
		}
	}
	if len(names) > 0 && len(copies) > worker.MaxCopies {
		names = append(names, "more")
	}
	return strings.Join(names, " and ")
}

func (d *duplicate) cause() string {
	cause := fmt.Sprintf("Duplicate entry '%s' for key '%s'", d.value, d.index)
	if d.stored {
		cause += ", which the table already has"
	}
	return cause
}

// String names no stored row, since an error reaches callers who may not read the table.
func (d *duplicate) String() string {
	if places := spell(d.copies, func(c duplicateCopy) string { return c.Where() }); places != "" && d.copies[0].Line > 0 {
		return d.cause() + ": " + places
	}
	return d.cause()
}

// refuseDuplicates keeps the list, and returns the error that names its first.
func (l *Load) refuseDuplicates(ctx context.Context) error {
	if err := l.saveErrors(ctx); err != nil {
		return err
	}
	first, advice := l.duplicates.listed[0], ""
	if !l.Plan.WritesRows() {
		index, _ := l.Plan.Table.Index(codec.IndexOf(first.key))
		advice = ", or list them all with " + duplicatesQuery(l.Plan.Table, index)
	}
	return l.quotingKeys(fault.New(fault.Duplicate, "%s; the job found %s: see SHOW IMPORT ERRORS %d%s", first, &l.duplicates, l.Job.ID, advice))
}

// quotingKeys marks an error that names duplicates, if stored rows have given some of them a part that the input lacks.
func (l *Load) quotingKeys(err error) error {
	if l.Plan.Merges() && slices.ContainsFunc(l.duplicates.listed, func(d *duplicate) bool { return len(d.copies) == 0 }) {
		return fault.AboutStored(err)
	}
	return err
}

// duplicatesQuery lists the values that keep a unique index from being built, by the names that their columns still have.
func duplicatesQuery(t *schema.Table, index int) string {
	var names, known []string
	for _, position := range t.Indexes[index].Columns {
		column := t.Columns[position]
		name := sqlexpr.QuoteName(column.Name)
		if t.Pending(position) && column.Generated == nil { // all rows would have the same value there
			continue
		} else if t.Pending(position) {
			name = "(" + column.Generated.Expression + ")"
		}
		names, known = append(names, name), append(known, name+" IS NOT NULL")
	}
	table := sqlexpr.QuoteName(t.Database) + "." + sqlexpr.QuoteName(t.Name)
	if names == nil {
		return "SELECT * FROM " + table
	}
	return fmt.Sprintf("SELECT %s, COUNT(*) FROM %s WHERE %s GROUP BY %[1]s HAVING COUNT(*) > 1",
		strings.Join(names, ", "), table, strings.Join(known, " AND "))
}

// saveErrors keeps the bad rows and the duplicates for SHOW IMPORT ERRORS.
func (l *Load) saveErrors(ctx context.Context) error {
	l.locate(ctx)
	return l.SaveBadRows(ctx, l.Totals.BadRows, l.duplicates.rows(l.Job.Name().String())...)
}

// locate describes the listed duplicates, with the rows that have them.
func (l *Load) locate(ctx context.Context) {
	listed := l.duplicates.listed
	if len(listed) == 0 {
		return
	}
	table, keys := codec.New(l.Plan.Table), make([][]byte, len(listed))
	for i, d := range listed {
		index, _ := l.Plan.Table.Index(codec.IndexOf(d.key))
		keys[i], d.value, d.index = d.key, table.Describe(index, d.key), l.Plan.Table.Name+"."+l.Plan.Table.Indexes[index].Name
	}
	for _, found := range l.copiesOf(ctx, keys) {
		d := listed[found.Key]
		if len(d.copies) == 0 && found.Value != "" {
			d.value = found.Value // as the input spells it, whatever the collation ignores
		}
		if len(d.copies) <= worker.MaxCopies {
			d.copies = append(d.copies, duplicateCopy{l.input().Place(found.Task, found.At), found.Primary})
		}
	}
	if err := l.findStoredRows(ctx, table); err != nil {
		l.Log.Warn("cannot find the stored rows that have a duplicate key", "error", err)
	}
}

// copiesOf asks the workers, and returns their answers in file order.
func (l *Load) copiesOf(ctx context.Context, keys [][]byte) []worker.Copy {
	testhook.Wait(ctx, "before-locate")
	layout, _ := l.Catalog.Map()
	sources := l.input().Sources()
	answers, failures := make([][]worker.Copy, len(sources)), make([]error, len(sources))
	var group goroutines.Group
	group.SetLimit(callsAtOnce)
	for i, source := range sources {
		group.Go(func() error {
			req := worker.LocateRequest{Order: l.Order, Source: source, Keys: keys, Tasks: l.tasksOf(source), Gone: l.drafting != nil}
			answers[i], failures[i] = worker.Locate.Call(ctx, l.Client, layout.Nodes[source.Producer.Node].Addr, req)
			return failures[i]
		})
	}
	if err := group.Wait(); err != nil {
		l.Log.Warn("a worker cannot find its copies of a duplicate", "error", err)
	}
	var lost []plan.OutputID
	for i, source := range sources {
		if failures[i] != nil && !fault.Is(failures[i], fault.SourceDown) { // that has been waited for once
			lost = append(lost, source.Outputs...)
		}
	}
	found, err := l.rereadCopies(ctx, keys, lost)
	if err != nil {
		l.Log.Warn("cannot find every copy of a duplicate", "error", err)
	}
	copies := append(slices.Concat(answers...), found...)
	slices.SortStableFunc(copies, func(a, b worker.Copy) int { return cmp.Compare(l.input().Position(a.Task), l.input().Position(b.Task)) })
	return copies
}

func (l *Load) tasksOf(source plan.Source) map[plan.OutputID]plan.Assignment {
	tasks := map[plan.OutputID]plan.Assignment{}
	for _, output := range source.Outputs {
		tasks[output] = l.input().Assignment(output.Task())
	}
	return tasks
}

// rereadCopies has any nodes read the files of lost outputs again. Lost outputs of stored rows only shorten the list.
func (l *Load) rereadCopies(ctx context.Context, keys [][]byte, lost []plan.OutputID) (copies []worker.Copy, _ error) {
	var requests []worker.LocateRequest
	for _, output := range lost {
		source := plan.Source{Outputs: []plan.OutputID{output}}
		if tasks := l.tasksOf(source); len(tasks[output].Pieces) > 0 {
			requests = append(requests, worker.LocateRequest{Order: l.Order, Source: source, Keys: keys, Tasks: tasks, Gone: true})
		}
	}
	layout, _ := l.Catalog.Map()
	err := schedule.Work[worker.LocateRequest, []worker.Copy]{
		Fleet: l.Fleet, Map: l.Catalog.Map, Slots: l.Workers, Items: requests,
		Place: func(requests []worker.LocateRequest) []schedule.Unit { return make([]schedule.Unit, len(requests)) },
		Run: func(ctx context.Context, node placement.Node, req worker.LocateRequest, _ func()) ([]worker.Copy, error) {
			return worker.Locate.Call(ctx, l.Client, node.Addr, req)
		},
		Failed: l.FailedOffShards(layout),
		Done: func(_ worker.LocateRequest, found []worker.Copy) ([]worker.LocateRequest, error) {
			copies = append(copies, found...)
			return nil, nil
		},
	}.Do(ctx)
	return copies, err
}

// findStoredRows reads the entries that the table has for unique values.
func (l *Load) findStoredRows(ctx context.Context, table *codec.Table) error {
	var stored []*duplicate
	var keys [][]byte
	for _, d := range l.duplicates.listed {
		if d.stored && codec.IndexOf(d.key) != table.Schema.Indexes[0].ID {
			stored, keys = append(stored, d), append(keys, d.key)
		}
	}
	if len(keys) == 0 {
		return nil
	}
	tx, err := l.Txns.Begin(ctx)
	if err != nil {
		return err
	}
	defer tx.Rollback()
	entries, err := tx.BatchGet(ctx, keys)
	for i, entry := range entries {
		if entry.Found {
			stored[i].primaryKey = table.DescribePrimary(entry.Value)
		}
	}
	return err
}

// callsAtOnce bounds a coordinator's calls when it has one for every node or shard.
const callsAtOnce = 128
