package sqlgen

import (
	"context"
	"database/sql"
	"fmt"
	"slices"
)

// CompareThroughViews runs a case's queries on its tables, and in a second database in which a view stands for each
// table. There, every other query is first made a view itself, and half of those are read under another collation.
func CompareThroughViews(ctx context.Context, db *sql.DB, seed uint64, statements int) (findings []Finding, err error) {
	var p pair
	for i := range p {
		if p[i], err = db.Conn(ctx); err != nil {
			return nil, err
		}
		defer p[i].Close()
	}
	g, setup := New(seed)
	stored, viewed := fmt.Sprint("seed", seed), fmt.Sprint("seed", seed, "_viewed")
	use := func(name string) []string {
		return []string{"SET NAMES utf8mb4 COLLATE utf8mb4_0900_bin", "CREATE DATABASE " + name + " COLLATE utf8mb4_0900_bin", "USE " + name}
	}
	if err := execOn(ctx, p[1], slices.Concat(use(stored), setup)...); err != nil {
		return nil, err
	} else if err := execOn(ctx, p[0], slices.Concat(use(viewed), g.viewsOf(stored))...); err != nil {
		return nil, err
	}
	for len(findings) < statements {
		q := g.query(scope{depth: 2}, nil, true)
		s := Statement{Text: q.text, Ordered: q.ordered, Folded: q.folded}
		through, reader := s, "utf8mb4_0900_bin"
		if _, values := withParameters(s.Text); len(values) == 0 && len(findings)%2 == 0 {
			if execOn(ctx, p[0], "CREATE OR REPLACE VIEW whole AS "+s.Text) == nil { // or the query itself tells why not
				if through.Text = "SELECT * FROM whole"; len(findings)%4 == 0 {
					reader = "utf8mb4_general_ci"
				}
			}
		}
		if err := execOn(ctx, p[0], "SET collation_connection = "+reader); err != nil {
			return nil, err
		}
		findings = append(findings, p.compareWith(ctx, through, s))
		if err := execOn(ctx, p[0], "SET collation_connection = utf8mb4_0900_bin"); err != nil {
			return nil, err
		}
	}
	return findings, nil
}

// viewsOf gives each table of a database two views, one over the other. The inner one has its columns' names mixed up.
func (g *Generator) viewsOf(database string) (statements []string) {
	for _, t := range g.tables {
		count := len(t.columns)
		mixed := func(i int) string { return t.columns[(i+1)%count].name }
		inner := list(count, func(i int) string {
			c := t.columns[i]
			if c.kind == integer && g.chance(15) {
				return fmt.Sprintf("COALESCE(%s) AS %s", c.name, mixed(i))
			}
			return c.name + " AS " + mixed(i)
		})
		outer := list(count, func(i int) string { return mixed(i) + " AS " + t.columns[i].name })
		statements = append(statements,
			fmt.Sprintf("CREATE VIEW inner_%s AS SELECT %s FROM %s.%[1]s", t.name, inner, database),
			fmt.Sprintf("CREATE VIEW %s AS SELECT %s FROM inner_%[1]s", t.name, outer))
	}
	return statements
}
