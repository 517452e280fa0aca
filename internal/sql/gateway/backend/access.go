package backend

import (
	"encoding/json"
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/schema"
)

// access is how one reference to a table asks to read it. The engine drops locking
// clauses and index hints, but hands AS OF to the database, so they travel in that.
type access struct {
	Lock bool
	// Hint is USE, FORCE or IGNORE, as the parser spells it.
	Hint    string
	Indexes []string
}

// Annotate attaches a reference's index hints to it, and FOR UPDATE if lock is set.
func Annotate(reference *sqlparser.AliasedTableExpr, lock bool) error {
	if _, isTable := reference.Expr.(sqlparser.TableName); !isTable || reference.AsOf != nil {
		return nil
	}
	how := access{Lock: lock}
	if hints := reference.Hints; hints != nil {
		how.Hint = hints.Type
		for _, name := range hints.Indexes {
			how.Indexes = append(how.Indexes, name.String())
		}
	} else if !lock {
		return nil
	}
	annotation, err := json.Marshal(how)
	reference.AsOf = &sqlparser.AsOf{Time: sqlparser.NewStrVal(annotation)}
	return err
}

func parseAccess(annotation any) (how access, err error) {
	if text, _ := annotation.(string); json.Unmarshal([]byte(text), &how) != nil {
		return how, fault.NotSupported("AS OF")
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
