//go:build testhooks

package expiry

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
	"bulkhead/test/virtual"
)

// operations lists some more than once, so that they come more often.
var operations = []func(*model){
	(*model).importNight, (*model).importNight, (*model).importNight, (*model).importBatch, (*model).correct,
	(*model).writeSingleRows, (*model).writeSingleRows, (*model).reuseKeys,
	(*model).expire, (*model).expire, (*model).expire, (*model).replaceNight, (*model).updateNight,
	(*model).toggleIndex, (*model).rewrite, (*model).expireDuringRewrite, (*model).backUpAndRestore, (*model).letUpkeepRun, (*model).crash,
}

func (m *model) importNight() {
	before := maps.Clone(m.rows)
	m.night++
	var added []row
	for range 200 + m.IntN(1<<(8+m.IntN(5))) {
		r := m.newRow(m.night)
		if m.oneIn(100) {
			r.night -= 1 + m.Int64N(3)
		}
		added = append(added, r)
	}
	m.load(added, "")
	if m.oneIn(4) {
		m.removed = added
		for _, r := range m.some(added, m.IntN(3)) { // a row that was put back by hand counts as unchanged
			m.inTransaction(fmt.Sprint("DELETE FROM t WHERE id = ", r.id))
			m.exec("INSERT INTO t (%s) VALUES (%s)", allColumns, r.text())
		}
		m.undo(before)
	}
}

// importBatch brings a partner's rows, whose keys lie far from the nights'.
func (m *model) importBatch() {
	var added []row
	for range 1 + m.IntN(60) {
		r := m.newRow(m.night)
		r.id = 1<<40 + m.Int64N(1<<40)
		added = append(added, r)
	}
	m.load(added, "")
}

func (m *model) correct() {
	corrected := m.some(m.rows.sorted(), 1+len(m.rows)/100)
	for i := range corrected {
		corrected[i].u, corrected[i].customer = m.uniqueValue(), m.Int64N(customers)
		if m.oneIn(10) {
			corrected[i].night = m.night
		}
	}
	if len(corrected) > 0 {
		m.load(corrected, "WITH on_duplicate = 'replace'")
	}
}

func (m *model) writeSingleRows() { m.writeAmong(m.rows.sorted()) }

// writeAmong changes some rows, and adds one of the newest night between two ids.
func (m *model) writeAmong(all []row) {
	for _, r := range m.some(all, 8) {
		r = m.rows[r.id] // it may have given its unique value to an earlier one
		switch m.IntN(5) {
		case 0:
			r.night = m.night
			m.exec("UPDATE t SET night = %d WHERE id = %d", r.night, r.id)
		case 1:
			r.u = m.fresh()
			m.exec("UPDATE t SET u = %d WHERE id = %d", r.u, r.id)
		case 2:
			m.inTransaction(fmt.Sprint("DELETE FROM t WHERE id = ", r.id))
			delete(m.rows, r.id)
			continue
		case 3:
			r = m.takeOverValue(r, m.rows[all[m.IntN(len(all))].id])
		default:
			m.insertAfter(r.id)
		}
		m.rows[r.id] = r
	}
}

func (m *model) insertAfter(id int64) {
	if _, taken := m.rows[id+1]; !taken && id < m.lastID {
		r := m.newRow(m.night)
		r.id = id + 1
		m.exec("INSERT INTO t (%s) VALUES (%s)", allColumns, r.text())
		m.rows[r.id] = r
	}
}

// takeOverValue hands a unique value from one row to another in one commit, which leaves no tombstone between them.
func (m *model) takeOverValue(heir, owner row) row {
	if owner.u == 0 || owner.id == heir.id {
		return heir
	}
	heir.u, owner.u = owner.u, m.fresh()
	m.inTransaction(fmt.Sprintf("UPDATE t SET u = %d WHERE id = %d", owner.u, owner.id), fmt.Sprintf("UPDATE t SET u = %d WHERE id = %d", heir.u, heir.id))
	m.rows[owner.id] = owner
	return heir
}

func (m *model) inTransaction(statements ...string) {
	m.t.Log(statements)
	tx, err := m.db.Begin()
	require.NoError(m.t, err)
	for _, statement := range statements {
		_, err := tx.Exec(statement)
		require.NoError(m.t, err)
	}
	require.NoError(m.t, tx.Commit())
}

