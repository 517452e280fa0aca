package sqlgen

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"strings"
)

// selects reports whether a statement is a query with no parameters. MySQL gives those the widest types, and Bulkhead their values'.
func (s Statement) selects() bool {
	_, values := withParameters(s.Text)
	return len(values) == 0 && (strings.HasPrefix(s.Text, "SELECT ") || strings.HasPrefix(s.Text, "WITH "))
}

var lastLimit = regexp.MustCompile(` LIMIT [\d, ]+$`)

// compareDefinitions asks for no rows, since MySQL describes those that pass through a temporary table by that table's columns.
// It asks as a driver does, and as Spark does.
func (p pair) compareDefinitions(ctx context.Context, s Statement) Finding {
	forms := []string{lastLimit.ReplaceAllString(s.Text, "") + " LIMIT 0"}
	if strings.Contains(s.Text, " AS v0") && strings.HasPrefix(s.Text, "SELECT ") && !strings.Contains(s.Text, "@v") { // a variable changes which it merges
		forms = append(forms, "SELECT * FROM ("+s.Text+") spark LIMIT 0")
	}
	for _, form := range forms {
		s := Statement{Text: form}
		got, gotErr := definitions(ctx, p[0], s.spelling(asOf).Text)
		want, wantErr := definitions(ctx, p[1], s.spelling(asCopy).Text)
		if found := judge(form, got, want, gotErr, wantErr); found.Outcome != Same {
			return found
		}
	}
	return Finding{Outcome: Same, Statement: s.Text}
}

func judge(statement, got, want string, gotErr, wantErr error) Finding {
	found, failed := failure(Finding{OtherTypes, statement, got, want}, gotErr, wantErr)
	if !failed && got == want {
		found.Outcome = Same
	}
	return found
}

// definitions spells the columns of a query's result. The driver has no method that gives a length, so its fields are read.
func definitions(ctx context.Context, conn *sql.Conn, query string) (spelled string, err error) {
	err = conn.Raw(func(raw any) error {
		rows, err := raw.(driver.QueryerContext).QueryContext(ctx, query, nil)
		if err != nil {
			return err
		}
		columns := reflect.ValueOf(rows).Elem().FieldByName("rs").FieldByName("columns")
		spelled = list(columns.Len(), func(i int) string {
			name := rows.(driver.RowsColumnTypeDatabaseTypeName).ColumnTypeDatabaseTypeName(i)
			return definition(name, columns.Index(i).FieldByName("length").Uint(), columns.Index(i).FieldByName("decimals").Uint())
		})
		return rows.Close()
	})
	return spelled, err
}

var (
	largeString = regexp.MustCompile(`^(TINY|MEDIUM|LONG)?(TEXT|BLOB)$`)
	floatDigits = regexp.MustCompile(`(double|float)(\(\d+,\d+\))?( unsigned)?|(decimal\(\d+,\d+\)) unsigned`)
)

// definition leaves out what no client goes by: the width of a time, a DOUBLE or a TEXT, and digits past a DECIMAL's 65.
func definition(name string, length, scale uint64) string {
	switch name = largeString.ReplaceAllString(name, "$2"); name {
	case "DATE", "FLOAT", "DOUBLE", "JSON", "NULL", "TEXT", "BLOB":
		return name
	case "DATETIME", "TIMESTAMP", "TIME":
		return fmt.Sprintf("%s(%d)", name, scale)
	case "DECIMAL":
		return fmt.Sprintf("%s(%d,%d)", name, min(length, 66), scale)
	case "ENUM":
		name = "CHAR"
	}
	return fmt.Sprintf("%s(%d)", name, length)
}

// compareTyped compares a query's definitions, and with creates the table that it makes. Its values must fit what was declared.
func (p pair) compareTyped(ctx context.Context, s Statement, creates bool) (Finding, error) {
	found := p.compareDefinitions(ctx, s)
	if found.Outcome != Same {
		return found, nil
	}
	if _, err := answer(ctx, p[0], s); err == nil {
		if err := readPrepared(ctx, p[0], s.Text); err != nil {
			return Finding{Failed, s.Text, err.Error(), "the rows of the text protocol"}, nil
		}
	}
	if !creates {
		return found, nil
	}
	create := "CREATE TABLE made AS " + lastLimit.ReplaceAllString(s.Text, "") + " LIMIT 0"
	got, gotErr := madeColumns(ctx, p[0], create)
	want, wantErr := madeColumns(ctx, p[1], create)
	return judge(create, got, want, gotErr, wantErr), p.exec(ctx, "DROP TABLE IF EXISTS made")
}

// readPrepared reads a query's rows in the binary protocol, which has no room for a number that its column's type does not hold.
func readPrepared(ctx context.Context, conn *sql.Conn, query string) error {
	prepared, err := conn.PrepareContext(ctx, query)
	if err != nil {
		return err
	}
	_, err = prepared.ExecContext(ctx)
	return errors.Join(err, prepared.Close())
}

// madeColumns leaves out what no column of Bulkhead's has: the digits of a DOUBLE, and the sign of all but integers.
func madeColumns(ctx context.Context, conn *sql.Conn, create string) (columns string, err error) {
	if _, err := conn.ExecContext(ctx, create); err != nil {
		return "", err
	}
	err = conn.QueryRowContext(ctx, `SELECT GROUP_CONCAT(column_type ORDER BY ordinal_position) FROM information_schema.columns
		WHERE table_schema = DATABASE() AND table_name = 'made'`).Scan(&columns)
	return floatDigits.ReplaceAllString(columns, "$1$4"), err
}
