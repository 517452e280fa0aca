// Package sqlgen makes seeded schemas, data and statements, and compares what two servers answer to them.
//
// Each statement has one right answer: a LIMIT follows an order that leaves no ties, sums are exact,
// and a write gives each row one new value. Values are few, so that rows often match.
package sqlgen

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// Statement is one step of a case.
type Statement struct {
	Text string
	// Ordered says that the order of its rows counts.
	Ordered bool
	// Folded says that a text in its rows may be any of those that its collation calls equal.
	Folded bool
	// Writes is set if it changes rows, and Altered if it changes a table. That is to be called once it has.
	Writes  bool
	Altered func()
	// Typed says that only the types of its columns are compared. Its values may depend on the plan.
	Typed bool
}

// Generator makes the statements of one case.
type Generator struct {
	random *rand.Rand
	tables []*table
	names  int
	// collation is that of most texts that have one. MySQL refuses to compare two others.
	collation string
	wide      bool
	// past has the tables as they were at first, in a case from FirstBillingSeed on.
	past []*table
	// typed is set in a case from FirstTypedSeed on.
	typed bool
}

// New returns the generator of a seed, and the statements that make and fill its tables.
func New(seed uint64) (*Generator, []string) {
	g := &Generator{random: rand.New(rand.NewPCG(seed, 0)), wide: seed >= FirstWideSeed && seed < FirstBillingSeed}
	g.collation = g.pick(collations...)
	var setup []string
	for range 3 {
		t := g.table()
		g.tables, setup = append(g.tables, t), append(setup, g.create(t))
		for range g.pickInt(0, 3, 8, 12, 14, 14) {
			setup = append(setup, "INSERT IGNORE INTO "+t.name+" VALUES "+g.row(t))
		}
	}
	for g.wide && !strings.HasPrefix(setup[len(setup)-1], "SET @") {
		setup = append(setup, g.setting())
	}
	if g.typed = seed >= FirstTypedSeed; g.typed {
		setup = append(setup, everyType()...)
	} else if seed >= FirstBillingSeed {
		setup = slices.Concat(setup, g.documents(), g.remember())
	}
	return g, setup
}

// Next returns a statement for the tables as they are now.
func (g *Generator) Next() Statement {
	switch n := g.random.IntN(100); {
	case g.typed:
		return Statement{Text: g.typedQuery(), Typed: true}
	case g.wide && g.chance(6):
		return Statement{Text: g.setting()}
	case g.past != nil && g.chance(70):
		return g.billingStatement()
	case n < 2:
		return Statement{Text: "SET time_zone = " + pick(g, zones)}
	case n < 4:
		return g.alter()
	case n < 16:
		return Statement{Text: g.write(), Writes: true}
	case n < 20:
		return Statement{Text: g.common().text}
	default:
		q := g.query(scope{depth: 2}, nil, true)
		return Statement{Text: q.text, Ordered: q.ordered, Folded: q.folded}
	}
}

// Audits returns queries of all that the tables hold, through each index too.
func (g *Generator) Audits() (audits []string) {
	for _, t := range g.tables {
		audits = append(audits, "SELECT * FROM "+t.name)
		for _, i := range t.indexes {
			audits = append(audits, fmt.Sprintf("SELECT * FROM %s FORCE INDEX (%s)", t.name, i.name))
		}
	}
	return audits
}

func (g *Generator) pick(options ...string) string { return pick(g, options) }
func (g *Generator) pickInt(options ...int) int    { return pick(g, options) }
func (g *Generator) chance(percent int) bool       { return g.random.IntN(100) < percent }

func pick[T any](g *Generator, options []T) T { return options[g.random.IntN(len(options))] }

// name returns one that the case has not used.
func (g *Generator) name(prefix string) string {
	g.names++
	return fmt.Sprint(prefix, g.names)
}

// list joins so many items with commas.
func list(count int, item func(i int) string) string {
	items := make([]string, count)
	for i := range items {
		items[i] = item(i)
	}
	return strings.Join(items, ", ")
}
