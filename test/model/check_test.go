package model

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// In these histories a step has its place a tenth of a second after it was sent.
func at(sent, ended float64, s *step, answer string) *step {
	s.sent, s.ended, s.answer = time.Duration(sent*1e9), time.Duration(ended*1e9), answer
	s.placed = s.sent + time.Second/10
	return s
}

func failed(sent, ended float64, s *step, o outcome, message string) *step {
	s.outcome, s.err = o, errors.New(message)
	return at(sent, ended, s, "")
}

func rowsOf(source string, ids ...int64) batch {
	return batch{name: source, rows: mapped(ids, func(id int64) row { return row{values: values{id, 0, id, 0}, identity: identity{source, id}} })}
}

func sees(when float64, name string, ids ...int64) *step {
	return at(when, when+0.01, sight{name: mapped(ids, func(id int64) values { return values{id, 0, id, 0} })}.step("SELECT", name), "")
}

func adds(sent, ended float64, name string, ids ...int64) *step {
	return at(sent, ended, importOf(load{table: name, batch: rowsOf(fmt.Sprint(ids), ids...)}), loadAnswer(len(ids), 0, 0))
}

func deletes(sent, ended float64, rows int) *step {
	return at(sent, ended, edit{table: "a", picks: ofNight(0)}.step("DELETE"), affected(rows))
}

