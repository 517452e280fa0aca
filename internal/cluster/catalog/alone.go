package catalog

import (
	"context"
	"log/slog"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
)

// A cluster's only node has no peer to tell it that its folder is an old copy. Its shards would lack
// whole loads and indexes that the catalog lists. So it notes each load before it publishes that.

func (r *router) noteIfAlone(c kv.Commit) {
	if r.joined.Load() == 1 && slices.ContainsFunc(c.Writes, func(w kv.Write) bool { return w.Key == fence.SchemaStamp }) {
		if err := r.witness.saveDurably(); err != nil { // a full disk must not stop DROP TABLE
			slog.Warn("could not note the catalog's revision", "error", err)
		}
	}
}

func (c *Catalog) checkLoneFolder(ctx context.Context, name string, noted fence.Witness) error {
	m, _ := c.Map()
	if len(m.Nodes) != 1 || m.Named(name).Starts == 0 { // up to 0.4, which counted no starts, the note could be a second late
		return nil
	}
	view, err := fence.ReadView(ctx, c.metas, c.metas.witness.get().Revision, new(View))
	if err != nil {
		return err
	}
	for _, database := range view.Databases() {
		for _, table := range view.Tables(database.Name) {
			if table.LastLoad.Revision() > noted.Revision {
				return fault.New(fault.Corrupt, "this node's folder is an old copy, which lacks an import or an index of %s.%s: "+
					"put back the metas' folders of the same moment too", database.Name, table.Name)
			}
		}
	}
	return nil
}
