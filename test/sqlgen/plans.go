package sqlgen

import (
	"context"
	"errors"
	"fmt"
	"strings"
)

// MySQL keeps the hash table of a correlated EXCEPT or INTERSECT from one outer row to the next, so that is off at first.
const (
	optimized   = "SET optimizer_switch = 'default,hash_set_operations=off'"
	standard    = "SET optimizer_switch = 'default'"
	unoptimized = "SET optimizer_switch = 'hash_set_operations=off,semijoin=off,materialization=off,derived_merge=off," +
		"derived_condition_pushdown=off,index_condition_pushdown=off,index_merge=off,skip_scan=off,block_nested_loop=off'"
)

// underOtherPlans judges a statement again with other settings of MySQL's optimizer, and on copies of its tables that have no keys.
// If one of those agrees with the subject, MySQL has no one answer. It returns first if none does, or if the reference is no MySQL.
func (p pair) underOtherPlans(ctx context.Context, g *Generator, database string, s Statement, first Outcome) (_ Outcome, err error) {
	reference := func(statements ...string) error { return execOn(ctx, p[1], statements...) }
	if reference(standard) != nil {
		return first, nil
	}
	keyless := database + "_keyless"
	defer func() { err = errors.Join(err, reference("USE "+database, "DROP DATABASE "+keyless, optimized)) }()
	setup := []string{"DROP DATABASE IF EXISTS " + keyless, "CREATE DATABASE " + keyless}
	for _, name := range g.tableNames() {
		setup = append(setup, fmt.Sprintf("CREATE TABLE %s.%s AS SELECT * FROM %[2]s", keyless, name))
	}
	if err := reference(setup...); err != nil {
		return first, err
	}
	names := []string{database, keyless}
	if strings.Contains(s.Text, "ON DUPLICATE KEY") { // without keys it is another statement, which would excuse a missed duplicate
		names = names[:1]
	}
	for _, name := range names {
		for _, setting := range []string{standard, optimized, unoptimized} {
			if err := errors.Join(reference("USE "+name, setting), p.exec(ctx, "BEGIN")); err != nil {
				return first, err
			}
			again := p.compare(ctx, s).Outcome
			switch err := p.exec(ctx, "ROLLBACK"); {
			case err != nil:
				return first, err
			case first == Different && again == Same:
				return Retracted, nil
			case first == Failed && again == BothFailed:
				return FailedToo, nil
			}
		}
	}
	return first, nil
}

func (g *Generator) tableNames() (names []string) {
	for _, t := range g.tables {
		if names = append(names, t.name); g.past != nil {
			names = append(names, t.name+"_then")
		}
	}
	if g.past != nil {
		names = append(names, "docs")
	}
	return names
}
