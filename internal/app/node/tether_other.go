//go:build !linux

package node

func keepTether() {}
