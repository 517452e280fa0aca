package backend

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
)

func (b Builder) delete(ctx *sql.Context, n *plan.DeleteFrom, outer sql.Row) (sql.RowIter, error) {
	var targets []*target
	for _, node := range n.GetDeleteTargets() {
		_, name := tableNamed(node, "")
		t, err := targetIn(ctx, n.Child, name, false, n.HasExplicitTargets())
		if t == nil || err != nil {
			return nil, err
		}
		targets = append(targets, t)
	}
	keys, deleted := make([][][]byte, len(targets)), 0
	err := b.inBatches(ctx, n.Child, outer, func(row sql.Row) (int, error) {
		for i, t := range targets {
			if key, err := t.keyOf(ctx, row); err != nil {
				return 0, err
			} else if key != nil {
				keys[i] = append(keys[i], key)
			}
		}
		return 0, nil
	}, func(bool) error {
		for i, t := range targets {
			count, err := t.deleteRows(ctx, keys[i])
			if err != nil {
				return err
			}
			keys[i], deleted = nil, deleted+count
		}
		return nil
	})
	return written(ctx, types.NewOkResult(deleted)), err
}

// deleteRows passes over rows that the statement has deleted under another name.
func (e *editor) deleteRows(ctx *sql.Context, keys [][]byte) (count int, err error) {
	if err := e.writer.ExpectKeys(ctx, keys); err != nil {
		return 0, err
	}
	for _, key := range keys {
		before, err := e.writer.Current(ctx, key)
		if err == nil && before != nil {
			count, err = count+1, e.change(ctx, before, nil)
		}
		if err != nil {
			return 0, err
		}
	}
	return count, nil
}
