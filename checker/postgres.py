"""One query over PostgreSQL's protocol, for machines that have no driver. Replies take the shape of HTTP's."""

import re
import socket
import ssl
import struct
from contextlib import ExitStack
from io import BufferedIOBase
from urllib.parse import urlsplit

from checker.history import Ask, Json

PROTOCOL_3 = 196608
SSL_REQUEST = struct.pack("!II", 8, 80877103)
SETTINGS = ("at", "provisional", "funds_version", "decoder_version")
STATUS_OF_SQLSTATE = {"55000": 409, "57P03": 503, "40001": 503, "42501": 403, "28P01": 401, "54000": 422, "XX000": 500}
BOUND = re.compile(r"(NOT )?certified.*? block (\d+) .*funds version (\d+), decoder version (\d+)")
FINALITY = re.compile(r"; (?:(final)|so far, through block \d+)(?:[;)]|$)")


def is_final(bound: str) -> bool | None:
    """What a notice or the heading of a CSV file says. None if it does not."""
    said = FINALITY.search(bound)
    return bool(said[1]) if said else None


def query(url: str, login: tuple[str, str], ask: Ask, tls: ssl.SSLContext | None, timeout: float) -> tuple[int, Json]:
    target = urlsplit(url)
    with ExitStack() as stack:
        link = stack.enter_context(socket.create_connection((target.hostname, target.port or 5432), timeout))
        if tls:
            link.sendall(SSL_REQUEST)
            if link.recv(1) != b"S":
                raise ConnectionError("the server did not agree to TLS")
            link = stack.enter_context(tls.wrap_socket(link, server_hostname=target.hostname))
        startup = f"user\0{login[0]}\0database\0ledgerproof\0\0".encode()
        link.sendall(struct.pack("!II", len(startup) + 8, PROTOCOL_3) + startup)
        settings = [f"SET ledgerproof.{name} = '{ask[name]}'" for name in SETTINGS if name in ask]
        return _converse(link, stack.enter_context(link.makefile("rb")), login[1], [*settings, ask["sql"]])


def _converse(link: socket.socket, stream: BufferedIOBase, password: str, statements: list[str]) -> tuple[int, Json]:
    reply: Json = {"rows": []}
    while True:
        tag, length = struct.unpack("!cI", _read(stream, 5))
        body = _read(stream, length - 4)
        if tag == b"R" and body != bytes(4):
            _send(link, b"p", password)
        elif tag == b"E":
            fields = _fields(body)
            code = fields["M"].split(":")[0]
            return STATUS_OF_SQLSTATE.get(fields["C"], 400), {"error": {"code": code, "message": fields["M"]}}
        elif tag == b"N" and (bound := BOUND.search(_fields(body)["M"])):
            reply |= {"certified": not bound[1], "block": int(bound[2]), "final": is_final(bound.string)}
            reply |= {"funds_version": int(bound[3]), "decoder_version": int(bound[4])}
        elif tag == b"D":
            reply["rows"].append(_row(body))
        elif tag == b"Z":
            if not statements:
                return 200, reply
            _send(link, b"Q", statements.pop(0))


def _send(link: socket.socket, tag: bytes, text: str) -> None:
    body = text.encode() + b"\0"
    link.sendall(tag + struct.pack("!I", len(body) + 4) + body)


def _read(stream: BufferedIOBase, size: int) -> bytes:
    data = stream.read(size)
    if len(data) < size:
        raise ConnectionError("the server closed the connection")
    return data


def _fields(body: bytes) -> dict[str, str]:
    return {field[0]: field[1:] for field in body.decode().split("\0") if field}


def _row(body: bytes) -> list[str | None]:
    cells: list[str | None] = []
    at = 2
    while at < len(body):
        (size,) = struct.unpack_from("!i", body, at)
        cells.append(None if size < 0 else body[at + 4 : at + 4 + size].decode())
        at += 4 + max(size, 0)
    return cells
