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


class Reference:
    """With `is_exact`, amounts have every digit. Without, they are cut to 30, for DuckDB's quickest integers."""

    def __init__(self, cluster: Cluster, statements: str, is_exact: bool) -> None:
        self._database = duckdb.connect(config={"threads": len(os.sched_getaffinity(0))})
        self._database.execute("attach ':memory:' as chain (compress); use chain; set timezone = 'UTC'")
        casts = CASTS | {"LargeBinary": "{}::bignum" if is_exact else "right({}, 30)::hugeint"}
        types = cluster.rows("select table_name, column_name, data_type from information_schema.columns")
        for table in set(TABLES) & set(statements.split()):
            wanted = [(name, kind) for of, name, kind in types if of == table and name in statements]
            names = ", ".join(f'"{name}"' for name, _ in wanted)
            columns = [casts.get(kind.split("(")[0], "{}").format(f'"{it}"') + f' as "{it}"' for it, kind in wanted]
            with tempfile.TemporaryDirectory() as folder:
                export = Path(folder, "export.parquet")
                export.write_bytes(cluster.sql(f"select {names} from {table}", "parquet")[0])
                self._database.execute(f"create table {table} as select {', '.join(columns)} from '{export}'")
        self._database.execute("checkpoint")

    def cpu_seconds(self, sql: str) -> float:
        started = time.process_time()
        self._database.execute(sql).fetchall()
        return time.process_time() - started

    def difference(self, sql: str, rows: Rows) -> str:
        """Empty if `rows` are the answer."""
        ours = [[_text(value) for value in row] for row in rows]
        theirs = [[_text(value) for value in row] for row in self._database.execute(sql).fetchall()]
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
