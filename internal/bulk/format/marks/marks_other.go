//go:build !amd64

package marks

func findBlocks(masks []uint64, data []byte, set Set) uint64 { return findWords(masks, data, set) }
