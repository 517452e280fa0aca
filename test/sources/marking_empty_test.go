package sources_test

import "testing"

func TestMarkLoadedTakesAnEmptyFileAmongOthers(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), keyless)
	c.write("1.csv", numbered(0, 2))
	c.write("2.csv", "")
	c.run(importOf(c.url("*.csv"), "mark_loaded"), importOf(c.url("*.csv"), "skip_loaded"))
	c.requireCount(0)
}
