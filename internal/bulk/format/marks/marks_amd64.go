package marks

// findBlocks sets bit i of masks[b] if byte i of block b is in set, for 1 to 64 whole
// blocks. It returns a bit for each block that is not ASCII. It needs only
// SSE2, which every amd64 processor has.
//
//go:noescape
func findBlocks(masks []uint64, data []byte, set Set) (highBlocks uint64)
