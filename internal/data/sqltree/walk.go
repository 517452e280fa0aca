// Package sqltree walks a parsed statement, and refuses the clauses that Bulkhead would otherwise ignore.
package sqltree

import (
	"reflect"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// Walk visits every node of a tree, each before its parts, and passes over those parts if visit returns false.
// The parser's own Walk leaves out some clauses, such as WINDOW and a UNION's WITH and ORDER BY.
func Walk(visit sqlparser.Visit, tree sqlparser.SQLNode) error {
	return walk(tree, 0, func(part any, _ int) (bool, error) {
		if node, ok := part.(sqlparser.SQLNode); ok {
			return visit(node)
		}
		return true, nil
	})
}

// Contains reports whether any node of a tree is one that is looked for.
func Contains(tree sqlparser.SQLNode, is func(sqlparser.SQLNode) bool) (found bool) {
	_ = Walk(func(node sqlparser.SQLNode) (bool, error) { // the visitor returns no error
		found = found || is(node)
		return !found, nil
	}, tree)
	return found
}

// walk goes by reflection, so that it cannot miss a field. It visits the structs and lists that are no nodes too.
func walk(part any, depth int, visit func(part any, depth int) (bool, error)) error {
	v := reflect.Indirect(reflect.ValueOf(part))
	if !v.IsValid() {
		return nil
	}
	descend, err := visit(part, depth)
	if !descend || err != nil {
		return err
	}
	switch part := part.(type) {
	case *sqlparser.SQLVal:
	case sqlparser.ValTuple: // the bulk of a long INSERT
		for i := 0; i < len(part) && err == nil; i++ {
			err = walk(part[i], depth+1, visit)
		}
	default:
		count, at := v.NumField, v.Field
		if v.Kind() == reflect.Slice {
			count, at = v.Len, v.Index
		} else if v.Kind() != reflect.Struct {
			return nil
		}
		for i := 0; i < count() && err == nil; i++ {
			if inner := at(i); inner.CanInterface() && holdsSyntax(inner.Type()) && !inner.IsZero() {
				err = walk(inner.Interface(), depth+1, visit)
			}
		}
	}
	return err
}

// holdsSyntax is false of text, flags, and what the engine hangs on a tree.
func holdsSyntax(t reflect.Type) bool {
	switch t.Kind() {
	case reflect.Slice, reflect.Pointer:
		return holdsSyntax(t.Elem())
	case reflect.Struct:
		return t != reflect.TypeFor[sqlparser.AuthInformation]()
	case reflect.Interface:
		return t.NumMethod() > 0 && t != reflect.TypeFor[sqlparser.Injectable]()
	default:
		return false
	}
}
