"""A session through ADBC and DuckDB, which read by binary COPY, and Superset's charts: tools.py URL BLOCK TOTAL.

TOTAL is the sum of all transfers through BLOCK.
"""

import sys
import tempfile
from datetime import UTC, date, datetime, timedelta

import adbc_driver_postgresql.dbapi as adbc
import duckdb
import duckdb_extensions

LARGEST = 2**256 - 1


def adbc_reads_every_type(url: str, block: int, total: int) -> None:
    with adbc.connect(url) as connection, connection.cursor() as cursor:

        def rows(sql: str, values: tuple[object, ...] | None = None) -> list[tuple[object, ...]]:
            return cursor.execute(sql, values).fetchall()

        assert sum(int(amount) for (amount,) in rows(f"SELECT amount FROM transfers WHERE block <= {block}")) == total
        assert rows("SELECT sum(amount) FROM transfers WHERE block <= $1", (block,)) == [(str(total),)]
        assert rows("SELECT * FROM transfers WHERE false") == []
        values = (
            f"{LARGEST}, -0.00012, true, 1.5::float8, 'é', NULL, date '1999-12-31', timestamptz '2024-02-29 01:02Z'"
        )
        moment = datetime(2024, 2, 29, 1, 2, tzinfo=UTC)
        assert rows(f"SELECT {values}") == [
            (str(LARGEST), "-0.00012", True, 1.5, "é", None, date(1999, 12, 31), moment)
        ]
        assert connection.adbc_get_table_schema("funds").names == ["fund", "wallet", "from_block", "to_block"]
        assert "'from_block'" in str(connection.adbc_get_objects(table_name_filter="funds").read_all().to_pylist())


def duckdb_gets_every_digit(url: str, block: int, total: int) -> None:
    with tempfile.TemporaryDirectory() as folder, duckdb.connect(config={"extension_directory": folder}) as duck:
        duckdb_extensions.import_extension("postgres_scanner", con=duck)
        duck.sql(f"ATTACH '{url}' AS lp (TYPE postgres, READ_ONLY)")
        for table in ("lp.transfers", f"postgres_scan_pushdown('{url}', 'public', 'transfers')"):
            found = duck.sql(f"SELECT sum(amount::BIGNUM)::VARCHAR FROM {table} WHERE block <= {block}").fetchall()
            assert found == [(str(total),)], (table, found)
        # What DuckDB leaves to the server must mean what it would on DuckDB's own copy.
        duck.sql(f"CREATE TABLE copied AS SELECT * FROM lp.transfers WHERE block <= {block}")
        duck.sql("CREATE TABLE few AS SELECT * FROM copied ORDER BY tx_hash LIMIT 200")
        joins = [f"JOIN few USING ({column}) WHERE true" for column in ("amount", "recipient", "block", "block_time")]
        for rest in (*joins, "WHERE amount > '5'", "WHERE sender LIKE '0xa%'", f"WHERE token > '0x8{'0' * 39}'"):
            remote, local = (
                duck.sql(f"SELECT count(*) FROM {table} t {rest} AND t.block <= {block}").fetchall()
                for table in ("lp.transfers", "copied")
            )
            assert remote == local != [(0,)], (rest, remote, local)


def supersets_charts_add_up(url: str, block: int, total: int) -> None:
    """The statements have the forms that Superset 6.1 sends for a chart with a time range."""
    with adbc.connect(url) as connection, connection.cursor() as cursor:
        [(last,)] = cursor.execute(f"SELECT time FROM blocks WHERE block = {block}").fetchall()
        start, end = (
            f"TO_TIMESTAMP('{moment:%Y-%m-%d %H:%M:%S.%f}', 'YYYY-MM-DD HH24:MI:SS.US')"
            for moment in (datetime(2000, 1, 1, tzinfo=UTC), last + timedelta(microseconds=1))
        )
        within = f"WHERE block_time >= {start} AND block_time < {end}"
        top = f"SELECT token AS token__, COUNT(*) AS mme_inner__ FROM public.transfers {within} GROUP BY token"
        series = f"JOIN ({top} ORDER BY COUNT(*) DESC LIMIT 50000) AS series_limit ON token = token__"
        minutes = "DATE_TRUNC('hour', block_time) + INTERVAL '5 minutes' * FLOOR(EXTRACT(MINUTE FROM block_time) / 5)"
        for grain, source in (
            ("DATE_TRUNC('quarter', block_time)", "public.transfers"),
            ("DATE_TRUNC('week', block_time)", f"public.transfers {series}"),
            (minutes, "(SELECT * FROM transfers) AS virtual_table"),
        ):
            chart = f"SELECT {grain} AS block_time, sum(amount) AS total FROM {source} {within} GROUP BY {grain}"
            assert sum(int(part) for _, part in cursor.execute(f"{chart} LIMIT 50000").fetchall()) == total, chart


if __name__ == "__main__":
    for check in (adbc_reads_every_type, duckdb_gets_every_digit, supersets_charts_add_up):
        check(sys.argv[1], int(sys.argv[2]), int(sys.argv[3]))
