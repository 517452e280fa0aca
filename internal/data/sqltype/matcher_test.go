package sqltype

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/schema"
)

func TestAConditionThatOlderNodesReadOtherwiseWaitsForTheUpgrade(t *testing.T) {
	require.EqualValues(t, 5, compat.Active())
	typ, err := FromEngine(parseType(t, "json"))
	require.NoError(t, err)
	table, err := schema.New("db", "t", []schema.Column{{Name: "d", Type: typ, Nullable: true}}, nil)
	require.NoError(t, err)
	for expression, waits := range map[string]bool{
		"d->'$.s' BETWEEN 'a' AND 'c'":    true,
		"d->'$.n' NOT BETWEEN 1 AND 2":    true,
		"CASE d->'$.n' WHEN 1 THEN 1 END": true,
		"d->>'$.s' BETWEEN 'a' AND 'c'":   false,
		"d->'$.s' >= 'a'":                 false,
	} {
		_, err := NewMatcher(table, schema.Condition{Expression: expression, TimeZone: "UTC"})
		if waits {
			require.ErrorContains(t, err, "upgrade finish", expression)
			require.True(t, fault.Is(err, fault.Unsupported), err)
		} else {
			require.NoError(t, err)
		}
		_, err = NewMatcher(table, schema.Condition{Expression: expression, TimeZone: "UTC", InDefinition: true})
		require.NoError(t, err)
	}
}
