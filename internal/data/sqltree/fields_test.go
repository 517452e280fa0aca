package sqltree

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// holding returns a value of a field's type with a node somewhere inside it, if it can hold one.
func holding(t reflect.Type, marker *ast.ColName, depth int) (reflect.Value, bool) {
	v := reflect.New(t).Elem()
	switch kind := t.Kind(); {
	case depth == 0:
	case reflect.TypeOf(marker).AssignableTo(t) && t.NumMethod() > 0:
		v.Set(reflect.ValueOf(marker))
		return v, true
	case kind == reflect.Interface && t.NumMethod() > 0:
		for _, entry := range heeded {
			if node := reflect.PointerTo(reflect.TypeOf(entry.node)); node.Implements(t) {
				if inner, ok := holding(node, marker, depth-1); ok {
					v.Set(inner)
					return v, true
				}
			}
		}
	case kind == reflect.Pointer:
		inner, ok := holding(t.Elem(), marker, depth)
		return inner.Addr(), ok
	case kind == reflect.Slice:
		inner, ok := holding(t.Elem(), marker, depth)
		v.Set(reflect.Append(v, inner))
		return v, ok
	case kind == reflect.Struct:
		for i := range t.NumField() {
			if inner, ok := holding(t.Field(i).Type, marker, depth-1); ok && t.Field(i).IsExported() {
				v.Field(i).Set(inner)
				return v, true
			}
		}
	}
	return v, false
}

func TestEveryFieldIsVisitedAndHeededOrRefused(t *testing.T) {
	marker, visited := ast.NewColName("marker"), 0
	for _, entry := range heeded {
		node := reflect.TypeOf(entry.node)
		for name := range strings.FieldsSeq(entry.fields) {
			_, exists := node.FieldByName(name)
			assert.True(t, exists, "%s has no %s", node, name)
		}
		for field := range node.Fields() {
			name, isHeeded := node.Name()+"."+field.Name, slices.Contains(strings.Fields(entry.fields), field.Name)
			if !field.IsExported() || field.Name == "Auth" {
				continue
			} else if !isHeeded {
				assert.NotEmpty(t, refusedFields[name]+refusedFields[node.Name()], "%s is neither heeded nor refused by name", name)
			}
			inner := field.Type
			for inner.Kind() == reflect.Pointer || inner.Kind() == reflect.Slice {
				inner = inner.Elem()
			}
			if isHeeded && inner.Kind() == reflect.Struct {
				assert.True(t, heededFields()[inner] != nil || refusedFields[inner.Name()] != "", "%s holds a %s, which is not listed", name, inner)
			}
			value, holds := holding(field.Type, marker, 5)
			if !holds {
				continue
			}
			tree, found := reflect.New(node), false
			tree.Elem().FieldByIndex(field.Index).Set(value)
			require.NoError(t, walk(tree.Interface(), 0, func(part any, _ int) (bool, error) {
				column, _ := part.(*ast.ColName)
				found = found || column == marker
				return true, nil
			}))
			assert.True(t, found, "%s is not visited", name)
			assert.Equal(t, isHeeded, checkFields(tree.Elem()) == nil, name)
			visited++
		}
	}
	require.Greater(t, visited, 100)
}
