"""The same tables in DuckDB, exported from the cluster. The harness's oracle is what vouches for those rows."""

import os
import tempfile
import time
from datetime import date, datetime
from pathlib import Path

import duckdb

from .cluster import Cluster, Rows
from .questions import DECODED

TABLES = ["blocks", "tx_counts", "events", "funds", "tokens", *DECODED]
CASTS = {"FixedSizeBinary": "unhex(substr({}, 3))", "Binary": "unhex(substr({}, 3))", "Timestamp": "{}::timestamp"}
# The databases, and how each holds an amount: with every digit, or cut to 30 for DuckDB's quickest integers.
AMOUNTS = {"exact": "{}::bignum", "timed": "right({}, 30)::hugeint"}


class Reference:
    """With `is_timed` it holds the tables twice, since those that are timed cannot give the exact answers."""

    def __init__(self, cluster: Cluster, statements: str, is_timed: bool) -> None:
        self._database = duckdb.connect(config={"threads": len(os.sched_getaffinity(0))})
        self._database.execute("set timezone = 'UTC'")
        self._answers: dict[str, list[list[str]]] = {}
        databases = ["exact", "timed"][: 1 + is_timed]
        for database in databases:
            self._database.execute(f"attach ':memory:' as {database} (compress)")
        types = cluster.rows("select table_name, column_name, data_type from information_schema.columns")
        for table in set(TABLES) & set(statements.split()):
            wanted = {f'"{name}"': kind.split("(")[0] for of, name, kind in types if of == table and name in statements}
            with tempfile.TemporaryDirectory() as folder:
                export = Path(folder, "export.parquet")
                export.write_bytes(cluster.sql(f"select {', '.join(wanted)} from {table}", "parquet")[0])
                for database in databases:
                    casts = CASTS | {"LargeBinary": AMOUNTS[database]}
                    columns = ", ".join(casts.get(kind, "{}").format(it) + f" as {it}" for it, kind in wanted.items())
                    self._database.execute(f"create table {database}.{table} as select {columns} from '{export}'")
        self._database.execute(f"checkpoint {databases[-1]}")

    def cpu_seconds(self, sql: str) -> float:
        self._database.execute("use timed")
        started = time.process_time()
        self._database.execute(sql).fetchall()
        return time.process_time() - started

    def difference(self, sql: str, rows: Rows) -> str:
        """Empty if `rows` are the answer."""
        if sql not in self._answers:
            answer = self._database.execute("use exact").execute(sql).fetchall()
            self._answers[sql] = [[_text(value) for value in row] for row in answer]
        ours, theirs = [[_text(value) for value in row] for row in rows], self._answers[sql]
        if "order by" not in sql:
            ours, theirs = sorted(ours), sorted(theirs)
        unequal = (f"{one}, not {other}" for one, other in zip(ours, theirs, strict=False) if one != other)
        return next(unequal, "" if len(ours) == len(theirs) else f"{len(ours)} rows, not {len(theirs)}")


def _text(value: object) -> str:
    match value:
        case bytes():
            return "0x" + value.hex()
        case datetime():
            return value.isoformat(timespec="milliseconds").removesuffix(".000") + "Z"
        case date():
            return value.isoformat()
    return str(value)