func TestTheCheckerTellsSoundHistoriesFromDoctoredOnes(t *testing.T) {
	unknownImport := func() *step {
		return failed(0, 5, importOf(load{table: "a", batch: rowsOf("x", 1, 2)}), unknown, "lost")
	}
	duplicate := func(sent float64) *step {
		return failed(sent, sent+1, importOf(load{table: "a", batch: rowsOf("y", 1)}), refused, "Error 1062")
	}
	both := func() *step {
		return at(0, 5, importOf(load{table: "a", batch: rowsOf("x", 1)}, load{table: "b", batch: rowsOf("y", 2)}), "")
	}
	again := func(sent float64, option, answer string) *step {
		return at(sent, sent+1, importOf(load{table: "g", batch: rowsOf("x", 1), again: option}), answer)
	}
	guarded := func() *step { return failed(2, 3, again(2, "", ""), refused, "add reload") }
	labelled := func(sent float64, answer string) *step {
		return at(sent, sent+1, importOf(load{table: "a", batch: rowsOf("x", 1), label: "l", onDuplicate: "skip"}), answer)
	}
	replaces := func(removed int) *step {
		return at(1, 4, importOf(load{table: "a", batch: rowsOf("y", 2), replaces: new(ofNight(0))}), loadAnswer(1, 0, removed))
	}
	corrects := func(answer string) *step {
		return at(0, 5, importOf(load{table: "a", batch: rowsOf("y", 1), onDuplicate: "replace"}), answer)
	}
	copies := func(sent float64) *step { return at(sent, sent+5, importOf(load{table: "g", source: "a"}), "") }
	moves := func() *step {
		return at(2, 3, edit{"a", ofNight(0), func(r values) values { return values{7, 0, 7, 0} }}.step("UPDATE"), "")
	}
	indexes := func() *step {
		return at(4, 5, altering("g", "INDEX", func(_ moment, t *table) { t.hasUnique = true }), "")
	}
	slowly := func(rows int) *step {
		s := deletes(2, 9, rows)
		s.place.unqueued = true
		return s
	}
	skips := func(id int64) *step {
		return at(5, 6, importOf(load{table: "a", batch: rowsOf("z", id), onDuplicate: "skip"}), loadAnswer(0, 1, 0))
	}
	inserts := at(3, 4, &step{tables: []string{"a"}, effect: func(m moment) []result {
		return []result{commit(m, "a", change{m.step, nil, rowsOf("insert", 2).rows}, "")}
	}}, "")
	passed := func() *step {
		s := failed(1, 4, importOf(load{table: "a", batch: rowsOf("x", 1)}), refused, "Error 1213: RENAME of the table was accepted before")
		s.text += onlyFile
		return s
	}
	blinded := func() *step {
		s := failed(1, 9, edit{table: "a", picks: ofNight(0)}.step("DELETE FROM a"), refused, "Error 1213: has brought one of its rows")
		s.place.unqueued = true
		return s
	}
	late := func(ended float64) *step {
		return failed(2, ended, truncateOf("a"), refused, "Error 1297: got its place late")
	}
	first, removal := adds(0, 1, "a", 1), deletes(2, 3, 1)
	stored := loadAnswer(1, 0, 0)

	for fault, histories := range map[string]struct{ sound, doctored []*step }{
		"a lost row":    {[]*step{adds(0, 1, "a", 1, 2), sees(2, "a", 1, 2)}, []*step{adds(0, 1, "a", 1, 2), sees(2, "a", 1)}},
		"a doubled row": {[]*step{adds(0, 1, "g", 1), sees(2, "g", 1)}, []*step{adds(0, 1, "g", 1), sees(2, "g", 1, 1)}},
		"a stale read":  {[]*step{adds(0, 3, "a", 1), sees(2, "a")}, []*step{adds(0, 1, "a", 1), sees(2, "a")}},
		"a read that goes back": {
			[]*step{adds(0, 5, "a", 1), sees(1, "a"), sees(2, "a", 1)}, []*step{adds(0, 5, "a", 1), sees(1, "a", 1), sees(2, "a")},
		},
		"a skipped row that goes": {
			[]*step{first, slowly(1), inserts, skips(2), sees(7, "a", 1, 2)}, []*step{first, slowly(1), inserts, skips(1), sees(7, "a", 1, 2)},
		},
		"a wrong count":              {[]*step{first, deletes(2, 3, 1)}, []*step{first, deletes(2, 3, 0)}},
		"half of an unknown outcome": {[]*step{unknownImport(), sees(6, "a")}, []*step{unknownImport(), sees(6, "a", 1)}},
		"rows of a refused import":   {[]*step{first, duplicate(2), sees(6, "a", 1)}, []*step{duplicate(2), sees(6, "a", 1)}},
		"a duplicate that is none":   {[]*step{first, duplicate(2)}, []*step{adds(4, 5, "a", 1), duplicate(2)}},
		"one key twice":              {[]*step{first, adds(0, 1, "a", 2)}, []*step{first, adds(0, 1, "a", 1, 2)}},
		"one table of two":           {[]*step{both(), sees(1, "a", 1), sees(2, "b", 2)}, []*step{both(), sees(1, "a", 1), sees(2, "b")}},
		"a later import is deleted": {
			[]*step{deletes(0, 5, 1), adds(0.05, 2, "a", 1)}, []*step{deletes(0, 5, 1), adds(1, 2, "a", 1)},
		},
		"part of an import in doubt is deleted": {
			[]*step{deletes(0, 5, 2), adds(0.05, 2, "a", 1, 2)}, []*step{deletes(0, 5, 1), adds(0.05, 2, "a", 1, 2)},
		},
		"a later import is overwritten": {
			[]*step{corrects(loadAnswer(0, 1, 0)), adds(1, 2, "a", 1)}, []*step{corrects(loadAnswer(1, 0, 1)), adds(1, 2, "a", 1)},
		},
		"replace_where passes an earlier import": {[]*step{adds(0, 5, "a", 1), replaces(1)}, []*step{adds(0, 5, "a", 1), replaces(0)}},
		"a batch is refused for an earlier TRUNCATE": {
			[]*step{passed(), at(2, 3, truncateOf("a"), "")}, []*step{at(0, 3, truncateOf("a"), ""), passed()},
		},
		"a DELETE is refused for a swap that follows no later import": {
			[]*step{blinded(), adds(2, 3, "a", 1), at(4, 5, swapOf("a", "b"), "")}, []*step{first, blinded(), at(4, 5, swapOf("a", "b"), "")},
		},
		"a DELETE is refused for a later import with no swap": {
			[]*step{blinded(), adds(2, 3, "a", 1), at(4, 5, swapOf("a", "b"), "")}, []*step{blinded(), at(2, 3, swapOf("a", "b"), ""), adds(4, 5, "a", 1)},
		},
		"a DELETE is refused for a TRUNCATE that follows no later import": {
			[]*step{blinded(), adds(2, 3, "a", 1), at(4, 5, truncateOf("a"), "")}, []*step{first, blinded(), at(4, 5, truncateOf("a"), "")},
		},
		"a DELETE is refused for a swap that had ended before it": {
			[]*step{adds(0.92, 5, "a", 1), at(0.5, 2, swapOf("a", "b"), ""), blinded()},
			[]*step{adds(0.92, 5, "a", 1), at(0.5, 0.95, swapOf("a", "b"), ""), blinded()},
		},
		"a TRUNCATE is late for an earlier import": {[]*step{late(3), adds(2.1, 3, "a", 1)}, []*step{late(3), first}},
		"a TRUNCATE is late within 50 ms":          {[]*step{late(2.1), adds(2, 3, "a", 1)}, []*step{late(2.04), adds(2, 3, "a", 1)}},
		"an import passes a TRUNCATE": {
			[]*step{at(0, 5, truncateOf("a"), ""), adds(1, 4, "a", 1), sees(6, "a", 1)},
			[]*step{at(0, 5, truncateOf("a"), ""), adds(1, 4, "a", 1), sees(6, "a")},
		},
		"an import is refused for a row that an earlier DELETE takes": {
			[]*step{first, deletes(4, 9, 1), duplicate(2)}, []*step{first, deletes(2, 9, 1), sees(5, "a", 1), duplicate(3)},
		},
		"a file loads twice": {
			[]*step{again(0, "", stored), again(2, "reload", stored)}, []*step{again(0, "", stored), again(2, "", stored)},
		},
		"a new file is refused": {[]*step{again(0, "", stored), guarded()}, []*step{adds(0, 1, "g", 5), guarded()}},
		"a new file is skipped": {
			[]*step{again(0, "", stored), again(2, "skip_loaded", skippedAnswer)}, []*step{again(2, "skip_loaded", skippedAnswer)},
		},
		"a label runs twice": {
			[]*step{labelled(0, stored), labelled(2, attachedAnswer)}, []*step{labelled(0, stored), labelled(2, loadAnswer(0, 1, 0))},
		},
		"a moved row is copied again": {[]*step{first, moves(), copies(4)}, []*step{first, copies(1.5), moves(), copies(7)}},
		"a copy of no snapshot": {
			[]*step{first, copies(1.5), moves(), sees(4, "g"), sees(8, "g", 1)}, []*step{first, moves(), copies(4), sees(10, "g", 1)},
		},
		"a unique index over a duplicate": {
			[]*step{again(0, "", stored), indexes()}, []*step{again(0, "", stored), again(2, "reload", stored), indexes()},
		},
		"an undo of a changed row": {
			[]*step{first, at(4, 5, undoOf(first), ""), sees(6, "a")}, []*step{first, moves(), at(4, 5, undoOf(first), "")},
		},
		"an undo loses a row": {
			[]*step{first, removal, at(4, 5, undoOf(removal), ""), sees(6, "a", 1)}, []*step{first, removal, at(4, 5, undoOf(removal), ""), sees(6, "a")},
		},
	} {
		start := state{"a": emptyTable("a"), "b": emptyTable("b"), "g": emptyTable("g")}
		assert.NoError(t, newChecker(start).add(histories.sound), fault)
		assert.Error(t, newChecker(start).add(histories.doctored), fault)
	}
}

