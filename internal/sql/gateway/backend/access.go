package backend

import (
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/schema"
)

// access is how one reference to a table asks to read it. The engine drops locking
// clauses and index hints, but hands AS OF to the database, so they travel in that.
type access struct {
	Lock bool
	// Exclusive tells FOR UPDATE from FOR SHARE.
	Exclusive bool `json:",omitempty"`
	// Hint is USE, FORCE or IGNORE, as the parser spells it.
	Hint    string
	Indexes []string
	// Then is the statement's own AS OF, or zero.
	Then time.Time `json:",omitzero"`
}

// ReadsPast reports whether a reference has an AS OF that the statement gave it. An annotation is marked by All,
// which no statement may set.
func ReadsPast(reference *sqlparser.AliasedTableExpr) bool {
	return reference.AsOf != nil && !reference.AsOf.All
}

// Annotate attaches a reference's index hints to it, and its locking clause, which may be empty.
func Annotate(reference *sqlparser.AliasedTableExpr, clause string) error {
	lock := clause != ""
	if lock && ReadsPast(reference) {
		return fault.NotSupported("a locking read with AS OF")
	}
	if _, isTable := reference.Expr.(sqlparser.TableName); !isTable || reference.AsOf != nil {
		return nil
	}
	if reference.Hints == nil && !lock {
		return nil
	}
	return annotate(reference, access{Lock: lock, Exclusive: strings.HasPrefix(clause, sqlparser.ForUpdateStr)})
}

// InPast returns a copy of a reference that reads its table as it was at an instant, or if that is zero as it is now.
func InPast(reference *sqlparser.AliasedTableExpr, then time.Time) (*sqlparser.AliasedTableExpr, error) {
	annotated := *reference
	return &annotated, annotate(&annotated, access{Then: then.UTC()})
}

func annotate(reference *sqlparser.AliasedTableExpr, how access) error {
	if hints := reference.Hints; hints != nil {
		how.Hint = hints.Type
		for _, name := range hints.Indexes {
			how.Indexes = append(how.Indexes, name.String())
		}
	}
	annotation, err := json.Marshal(how)
	reference.AsOf = &sqlparser.AsOf{Time: sqlparser.NewStrVal(annotation), All: true}
	return err
}

func parseAccess(annotation any) (how access, err error) {
	if text, _ := annotation.(string); json.Unmarshal([]byte(text), &how) != nil {
		return how, fault.NotSupported("AS OF in this statement")
	}
	return how, nil
}

// readable lists the indexes that the planner may choose from.
func (a access) readable(t *schema.Table) ([]int, error) {
	var named []int
	for _, name := range a.Indexes {
		position, ok := t.IndexNamed(name)
		if !ok || t.Indexes[position].WriteOnly {
			return nil, fault.New(fault.NotFound, "Key '%s' doesn't exist in table '%s'", name, t.Name).WithCode(mysql.ERKeyDoesNotExist)
		}
		named = append(named, position)
	}
	_, keyless := t.RowIDColumn()
	var readable []int
	for position, index := range t.Indexes {
		hidden := index.WriteOnly || (keyless && position == 0)
		if !hidden && slices.Contains(named, position) == a.restricts() {
			readable = append(readable, position)
		}
	}
	return readable, nil
}

func (a access) restricts() bool { return a.forces() || strings.EqualFold(a.Hint, sqlparser.UseStr) }
func (a access) forces() bool    { return strings.EqualFold(a.Hint, sqlparser.ForceStr) }
