package sqlexpr

import (
	"slices"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/stretchr/testify/assert"
)

func TestEveryFunctionOfTheEngineIsKeptCorrectedOrRefused(t *testing.T) {
	registry := function.NewRegistry()
	for name := range strings.FieldsSeq(kept) {
		assert.Contains(t, registry, name)
	}
	for _, f := range function.BuiltIns {
		name := f.FunctionName()
		_, replaced := Function(name)
		assert.NotEqual(t, replaced, strings.HasPrefix(name, "st_") || slices.Contains(strings.Fields(kept), name), name)
	}
}
