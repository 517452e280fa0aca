package stage

// Relay lets the loads of several pipelines overlap, and yet stage their files in order.
type Relay struct {
	// MayStage is closed once the load before this one is committed. A shard takes a build's slices in order.
	MayStage chan struct{}
	// NearsEnd is nudged once the next one may begin.
	NearsEnd chan struct{}
}
