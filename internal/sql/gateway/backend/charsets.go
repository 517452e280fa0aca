package backend

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/information_schema"
)

// NameDefaultCollation has information_schema name the collation that a column of utf8mb4 gets here, and not MySQL's.
func NameDefaultCollation(database sql.Database) {
	for name, describe := range map[string]func(*sql.Context, sql.Row) (description, error){
		information_schema.CharacterSetsTableName: describeCharacterSet,
		information_schema.CollationsTableName:    describeCollation,
	} {
		found, _, _ := database.GetTableInsensitive(sql.NewEmptyContext(), name) // it only looks in a map
		amendTable(found.(*information_schema.InformationSchemaTable), func(sql.Catalog) describer { return describe })
	}
}

func describeCharacterSet(_ *sql.Context, row sql.Row) (description, error) {
	if row[0] != sql.Collation_Default.CharacterSet().Name() {
		return description{}, nil
	}
	name := sql.Collation_Default.Name()
	return description{"default_collate_name": name, "default collation": name}, nil
}

func describeCollation(_ *sql.Context, row sql.Row) (description, error) {
	switch {
	case row[0] == sql.Collation_Default.Name():
		return description{"is_default": "Yes"}, nil
	case row[1] == sql.Collation_Default.CharacterSet().Name():
		return description{"is_default": ""}, nil
	default:
		return description{}, nil
	}
}
