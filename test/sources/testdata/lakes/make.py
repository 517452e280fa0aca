"""Has the formats' own writers make the files of lakes.tar.gz, in the current folder.

Usage: make.py delta | iceberg | avro; then tar czf lakes.tar.gz delta iceberg *.avro
It was last run with deltalake 1.5.0, pyiceberg 0.11.1 and fastavro.
"""

import datetime
import decimal
import sys
import uuid


def shipments(ids, hub):
    import pyarrow as pa

    return pa.table({
        "id": pa.array(ids, pa.int64()),
        "hub": pa.array([hub] * len(ids), pa.string()),
        "night": pa.array([datetime.date(2027, 1, 5)] * len(ids)),
        "price": pa.array([decimal.Decimal(i) / 4 for i in ids], pa.decimal128(9, 2)),
        "note": pa.array([f"n{i}" for i in ids]),
    })


def delta():
    import pyarrow as pa
    from deltalake import DeltaTable, write_deltalake

    write_deltalake("delta", shipments([1, 2, 3], "Oslo/S 100%"), partition_by=["hub", "night"])
    write_deltalake("delta", shipments([4, 5], None), mode="append")
    DeltaTable("delta").delete("id = 2")
    DeltaTable("delta").create_checkpoint()
    DeltaTable("delta").update({"note": "'changed'"}, predicate="id = 4")
    write_deltalake("delta", shipments([6], "NULL").append_column("added", pa.array([60])), mode="append", schema_mode="merge")


def iceberg():
    import pyarrow as pa
    from pyiceberg.catalog.sql import SqlCatalog
    from pyiceberg.types import LongType, StringType

    catalog = SqlCatalog("lakes", uri="sqlite://", warehouse="warehouse")
    catalog.create_namespace("freight")
    first = shipments([1, 2, 3], "Oslo/S 100%").rename_columns({"price": "cost"})
    table = catalog.create_table("freight.shipments", first.schema, location="iceberg")
    with table.update_spec() as spec:
        spec.add_identity("hub")
    table.append(first)
    table.delete("id = 2")
    # A column that is dropped and added again has none of its old values.
    table.update_schema().rename_column("cost", "price").delete_column("note").commit()
    table.update_schema().add_column("note", StringType()).add_column("added", LongType()).commit()
    table.append(shipments([4], None).append_column("added", pa.array([40])))


def avro():
    import fastavro

    def logical(kind, name, **more):
        return {"type": kind, "logicalType": name, **more}

    stop = {"type": "record", "name": "Stop", "fields": [{"name": "at", "type": "string"}, {"name": "next", "type": ["null", "Stop"]}]}
    fields = {
        "id": ("long", -1),
        "note": (["null", "string"], "å\n"),
        "nothing": (["null", "int"], None),
        "paid": ("boolean", True),
        "weight": ("float", 0.1),
        "price": (logical("bytes", "decimal", precision=30, scale=2), decimal.Decimal("-1234567890123456789012.05")),
        "night": (logical("int", "date"), datetime.date(1969, 12, 31)),
        "due": (logical("long", "time-micros"), datetime.time(1, 2, 3, 4)),
        "instant": (logical("long", "timestamp-millis"), datetime.datetime(2027, 1, 5, 1, 2, 3, 4000, datetime.UTC)),
        "clock": (logical("long", "local-timestamp-micros"), datetime.datetime(2027, 1, 5, 1, 2, 3, 4)),
        "token": (logical("string", "uuid"), uuid.UUID(int=1)),
        "state": ({"type": "enum", "name": "State", "symbols": ["NEW", "DONE"]}, "DONE"),
        "seal": ({"type": "fixed", "name": "Seal", "size": 2}, b"\xff\x00"),
        "route": (stop, {"at": 'a"', "next": {"at": "b", "next": None}}),
        "counts": ({"type": "map", "values": {"type": "array", "items": "boolean"}}, {"a": [True, False], "b": []}),
    }
    schema = {"type": "record", "name": "Shipment", "namespace": "freight", "fields": [{"name": n, "type": t} for n, (t, _) in fields.items()]}
    for codec in ["deflate", "bzip2"]:
        with open(codec + ".avro", "wb") as file:
            fastavro.writer(file, schema, [{name: value for name, (_, value) in fields.items()}], codec=codec)


{"delta": delta, "iceberg": iceberg, "avro": avro}[sys.argv[1]]()
