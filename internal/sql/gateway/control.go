package gateway

import (
	"regexp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/sql/admin"
	"bulkhead/internal/sql/ddl"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

// Dumps send these at their defaults. One transaction's snapshot covers all tables, and needs no lock.
var (
	errFlushLock = fault.NotSupported("FLUSH TABLES WITH READ LOCK (for a consistent dump, give mydumper --no-locks --threads 1, " +
		"and mysqldump --single-transaction --skip-add-locks with no --source-data)")
	errLockTables = fault.NotSupported("LOCK TABLES (for a consistent dump that can be restored, give mysqldump " +
		"--single-transaction --skip-add-locks; from an existing dump, remove the lines that begin with LOCK TABLES)")
)

// kindOf is the one table of what each statement does to the transaction. It refuses, with nothing changed, one that it doesn't list.
func kindOf(stmt Statement) (session.Kind, error) {
	switch s := stmt.Parsed.(type) {
	case sqlparser.SelectStatement, *sqlparser.Show:
		return session.Reads, nil
	case *sqlparser.Insert, *sqlparser.Update, *sqlparser.Delete, *admin.LoadData:
		return session.Writes, nil
	case *ddl.CreateSelect:
		if s.IsTemporary() {
			return session.Joins, nil
		}
		return session.Defines, nil
	case *sqlparser.Set:
		return session.Sets, nil
	case *sqlparser.Begin, *sqlparser.Use, *sqlparser.Kill, nil:
		return session.Steers, nil
	case *sqlparser.Commit, *sqlparser.Rollback:
		if strings.Contains(words(stmt.Text), " and chain ") {
			return 0, fault.NotSupported("AND CHAIN")
		}
		return session.Ends, nil
	case *sqlparser.Analyze:
		return session.Maintains, nil
	case *sqlparser.Flush:
		if s.Option.ReadLock {
			return 0, errFlushLock
		}
		return session.Maintains, nil
	case *sqlparser.Savepoint, *sqlparser.RollbackSavepoint, *sqlparser.ReleaseSavepoint, *sqlparser.UnlockTables,
		*sqlparser.Explain, *sqlparser.ShowPrivileges, *sqlparser.Signal, *sqlparser.Call:
		return session.Joins, nil
	case sqlparser.InjectedStatement:
		return statement.KindOf(s), nil
	case *sqlparser.LockTables:
		return 0, errLockTables
	default:
		return 0, fault.NotSupported("this kind of statement")
	}
}

// is reports whether a statement is of a kind.
func (s Statement) is(kind session.Kind) bool {
	actual, err := kindOf(s)
	return err == nil && actual == kind
}

// control runs a statement that begins or ends a transaction, and reports whether it is one. The engine's tree lacks their options.
func control(ctx *sql.Context, stmt Statement) (ran bool, err error) {
	s := session.Of(ctx)
	switch stmt.Parsed.(type) {
	case *sqlparser.Begin:
		options := words(stmt.Text)
		var chosen session.Characteristics
		if strings.Contains(options, " read ") {
			chosen.ReadOnly = new(strings.Contains(options, " read only "))
		}
		err = session.Begin(ctx, chosen, strings.Contains(options, " consistent snapshot "))
	case *sqlparser.Commit:
		err = session.Commit(ctx)
		s.Released = err == nil && releases(stmt)
	case *sqlparser.Rollback:
		s.Rollback()
		s.Released = releases(stmt)
	default:
		return false, nil
	}
	s.Settle()
	return true, err
}

func releases(stmt Statement) bool {
	options := words(stmt.Text)
	return strings.HasSuffix(options, " release ") && !strings.HasSuffix(options, " no release ")
}

// words spells a statement in lower case, with a space around each token, and without its comments and strings.
func words(text string) string {
	all, tokens := []string{""}, sqlparser.NewStringTokenizer(text)
	for kind, word := tokens.Scan(); kind != 0 && kind != ';' && kind != sqlparser.LEX_ERROR; kind, word = tokens.Scan() {
		switch {
		case kind <= '~':
			all = append(all, string(rune(kind)))
		case kind != sqlparser.COMMENT && kind != sqlparser.STRING:
			all = append(all, strings.ToLower(string(word)))
		}
	}
	return strings.Join(append(all, ""), " ")
}

var unscopedCharacteristic = regexp.MustCompile(`(?:^ set|,) @@(?:tx|transaction)_(isolation|read_only) `)

// forNextTransaction lists the variables that a SET gives to the next transaction alone: by
// SET TRANSACTION, or by @@name, with no scope. The engine would apply both to the whole session.
func forNextTransaction(set *sqlparser.Set, text string) (names []string) {
	if slices.ContainsFunc(set.Exprs, func(e *sqlparser.SetVarExpr) bool {
		return e.Scope == sqlparser.SetScope_None && e.Name.EqualString(sqlparser.TransactionStr)
	}) {
		return []string{"transaction_isolation", "transaction_read_only"}
	}
	if !strings.Contains(text, "@@") {
		return nil
	}
	for _, found := range unscopedCharacteristic.FindAllStringSubmatch(words(text), -1) {
		names = append(names, "transaction_"+found[1], "tx_"+found[1])
	}
	return names
}
