package sqlexpr

import (
	"unsafe"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// longValue is the size from which a call's result is counted.
const longValue = 16 << 10

// ValueCounter is a session that counts long values against its node's memory. Each call is bounded, but one row may make many.
type ValueCounter interface {
	// CountValue makes bytes the size of what an expression has made, and may wait for them or fail.
	CountValue(ctx *sql.Context, maker any, bytes int) error
}

// maker names a call. A body knows only the call that it was built for, whose copies share its memo.
func (c *call) maker() any {
	if c.memo != nil {
		return c.memo
	}
	return c
}

// announce counts a result that the call is about to make.
func (c *call) announce(ctx *sql.Context, bytes int) error {
	if counter, ok := ctx.Session.(ValueCounter); ok && bytes >= longValue {
		return counter.CountValue(ctx, c.maker(), bytes)
	}
	return nil
}

// count has a result take the place of the values that it was made of.
func (c *call) count(ctx *sql.Context, values []any, result any) error {
	counter, ok := ctx.Session.(ValueCounter)
	if !ok || len(values) > 0 && isSameText(values[0], result) || c.passesDocumentOn(values, result) {
		return nil
	}
	err := c.announce(ctx, HeapSize(result))
	for i := 0; err == nil && i < len(values); i++ {
		if _, isDocument := values[i].(types.JSONDocument); isA[*call](c.args[i]) && (isDocument || HeapSize(values[i]) >= longValue) {
			err = forget(ctx, counter, c.args[i])
		}
	}
	return err
}

// passesDocumentOn reports whether a result is an argument's document, or part of it. To measure that for each row would take a walk of it.
func (c *call) passesDocumentOn(values []any, result any) bool {
	_, isDocument := result.(types.JSONDocument)
	if !isDocument || len(values) == 0 {
		return false
	}
	_, fromDocument := values[0].(types.JSONDocument)
	return fromDocument && (c.hidden || c.name == "json_extract")
}

// forget takes back all that an expression has made, since it may have passed an argument on.
func forget(ctx *sql.Context, counter ValueCounter, e sql.Expression) (err error) {
	if c, ok := e.(*call); ok {
		err = counter.CountValue(ctx, c.maker(), 0)
		for i := 0; err == nil && i < len(c.args); i++ {
			err = forget(ctx, counter, c.args[i])
		}
	}
	return err
}

// isSameText reports whether two values share their bytes.
func isSameText(a, b any) bool {
	switch x := a.(type) {
	case string:
		y, _ := b.(string)
		return len(x) > 0 && len(y) == len(x) && unsafe.StringData(x) == unsafe.StringData(y)
	case []byte:
		y, _ := b.([]byte)
		return len(x) > 0 && len(y) == len(x) && &x[0] == &y[0]
	default:
		return false
	}
}

// HeapSize is about what a string, a decimal or JSON takes, which alone can be large.
func HeapSize(value any) int {
	switch v := value.(type) {
	case string:
		return len(v)
	case []byte:
		return len(v)
	case VariableText:
		return len(v.Text)
	case *apd.Decimal:
		return 32
	case *types.LazyJSONDocument:
		return len(v.Bytes)
	case types.JSONDocument:
		return heapSizeOfJSON(v.Val)
	default:
		return 0
	}
}

func heapSizeOfJSON(value any) int {
	const memberBytes = 64
	size := 32
	switch v := value.(type) {
	case string:
		size += len(v)
	case []any:
		for _, element := range v {
			size += heapSizeOfJSON(element)
		}
	case map[string]any:
		for name, member := range v {
			size += memberBytes + len(name) + heapSizeOfJSON(member)
		}
	}
	return size
}
