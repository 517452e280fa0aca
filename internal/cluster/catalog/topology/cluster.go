package topology

import (
	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
)

// Cluster identifies a catalog and its line of descent.
type Cluster struct {
	// Version is the active cluster version. Releases before 0.6.0 left it at 1.
	Version compat.Version `cbor:"Format"`
	ID      string
	// Eras has an entry for each time that the catalog was started from one meta's disk.
	Eras []Era
}

// Era is a stretch of the catalog's history. It begins after revision From.
type Era struct {
	ID   string
	From int64
}

// Witness is the newest state of a catalog that a node has seen. It is zero for a new node.
type Witness struct {
	Cluster  string `json:"cluster"`
	Era      string `json:"era"`
	Revision int64  `json:"revision"`
}

// BeginEra records that the catalog carries on from what this store holds. An empty store becomes a new cluster.
// All metas have restarted, so this is where an upgrade by a full stop raises the version.
func BeginEra(tx *kv.Tx, id string) error {
	c := Cluster{Version: compat.Newest, ID: id}
	tx.Get(ClusterKey, &c)
	if err := c.Version.Check("the catalog"); err != nil {
		return err
	}
	if len(c.Eras) == 0 || c.Eras[len(c.Eras)-1].ID != id {
		c.Version = c.Version.Opened()
		c.Eras = append(c.Eras, Era{ID: id, From: tx.Revision()})
		putCluster(tx, c)
	}
	return nil
}

// ReadCluster reads the catalog's identity, and refuses a version that this binary does not know.
func ReadCluster(tx *kv.Tx) (c Cluster, err error) {
	tx.Get(ClusterKey, &c)
	return c, c.Version.Check("the catalog")
}

// Witness is what a node has seen once this catalog has answered it at a revision.
func (c Cluster) Witness(revision int64) Witness {
	return Witness{Cluster: c.ID, Era: c.Eras[len(c.Eras)-1].ID, Revision: revision}
}

// Admit checks that all that a node has seen is part of this catalog's history.
// Revisions alone would not do: a catalog from an old disk passes them again in time.
func (c Cluster) Admit(w Witness) error {
	if w == (Witness{}) {
		return nil
	}
	if w.Cluster != c.ID {
		return fault.New(fault.Corrupt, "this node belongs to cluster %s, but the metas hold cluster %s: "+
			"they are another cluster's, or every one of them has lost its disk", w.Cluster, c.ID)
	}
	for i, era := range c.Eras {
		if era.ID == w.Era && (i == len(c.Eras)-1 || w.Revision <= c.Eras[i+1].From) {
			return nil
		}
	}
	return fault.New(fault.Corrupt, "the catalog is behind: it lacks revision %d, which this node has seen; "+
		"the metas were started from old copies of their disks", w.Revision)
}