// reuseKeys gives the ids and the unique values of removed rows to others.
func (m *model) reuseKeys() {
	inUse := map[int64]bool{}
	for _, r := range m.rows {
		inUse[r.u] = true
	}
	var added []row
	for _, old := range m.some(m.removed, 1+m.IntN(40)) {
		r := m.newRow(m.night)
		if _, taken := m.rows[old.id]; !taken && m.oneIn(2) {
			r.id = old.id
		} else if !inUse[old.u] {
			r.u = old.u
		}
		added = append(added, r)
	}
	if len(added) > 10 {
		m.load(added, "")
		return
	}
	for _, r := range added {
		m.exec("INSERT INTO t (%s) VALUES (%s)", allColumns, r.text())
		m.rows[r.id] = r
	}
}

// oldNight is one that is not the newest, and the oldest that has many rows.
func (m *model) oldNight() int64 {
	sizes := map[int64]int{}
	for _, r := range m.rows {
		sizes[r.night]++
	}
	for _, night := range slices.Sorted(maps.Keys(sizes)) {
		if sizes[night] > 100 && night < m.night {
			return night
		}
	}
	return m.night - 1
}

// doom picks a condition that no row of the newest night meets, and takes its rows out of the model.
func (m *model) doom() (condition string) {
	night := m.oldNight()
	condition, meets := fmt.Sprint("night <= ", night), func(r row) bool { return r.night <= night }
	switch m.IntN(4) {
	case 0:
		condition, meets = fmt.Sprint("night = ", night), func(r row) bool { return r.night == night }
	case 1:
		condition = fmt.Sprintf("night <= %d AND tag MOD 97 <> 0", night)
		meets = func(r row) bool { return r.night <= night && r.tag%97 != 0 }
	}
	m.removed = where(m.rows.sorted(), meets)
	maps.DeleteFunc(m.rows, func(_ int64, r row) bool { return meets(r) })
	return condition
}

// meanwhile holds a statement at a hook while something else happens.
func (m *model) meanwhile(hook, statement string, other func()) (affected int64) {
	m.t.Log(statement, "is held", hook)
	release, ended := testhook.Set(hook), make(chan error)
	go func() {
		result, err := m.db.Exec(statement)
		if err == nil {
			affected, err = result.RowsAffected()
		}
		ended <- err
	}()
	time.Sleep(time.Second)
	other()
	release()
	require.NoError(m.t, <-ended)
	return affected
}

func (m *model) expire() {
	before := maps.Clone(m.rows)
	statement := "DELETE FROM t WHERE " + m.doom()
	hook := []string{"before-removal", "before-prepare", "after-prepare", "before-publish"}[m.IntN(4)]
	var affected int64
	switch m.IntN(4) {
	case 0:
		affected = m.meanwhile(hook, statement, func() { m.writeAmong(m.survivorsNear(m.removed)) })
		before = nil
	case 1:
		affected = m.meanwhile(hook, statement, m.crash)
	default:
		affected = m.exec("%s", statement)
	}
	require.Equal(m.t, int64(len(m.removed)), affected)
	m.thenUndoOrReuse(before)
}

// survivorsNear returns the rows whose ids lie among those of some others, which are in order.
func (m *model) survivorsNear(removed []row) []row {
	if len(removed) == 0 {
		return nil
	}
	last := removed[len(removed)*9/10].id
	near := where(m.rows.sorted(), func(r row) bool { return r.id <= last+20 })
	// A row that is inserted after one of them must not need a removed row's id.
	return where(near, func(r row) bool {
		return !slices.ContainsFunc(removed, func(gone row) bool { return gone.id == r.id+1 })
	})
}

// thenUndoOrReuse cannot undo the last job if before is nil.
func (m *model) thenUndoOrReuse(before rows) {
	switch n := m.IntN(4); {
	case n == 0 && before != nil && len(m.removed) > 0:
		m.audit()
		m.undo(before)
	case n == 1:
		m.reuseKeys()
	}
}

