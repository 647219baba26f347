"""The digest of a large file, made from its text. Python's objects for a forged one could take gigabytes."""

import hashlib
import json
import re
from collections.abc import Iterator

from .basics import Rejected, require

LARGE_FILE_BYTES = 8 << 20
MAX_VALUES, MAX_DEPTH, MAX_MEMBERS = 2**24, 16, 64

STRING = rb'"(?:[^"\\]++|\\.)*+"'
# A name or a comma if there is one, and what follows it. Whatever this lets pass is parsed strictly afterwards.
TOKEN = re.compile(rb"\s*+(,?)\s*+(?:(%b)\s*+:\s*+)?([][{}]|%b|\w++)" % (STRING, STRING))
# Up to a few thousand escapes, with no surrogate pair cut in two.
ESCAPES = re.compile(rb"(?:\\u[dD][89abAB]..\\u....|\\u....|\\.){1,4096}+")

Members = dict[bytes, bytes | bytearray]


def canonical(token: bytes) -> bytes | bytearray:
    if b"\\" not in token:
        return token
    text, end, view = bytearray(), 0, memoryview(token)
    for escapes in ESCAPES.finditer(token):
        text += view[end : escapes.start()]
        text += json.dumps(json.loads(b'"%b"' % escapes[0]), ensure_ascii=False)[1:-1].encode()
        end = escapes.end()
    text += view[end:]
    return text


def parts(members: Members) -> Iterator[bytes | bytearray]:
    yield b"{"
    for nth, name in enumerate(sorted(members)):
        yield from (b"," if nth else b"", name, b":", members.pop(name))
    yield b"}"


def read_members(file: bytes) -> Members:
    """The canonical text of each member of the file."""
    # Each open object or array, with the name that it has in the one around it.
    stack: list[tuple[bytes, Members | bytearray]] = []
    place, values = 3 * file.startswith(b"\xef\xbb\xbf"), 0
    while token := TOKEN.match(file, place):
        value: bytes | bytearray
        (comma, name, value), place = token.groups(b""), token.end()
        is_member = bool(stack) and isinstance(stack[-1][1], dict) and value not in (b"}", b"]")
        if bool(name) != is_member:
            break
        values += len(comma) + (value in (b"{", b"["))
        require(values <= MAX_VALUES, "the file has too many values")
        if value in (b"{", b"["):
            require(len(stack) < MAX_DEPTH, "the file is nested too deeply")
            stack.append((name, {} if value == b"{" else bytearray(b"[")))
            continue
        if stack and value in (b"}", b"]"):
            name, inner = stack.pop()
            if not isinstance(inner, dict):
                inner += b"]"
            elif not stack:
                require(not re.compile(rb"\S").search(file, place), "the file goes on after its end")
                return inner
            value = b"".join(parts(inner)) if isinstance(inner, dict) else inner
        else:
            value = canonical(bytes(value))
        if not stack:
            break
        inner = stack[-1][1]
        if isinstance(inner, dict):
            name = bytes(canonical(name))
            require(name not in inner and len(inner) < MAX_MEMBERS, "a member is repeated, or there are too many")
            inner[name] = value
        else:
            inner += b"," if len(inner) > 1 else b""
            inner += value
    raise Rejected("the file is not a JSON object whose numbers are whole and have no sign")


def signed_parts(file: bytes) -> tuple[str, str, bytes]:
    """Its cluster key, its signature and its digest."""
    members, hasher = read_members(file), hashlib.sha256()
    key, signature = members.get(b'"cluster_key"', b""), members.pop(b'"signature"', b"")
    are_hex = re.fullmatch(b'"0x[0-9a-f]{64}"', key) and re.fullmatch(b'"0x[0-9a-f]{128}"', signature)
    require(bool(are_hex), "the cluster's key or signature is missing, or not in its one valid form")
    for part in parts(members):
        hasher.update(part)
    return json.loads(key), json.loads(signature), hasher.digest()