func TestOnlyAnHeirMayRefuseAFileThatItHasNotHad(t *testing.T) {
	for _, isNew := range []bool{false, true} {
		for _, sharesName := range []bool{false, true} {
			files := load{table: "a", batch: rowsOf("x", 1), again: "skip_loaded", inputs: &inputs{}}
			if !isNew {
				at(0, 1, importOf(load{table: "b", batch: files.batch, inputs: files.inputs}), "")
			}
			start := state{"a": emptyTable("a").edited(func(t *table) { t.hasDonor, t.sharesName = true, sharesName })}
			err := newChecker(start).add([]*step{failed(2, 3, importOf(files), refused, "add reload")})
			assert.Equal(t, sharesName && !isNew, err == nil, "new: %t, shares a name: %t", isNew, sharesName)
		}
	}
}

func TestTheCheckerGoesBackForWhatNoQueryShowed(t *testing.T) {
	for _, answer := range []string{skippedAnswer, loadAnswer(1, 0, 0)} {
		judge := newChecker(state{"a": emptyTable("a")})
		files := load{table: "a", batch: rowsOf("x", 1), again: "skip_loaded"}
		assert.NoError(t, judge.add([]*step{failed(0, 1, importOf(files), unknown, "lost"), failed(2, 3, deletes(2, 3, 0), unknown, "lost"), sees(4, "a")}))
		assert.NoError(t, judge.add([]*step{at(5, 6, importOf(files), answer)}))
	}
}

func TestAPairThatNeverOverlappedIsAGap(t *testing.T) {
	named := func(operation string, s *step) *step {
		s.operation = operation
		return s
	}
	c := newCoverage()
	c.add([]*step{named("x", adds(0, 2, "a")), named("x", adds(1, 3, "a")), named("y", adds(1, 3, "b")), named("y", adds(3, 4, "a"))})
	gaps := c.gaps([]operation{{name: "x"}, {name: "y"}})
	assert.Subset(t, gaps, []string{"x with y never overlapped", "y with y never overlapped"})
	assert.NotContains(t, gaps, "x with x never overlapped")
}
