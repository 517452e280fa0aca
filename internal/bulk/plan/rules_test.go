package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/bulk/convert"
	"bulkhead/internal/bulk/lake"
	"bulkhead/internal/data/schema"
)

func TestKeysThatTheLastReleaseMayHaveMisreadAreNotTakenForTheSame(t *testing.T) {
	set := func(e convert.Expression) *convert.Transform {
		return &convert.Transform{Set: []convert.Assignment{{Column: "k", Value: e}}}
	}
	trimmed, constant := set(convert.Expression{Text: "trim(`@k`)", Reads: []string{"@k"}}), set(convert.Expression{Text: "5"})
	type options = map[string]string
	for i, k := range []struct {
		kind      schema.Kind
		transform *convert.Transform
		options   options
		zone      string
		same      bool
	}{
		{schema.Int, nil, options{"decimal_separator": ","}, "+02:00", true},
		{schema.Int, constant, options{"decimal_separator": ","}, "+02:00", true},
		{schema.Int, trimmed, nil, "SYSTEM", true},
		{schema.Int, nil, options{"format": "delta"}, "+02:00", true},
		{schema.Int, trimmed, options{"decimal_separator": ","}, "SYSTEM", false},
		{schema.Date, trimmed, options{"date_format": "dmy"}, "SYSTEM", false},
		{schema.Decimal, nil, nil, "SYSTEM", false},
		{schema.Text, set(convert.Expression{Text: "md5(b)", Reads: []string{"b"}}), nil, "SYSTEM", false},
		{schema.Date, trimmed, nil, "+02:00", false},
		{schema.Timestamp, nil, options{"format": "delta"}, "+02:00", false},
	} {
		columns := []schema.Column{{Name: "k", Type: schema.Type{Kind: k.kind}}, {Name: "b", Type: schema.Type{Kind: schema.Binary}}}
		table := &schema.Table{Columns: columns, Visible: []int{0, 1}, Indexes: []schema.Index{{Columns: []int{0}}}}
		parsed, err := ParseOptions(k.options)
		require.NoError(t, err)
		require.Equal(t, k.same, (&Recipe{Table: table, Transform: k.transform, Options: parsed, TimeZone: k.zone}).MakesFormerKeys(true), i)
		if instants := []lake.Column{{Name: "K", Type: lake.Type{Name: "timestamptz"}}}; parsed.Dialect.Kind.IsLake() {
			require.False(t, (&Recipe{Table: table, Options: parsed, Lake: instants}).MakesFormerKeys(true), i)
		}
	}
}
