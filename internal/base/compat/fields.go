package compat

import (
	"reflect"
	"strconv"

	"bulkhead/internal/base/fault"
)

// Permit refuses a record or command that sets a field which the active version lacks.
// It costs nothing unless an upgrade is under way.
func Permit(value any) error {
	if Active() == Newest || Needs(value) <= Active() {
		return nil
	}
	return fault.New(fault.Unsupported, "this needs cluster version %d: run bulkhead upgrade finish first", Needs(value))
}

// Observe takes a record or command that the cluster has stored, which proves the version that it needs.
func Observe(value any) {
	if Active() < Newest {
		Reach(Needs(value))
	}
}

// Needs returns the highest `since:"N"` among the tags of the fields that are set in a value, or 0.
func Needs(value any) Version { return needs(reflect.ValueOf(value)) }

func needs(v reflect.Value) (most Version) {
	switch v.Kind() {
	case reflect.Pointer, reflect.Interface:
		return needs(v.Elem())
	case reflect.Slice, reflect.Array, reflect.Map:
		if v.Type().Elem().Kind() == reflect.Uint8 {
			return 0
		}
		for _, element := range v.Seq2() {
			most = max(most, needs(element))
		}
	case reflect.Struct:
		for field, value := range v.Fields() {
			if stored := field.IsExported() || field.Anonymous; stored && field.Tag.Get("cbor") != "-" && !value.IsZero() {
				since, _ := strconv.Atoi(field.Tag.Get("since")) // 0 without the tag
				most = max(most, Version(since), needs(value))
			}
		}
	default:
	}
	return most
}