// undo takes the last job back.
func (m *model) undo(before rows) {
	job := m.query("SHOW IMPORT JOBS WHERE kind IN ('import', 'delete', 'update')")
	ids := make([]int, len(job))
	for i := range job {
		_, err := fmt.Sscan(job[i]["job_id"], &ids[i])
		require.NoError(m.t, err)
	}
	m.t.Log("UNDO")
	require.Equal(m.t, "succeeded", m.query("UNDO IMPORT JOB %d", slices.Max(ids))[0]["state"])
	m.rows = before
}

// replaceNight sends most rows of a night again, some of them with their unique values swapped.
func (m *model) replaceNight() {
	before := maps.Clone(m.rows)
	condition := m.doom()
	again := where(m.removed, func(row) bool { return !m.oneIn(20) })
	if len(again) < 2 {
		m.rows = before
		return
	}
	again[0].u, again[1].u = again[1].u, again[0].u
	options := fmt.Sprintf("WITH replace_where = '%s'", condition)
	if m.oneIn(3) {
		options += ", on_duplicate = 'replace'"
	}
	require.Equal(m.t, fmt.Sprint(len(m.removed)), m.load(again, options)["deleted_rows"])
	m.thenUndoOrReuse(before)
}

func (m *model) updateNight() {
	defer testhook.Set("write-as-job")()
	before := maps.Clone(m.rows)
	affected := m.exec("UPDATE t SET customer = (customer + 1) MOD %d WHERE %s", customers, m.doom())
	require.Equal(m.t, int64(len(m.removed)), affected)
	for _, r := range m.removed {
		r.customer = (r.customer + 1) % customers
		m.rows[r.id] = r
	}
	m.thenUndoOrReuse(before)
}

func (m *model) toggleIndex() {
	if m.hasTagIndex = !m.hasTagIndex; m.hasTagIndex {
		m.exec("ALTER TABLE t ADD %s KEY by_tag (tag)", []string{"", "UNIQUE"}[m.IntN(2)])
	} else {
		m.exec("ALTER TABLE t DROP KEY by_tag")
	}
}

func (m *model) nextRewrite() string {
	m.wideTags = !m.wideTags
	if m.wideTags {
		return "ALTER TABLE t MODIFY tag DECIMAL(30) NOT NULL"
	}
	return "ALTER TABLE t MODIFY tag BIGINT NOT NULL"
}

func (m *model) rewrite() { m.exec("%s", m.nextRewrite()) }

// expireDuringRewrite has a later pass of the rewrite find the removed rows among the changes.
func (m *model) expireDuringRewrite() {
	m.meanwhile("after-rewrite-copy", m.nextRewrite(), func() {
		affected := m.exec("DELETE FROM t WHERE %s", m.doom())
		require.Equal(m.t, int64(len(m.removed)), affected)
	})
}

// backUpAndRestore adds to one chain, so all but the first are incremental.
func (m *model) backUpAndRestore() {
	m.t.Log("BACKUP and RESTORE")
	m.query("BACKUP TABLE d.t TO 'file://backups'")
	m.query("RESTORE TABLE d.t AS d.restored FROM 'file://backups'")
	m.expect(m.rows.sorted(), "restored ORDER BY id")
	m.exec("DROP TABLE restored")
	if m.oneIn(2) { // or the chain's pin keeps every later removal from being purged
		m.query("DROP BACKUPS IN 'file://backups' BEFORE '2100-01-01' WITH drop_last")
	}
}

// letUpkeepRun waits for the safe point to pass all that has happened. A node may be away for so long that it needs snapshots.
func (m *model) letUpkeepRun() {
	m.t.Log("upkeep")
	if m.oneIn(6) {
		away := m.cluster.Nodes[2]
		away.Stop()
		time.Sleep(10 * time.Second)
		m.expire()
		time.Sleep(6 * time.Minute)
		away.Start()
	}
	time.Sleep(3*retention + time.Duration(m.IntN(30))*time.Second)
}

// crash spares the first node, which has the model's connections.
func (m *model) crash() {
	victim := m.cluster.Nodes[1+m.IntN(len(m.cluster.Nodes)-1)]
	if slices.ContainsFunc(m.cluster.Nodes, func(n *virtual.Member) bool { return !n.Up() }) {
		return
	}
	m.t.Log("power loss of", victim.Name)
	victim.LosePower()
	time.Sleep(time.Duration(m.IntN(5000)) * time.Millisecond)
	victim.Start()
	time.Sleep(10 * time.Second)
}
