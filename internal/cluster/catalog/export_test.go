package catalog

// Kept is the revision up to which the node knows the catalog to be noted.
func (c *Catalog) Kept() int64 { return c.keeper.kept.Load() }
