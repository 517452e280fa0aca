//go:build !linux

package pool

func adviseHuge[T any]([]T) {}
