//go:build !testhooks

package stage

func (*files) sabotage(set setFunc) setFunc { return set }
