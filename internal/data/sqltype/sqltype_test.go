package sqltype

import (
	"strings"
	"testing"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	_ "github.com/dolthub/go-mysql-server/sql/variables"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
)

func parseType(t *testing.T, text string) sql.Type {
	engineType, err := planbuilder.ParseColumnTypeString(t.Context(), text)
	require.NoError(t, err)
	return engineType
}

func TestTypesAndValuesRoundTrip(t *testing.T) {
	ctx := sql.NewEmptyContext()
	for text, values := range map[string][]string{
		"boolean":                             {"1"},
		"tinyint":                             {"-128", "127"},
		"smallint unsigned":                   {"65535"},
		"mediumint":                           {"-8388608"},
		"int unsigned":                        {"4294967295"},
		"bigint":                              {"-9223372036854775808"},
		"bigint unsigned":                     {"18446744073709551615"},
		"decimal(65,30)":                      {"-" + strings.Repeat("9", 35) + "." + strings.Repeat("9", 30), "0." + strings.Repeat("0", 29) + "1"},
		"decimal(5,2)":                        {"-0.05", "100.00"},
		"float":                               {"0.1"},
		"double":                              {"-1e+300"},
		"date":                                {"1000-01-01", "1969-12-31", "9999-12-31", "0000-00-00"},
		"datetime(3)":                         {"1969-12-31 23:59:59.999"},
		"timestamp":                           {"2038-01-19 03:14:07"},
		"time(6)":                             {"-838:59:58.000001"},
		"year":                                {"2155"},
		"binary(2)":                           {"a\x00"},
		"varbinary(9)":                        {"", "\xff"},
		"mediumblob":                          {"b"},
		"enum('a','b c')":                     {"b c"},
		"json":                                {`{"a": [9007199254740993, 18446744073709551615, 1.5, null]}`},
		"char(3) collate utf8mb4_bin":         {"é"},
		"tinytext collate utf8mb4_0900_ai_ci": {" é "},
	} {
		engineType := parseType(t, text)
		stored, err := FromEngine(engineType)
		require.NoError(t, err)
		require.Equal(t, engineType.Type(), ToEngine(stored).Type(), text)
		again, err := FromEngine(ToEngine(stored))
		require.NoError(t, err)
		require.Equal(t, stored, again)
		for _, want := range values {
			v, err := Convert(ctx, stored, want)
			require.NoError(t, err, text)
			got, err := ToEngine(stored).SQL(ctx, nil, Decode(stored, v))
			require.NoError(t, err)
			require.Equal(t, want, got.ToString(), text)
		}
	}
}

func TestUnsupportedTypesAreRefusedByName(t *testing.T) {
	for text, name := range map[string]string{
		"set('a')": "set", "point": "point", "text character set latin1": "latin1_swedish_ci",
	} {
		_, err := FromEngine(parseType(t, text))
		require.ErrorContains(t, err, name)
		require.True(t, fault.Is(err, fault.Unsupported))
	}
}

func TestValuesAreStoredAsMySQLStoresThem(t *testing.T) {
	for _, c := range []struct {
		typ         schema.Type
		given, want string
	}{
		{schema.Type{Kind: schema.Text, Length: 4, Fixed: true}, "a  ", "a"},
		{schema.Type{Kind: schema.Time}, "10:00:00.5", "10:00:01"},
		{schema.Type{Kind: schema.Decimal, Precision: 5, Scale: 2}, "1e2", "100.00"},
		{schema.Type{Kind: schema.Decimal, Precision: 5, Scale: 2}, "-1.005", "-1.01"},
	} {
		v, err := Convert(sql.NewEmptyContext(), c.typ, c.given)
		require.NoError(t, err)
		require.Equal(t, c.want, codec.Format(c.typ, v))
	}
}

func TestExpressionsReadRowsByPosition(t *testing.T) {
	integer := schema.Type{Kind: schema.Int, Bits: 64}
	table, err := schema.New("db", "t", []schema.Column{
		{Name: "id", Type: schema.Type{Kind: schema.Text, Length: 36}, Default: "(uuid())"},
		{Name: "Low", Type: integer, Default: "((2 + 2) * 2)"},
		{Name: "high", Type: integer, Nullable: true},
	}, nil)
	require.NoError(t, err)
	ctx := sql.NewEmptyContext()
	bind := func(text string) sql.Expression {
		e, err := Bind(ctx, table, text)
		require.NoError(t, err)
		return e
	}
	low, err := bind(table.Columns[1].Default).Eval(ctx, nil)
	require.NoError(t, err)
	require.Equal(t, int64(8), low)
	require.True(t, IsRandom(bind(table.Columns[0].Default)))
	require.False(t, IsRandom(bind(table.Columns[1].Default)))
	for high, want := range map[any]bool{int64(9): false, int64(8): true, nil: false} {
		got, err := Violates(ctx, bind("high > low"), sql.Row{nil, low, high})
		require.NoError(t, err)
		require.Equal(t, want, got, high)
	}

	_, err = Bind(ctx, table, "no_such_function(high)")
	require.True(t, fault.Is(err, fault.BadInput))
}

func TestTimestampsFollowTheZone(t *testing.T) {
	noon := codec.Value{Int: time.Date(2027, 7, 1, 12, 0, 0, 0, time.UTC).UnixMicro()}
	for name, ahead := range map[string]time.Duration{"SYSTEM": 0, "-03:30": -210 * time.Minute, "Europe/Oslo": 2 * time.Hour} {
		zone, err := Zone(name)
		require.NoError(t, err)
		require.Equal(t, noon.Int-ahead.Microseconds(), ToUTC(noon, zone).Int)
		require.Equal(t, noon, FromUTC(ToUTC(noon, zone), zone))
	}
	_, err := Zone("Nowhere/Land")
	require.ErrorContains(t, err, "Nowhere/Land")
}
