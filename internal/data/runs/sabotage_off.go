//go:build !testhooks

package runs

func (*Sorter) mergeLate(emitFunc) (sabotaged bool, err error) { return false, nil }
