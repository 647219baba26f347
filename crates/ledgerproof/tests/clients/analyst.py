"""An analyst's session through psycopg 3, asyncpg, pandas and SQLAlchemy: analyst.py URL BLOCK TOTAL.

TOTAL is the sum of all transfers through BLOCK.
"""

import asyncio
import sys
import threading
import warnings
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal

import asyncpg
import pandas
import psycopg
import sqlalchemy

LARGEST = 2**256 - 1
ENDLESS = "SELECT count(*) FROM events a, events b, events c WHERE a.tx_index + b.tx_index <> c.tx_index"


def values_are_exact(url: str) -> None:
    moment = datetime(2024, 2, 29, 1, 2, 3, 450000, UTC)
    values = (LARGEST, -LARGEST, Decimal("-0.000012345"), 7, True, "it's \\ é", None, 1.5, moment)
    values += (date(1999, 12, 31), timedelta(days=2, seconds=5))
    with psycopg.connect(url, autocommit=True) as connection:
        for mark in ("%s", "%t", "%b"):
            for binary in (False, True):
                row = connection.execute("SELECT " + ", ".join([mark] * len(values)), values, binary=binary).fetchone()
                assert row == values, (mark, binary, row)


def bounds_hold(url: str, block: int, total: int) -> None:
    notices: list[str] = []
    with psycopg.connect(url) as connection:
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary or ""))
        connection.execute(f"SET ledgerproof.at = {block}")
        assert connection.execute("SELECT sum(amount) FROM transfers").fetchone() == (total,)
        assert notices[-1].startswith(f"certified through block {block} "), notices
        try:
            with connection.transaction():
                connection.execute("SELECT * FROM blocks WHERE block > %s", [10**9])
            raise AssertionError("a block past the watermark was answered for")
        except psycopg.errors.ObjectNotInPrerequisiteState as error:
            assert "past_watermark" in str(error)

        sender, time = connection.execute("SELECT sender, block_time FROM transfers LIMIT 1").fetchall()[0]
        assert time.utcoffset() == timedelta(0)
        # Enough times for psycopg to prepare it.
        for _ in range(7):
            rows = connection.execute("SELECT DISTINCT sender FROM transfers WHERE sender = ANY(%s)", [[sender]])
            assert rows.fetchall() == [(sender,)]
        with connection.cursor("pages") as cursor:
            cursor.execute("SELECT block FROM blocks WHERE block >= %s ORDER BY block", [1])
            assert [row[0] for row in cursor] == list(range(1, block + 1))
        with connection.cursor().copy("COPY (SELECT amount FROM transfers) TO STDOUT") as copy:
            assert sum(int(row[0]) for row in copy.rows()) == total
        connection.rollback()


def a_query_is_cancelled(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as connection:
        finished = threading.Event()

        def keep_cancelling() -> None:
            while not finished.wait(0.2):
                connection.cancel()

        threading.Thread(target=keep_cancelling, daemon=True).start()
        try:
            connection.execute(ENDLESS)
            raise AssertionError("the query was not cancelled")
        except psycopg.errors.QueryCanceled:
            finished.set()


def pandas_reads(url: str, block: int, total: int) -> None:
    options = {"options": f"-c ledgerproof.at={block}"}
    with psycopg.connect(url, **options) as connection, warnings.catch_warnings():
        warnings.simplefilter("ignore", UserWarning)
        frame = pandas.read_sql("SELECT amount FROM transfers", connection, coerce_float=False)
        assert sum(map(int, frame.amount)) == total

    driver = "psycopg" if int(sqlalchemy.__version__[0]) >= 2 else "psycopg2"
    engine = sqlalchemy.create_engine(url.replace("postgresql:", f"postgresql+{driver}:"), connect_args=options)
    schema = sqlalchemy.inspect(engine)
    assert {"blocks", "transfers", "funds"} <= set(schema.get_table_names())
    assert schema.get_view_names() == [] and "public" in schema.get_schema_names()
    types = {column["name"]: str(column["type"]) for column in schema.get_columns("transfers")}
    assert (types["block"], types["sender"], types["amount"]) == ("BIGINT", "TEXT", "NUMERIC"), types
    blocks = pandas.read_sql_table("blocks", engine)
    assert len(blocks) == block + 1 and str(blocks.time.dt.tz) == "UTC"
    frame = pandas.read_sql_query("SELECT amount FROM transfers", engine, coerce_float=False)
    assert sum(map(int, frame.amount)) == total


async def asyncpg_sends_arrays(url: str) -> None:
    connection = await asyncpg.connect(url)
    async with connection.transaction():
        rows = await connection.fetch("SELECT block, time FROM blocks WHERE block = ANY($1) ORDER BY 1", [7, None, 3])
        assert [row["block"] for row in rows] == [3, 7], rows
        assert await connection.fetchval("SELECT min(block) FROM blocks WHERE time = ANY($1)", [rows[1]["time"]]) == 7
        assert await connection.fetchval("SELECT sum(x) FROM unnest($1::numeric[]) t(x)", [LARGEST, -1]) == LARGEST - 1
    await connection.close()


async def asyncpg_keeps_fractions_and_its_zone(url: str) -> None:
    connection = await asyncpg.connect(url, server_settings={"timezone": "Asia/Tokyo"})
    assert await connection.fetchval("SELECT sum(block) >= $1 FROM blocks WHERE block < 3", Decimal("3.5")) is False
    assert await connection.fetchval("SELECT sum(block) * $1 FROM blocks WHERE block < 3", Decimal("0.5")) == 1.5
    evening = datetime(2025, 3, 31, 20, tzinfo=UTC)
    assert await connection.fetchval("SELECT $1::timestamptz::date", evening) == date(2025, 4, 1)
    assert await connection.fetchval("SELECT $1::timestamp::timestamptz", datetime(2025, 4, 1, 5)) == evening
    await connection.close()


def psycopg_follows_the_zone(url: str) -> None:
    with psycopg.connect(url) as connection:
        connection.execute("SET TIME ZONE 'America/New_York'")
        [(noon,)] = connection.execute("SELECT TIMESTAMPTZ '2025-03-08 12:00' + %s", [timedelta(days=1)]).fetchall()
        assert noon.isoformat() == "2025-03-09T12:00:00-04:00", noon


def main(url: str, block: str, total: str) -> None:
    values_are_exact(url)
    bounds_hold(url, int(block), int(total))
    a_query_is_cancelled(url)
    asyncio.run(asyncpg_sends_arrays(url))
    asyncio.run(asyncpg_keeps_fractions_and_its_zone(url))
    psycopg_follows_the_zone(url)
    pandas_reads(url, int(block), int(total))


if __name__ == "__main__":
    main(*sys.argv[1:])
