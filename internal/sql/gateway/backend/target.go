package backend

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/sql/session"
)

// target is a table that an UPDATE or DELETE changes, under one of its names in the plan that finds the rows.
type target struct {
	*editor
	name string
	// fromEnd is where the table's columns start in the plan's rows, counted from their end.
	fromEnd int
	// joined is set if the plan may give a row many times, or NULLs in place of one.
	joined bool
	given  map[string]bool
	cursor seenCursor
}

// tableNamed finds a table in a plan's FROM clause by its alias or name, or the first if name is empty.
func tableNamed(node sql.Node, name string) (found sql.Table, as string) {
	switch n := node.(type) {
	case *plan.SubqueryAlias:
		return nil, ""
	case *plan.TableAlias:
		if name == "" || strings.EqualFold(n.Name(), name) {
			found, _ = tableNamed(n.Child, "")
		}
		return found, n.Name()
	case sql.TableNode:
		if name == "" || strings.EqualFold(n.Name(), name) {
			found = n.UnderlyingTable()
		}
		return found, n.Name()
	}
	for _, child := range node.Children() {
		if found, as = tableNamed(child, name); found != nil {
			break
		}
	}
	return found, as
}

// targetIn returns nil for a table that is the engine's own.
func targetIn(ctx *sql.Context, source sql.Node, name string, ignore, joined bool) (*target, error) {
	found, name := tableNamed(source, name)
	t, ours := found.(*Table)
	if !ours {
		return nil, nil
	}
	columns, own := source.Schema(ctx), t.schema.Schema
	named := func(c *sql.Column) bool { return strings.EqualFold(c.Source, name) }
	start := slices.IndexFunc(columns, named)
	if start < 0 || start+len(own) > len(columns) || joined && slices.ContainsFunc(columns[start+len(own):], named) ||
		!slices.EqualFunc(columns[start:start+len(own)], own, func(a, b *sql.Column) bool { return named(a) && strings.EqualFold(a.Name, b.Name) }) {
		return nil, fault.NotSupported("a write to '%s' whose columns cannot be told from those of the other tables (give each an alias)", name)
	}
	e, err := t.editor(ctx, ignore)
	return &target{editor: e, name: name, fromEnd: len(columns) - start, joined: joined, given: map[string]bool{}, cursor: seenCursor{}}, err
}

// part returns the table's columns in one of the plan's rows.
func (t *target) part(row sql.Row) sql.Row { return row[len(row)-t.fromEnd:][:len(t.schema.Schema)] }

// keyOf returns the key of the stored row behind one of the plan's, or nil if there is none or it has been given before.
// The key is all that is taken from the plan, so no plan can make the indexes disagree with the rows.
func (t *target) keyOf(ctx *sql.Context, row sql.Row) (key []byte, err error) {
	row = t.part(row)
	if t.losesIdentity() {
		key, err = t.seen(ctx).next(ctx, row, t.cursor)
		if key != nil && t.joined && !slices.ContainsFunc(row, func(v any) bool { return v != nil }) {
			return nil, fault.NotSupported("a joined write to a row of NULLs in a table without a primary key")
		}
		return key, err
	}
	stored := make([]codec.Value, len(t.stored.Columns))
	for _, position := range t.stored.Indexes[0].Columns {
		if stored[position], err = t.encode(ctx, position, row[slices.Index(t.stored.Visible, position)]); err != nil || stored[position].Null {
			return nil, err
		}
	}
	if key = t.codec.AppendRowKey(nil, stored); !t.joined {
		return key, nil
	} else if t.given[string(key)] {
		return nil, nil
	}
	if t.diversion != nil { // its rows come in the order of their keys
		clear(t.given)
		t.given[string(key)] = true
		return key, nil
	}
	t.given[string(key)] = true
	return key, session.Reserve(ctx, len(key)+valueBytes)
}

// KeysTellRows reports whether a write finds a row by its values alone, wherever those were read.
func (t *Table) KeysTellRows() bool { return !t.losesIdentity() }
