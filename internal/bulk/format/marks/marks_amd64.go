package marks

// findBlocks does Find for len(masks) whole blocks, at least one. It needs only
// SSE2, which every amd64 processor has.
//
//go:noescape
func findBlocks(masks []uint64, data []byte, set Set) (ascii bool)
