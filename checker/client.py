"""Sends one request to one node, and writes it down."""

import csv
import json
import re
import ssl
import time
from contextlib import closing, suppress
from dataclasses import dataclass, replace
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urlencode, urlsplit

from checker import postgres
from checker.history import NO_REPLY, Ask, Entry, Json, Recorder

TIMEOUT_S = 6.0
"""Longer than a node waits for a quorum, so that its 503 is seen."""
PATIENT_TIMEOUT_S = 60.0
"""For questions that are asked only so that the record has them. Others show how soon a node heals."""
MOST_WAITING = 2
"""Requests open at one node, before clients prefer the others."""

ROUTES = {
    "sql": ("POST", "/v1/sql"),
    "csv": ("POST", "/v1/sql"),
    "wallets": ("GET", "/v1/holdings/wallets"),
    "reconcile": ("POST", "/v1/reconcile"),
    "assess": ("POST", "/v1/reconcile"),
    "transactions": ("POST", "/v1/reconcile/transactions"),
    "save_run": ("POST", "/v1/reconcile"),
    "explain": ("POST", "/v1/breaks/{subject}/explanation"),
    "approve": ("POST", "/v1/breaks/{subject}/approval"),
    "import": ("POST", "/v1/funds"),
    "late_import": ("POST", "/v1/funds"),
    "edit": ("POST", "/v1/funds"),
    "edited": ("POST", "/v1/sql"),
    "outcome": ("GET", "/v1/changes/{subject}"),
    "close": ("POST", "/v1/periods"),
    "close_again": ("POST", "/v1/periods"),
    "import_tokens": ("POST", "/v1/tokens"),
    "ruled": ("GET", "/v1/holdings"),
    "revision": ("GET", "/v1/me"),
    "add_abi": ("POST", "/v1/abis"),
    "add_abi_again": ("POST", "/v1/abis"),
    "rotate_key": ("POST", "/v1/keys"),
    "add_user": ("PUT", "/v1/users/{subject}"),
    "add_admin": ("PUT", "/v1/users/{subject}"),
    "revoke": ("DELETE", "/v1/users/{subject}"),
    "set_sign_in": ("PUT", "/v1/sign-in"),
    "login": ("POST", "/v1/login"),
    "finish_login": ("POST", "/v1/login/finish"),
    "password": ("POST", "/v1/password"),
    "session": ("GET", "/v1/me"),
    "session_holdings": ("GET", "/v1/holdings"),
    "logout": ("POST", "/v1/logout"),
    "sign_out": ("DELETE", "/v1/sessions/{subject}"),
}
"""Any other kind is a GET of /v1/KIND."""

CHANGES = (
    "import",
    "import_tokens",
    "add_abi",
    "add_abi_again",
    "rotate_key",
    "add_user",
    "add_admin",
    "revoke",
    "close_again",
    "set_sign_in",
    "sign_out",
)
"""Each names the revision that /v1/me gives just before it."""

IN_JSON = ("sql", "csv", "edited", "close", "close_again", "login", "finish_login")
"""Their parameters are sent in the body."""

GIVING_TOKENS = ("add_user", "add_admin", "finish_login", "password")
"""Their tokens are kept out of the record."""

NOTES = ("body", "form", "subject", "revision", "change_id", "note")
"""The members of an ask that are not parameters. `form` has files by name, and `note` is for the judge."""

BOUNDARY = "next-file"
CONTENT_TYPES = {"[": "application/json", "{": "application/json", "-": f"multipart/form-data; boundary={BOUNDARY}"}
"""By a body's first character."""

OWN_NAMES = re.compile(r"\b(?:0x[0-9a-f]{40}|(?:audit|analyst)-\w+-\d+|Audit\w+|Deposit)\b")
"""Wallets, and the admin's names for funds, users and events."""

CSV_BOUND = re.compile(
    r"(.*) at block (\d+) (0x\w+) \(funds version (\d+); decoder version (\d+)"
    r"(?:; bound (\d+) (0x\w+))?;[^()]*\) \[.*\]"
)


@dataclass(frozen=True)
class User:
    name: str
    token: str
    is_listed_analyst: bool = True


class Response(NamedTuple):
    status: int
    body: bytes
    retry_after: str | None
    revision: str | None


def fetch(
    url: str,
    method: str = "GET",
    body: str | None = None,
    token: str = "",
    tls: ssl.SSLContext | None = None,
    timeout: float = TIMEOUT_S,
    revision: str | None = None,
    change_id: str | None = None,
) -> Response:
    target = urlsplit(url)
    link = (
        HTTPSConnection(target.netloc, timeout=timeout, context=tls)
        if target.scheme == "https"
        else HTTPConnection(target.netloc, timeout=timeout)
    )
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    if revision:
        headers["Ledger-Revision"] = revision
    if change_id:
        headers["Change-Id"] = change_id
    if body is not None:
        headers["Content-Type"] = CONTENT_TYPES.get(body[:1], "text/csv")
    with closing(link):
        link.request(method, url.split(target.netloc, 1)[1], body and body.encode(), headers)
        response = link.getresponse()
        return Response(response.status, response.read(), *map(response.getheader, ("Retry-After", "Ledger-Revision")))


class Client:
    def __init__(self, cluster: Json, ca: Path | None, recorder: Recorder) -> None:
        self.nodes = {node["name"]: node for node in query_nodes(cluster)}
        self.recorder = recorder
        self.timeout = TIMEOUT_S
        self.replies: set[tuple[str, int]] = set()
        """The kinds and statuses so far, with 200 for any success."""
        self._waiting: list[str] = []
        self._admin = User(cluster.get("user", "admin"), cluster["token"])
        secure = any(node["http"].startswith("https") for node in self.nodes.values())
        self._ca = ca
        self._tls = ssl.create_default_context(cafile=ca) if secure else None

    def uncrowded_nodes(self) -> list[str]:
        """Otherwise every client soon waits for a paused node, and the others go unasked while it matters most."""
        return [node for node in self.nodes if self._waiting.count(node) < MOST_WAITING] or list(self.nodes)

    def call(self, node: str, kind: str, ask: Ask, user: User | None = None, timeout: float | None = None) -> Entry:
        sent = time.monotonic()
        self._waiting.append(node)
        try:
            status, reply, retry_after = self._send(
                self.nodes[node], kind, ask, user or self._admin, timeout or self.timeout
            )
        except (OSError, HTTPException) as error:
            status, reply, retry_after = NO_REPLY, repr(error), None
            if isinstance(error, ssl.SSLCertVerificationError):
                # A restore writes a new authority, and the file is missing meanwhile.
                with suppress(OSError):
                    self._tls = ssl.create_default_context(cafile=self._ca)
        self._waiting.remove(node)
        analyst = user.name if user and user.is_listed_analyst else None
        entry = Entry(kind, ask, node, analyst, sent, time.monotonic(), status, reply, retry_after)
        token = reply.pop("token") if kind in GIVING_TOKENS and entry.answered else None
        self.recorder.add(entry)
        self.replies.add((kind, 200 if entry.answered else status))
        if token:
            reply["token"] = token
        return entry

    def give_up(self, entry: Entry) -> None:
        self.recorder.add(replace(entry, kind="gave_up", ask={"kind": entry.kind, **entry.ask}))

    def _send(self, node: Json, kind: str, ask: Ask, user: User, timeout: float) -> tuple[int, Json, str | None]:
        if kind == "pg":
            return *postgres.query(node["pg"], (user.name, user.token), ask, self._tls, timeout), None
        method, path = ROUTES.get(kind, ("GET", f"/v1/{kind}"))
        url, body = node["http"] + path.format(**ask), _form(ask["form"]) if "form" in ask else ask.get("body")
        parameters = {name: value for name, value in ask.items() if name not in NOTES}
        if kind in IN_JSON:
            body = json.dumps(parameters | ({"format": "csv"} if kind == "csv" else {}))
        elif parameters:
            url += "?" + urlencode({name: "true" if value is True else value for name, value in parameters.items()})
        revision = ask.get("revision")
        if kind in CHANGES:
            status, me, retry_after = self._send(node, "revision", {}, user, timeout)
            if status != 200:
                return status, me, retry_after
            revision = me["revision"]
        status, reply, retry_after, revision = fetch(
            url, method, body, user.token, self._tls, timeout, revision, ask.get("change_id")
        )
        if kind == "revision" and status == 200:
            return status, {"revision": revision}, None
        try:
            if kind == "backup" and status == 200:
                return status, _outline(json.loads(reply)), None
            return (
                status,
                _export(reply.decode()) if kind == "csv" and status == 200 else json.loads(reply),
                retry_after,
            )
        except ValueError:
            return status, reply.decode(errors="replace"), retry_after


def _form(files: dict[str, str]) -> str:
    part = '--{0}\r\nContent-Disposition: form-data; name="{1}"; filename="{1}.csv"\r\n\r\n{2}\r\n'
    return "".join(part.format(BOUNDARY, *file) for file in files.items()) + f"--{BOUNDARY}--\r\n"


def _outline(backup: Json) -> Json:
    """Leaves out a backup's secrets."""
    return {"names": sorted(set(OWN_NAMES.findall(json.dumps(backup["genesis"])))), "losses": backup["losses"]}


def _export(text: str) -> Json:
    """A CSV export in the shape of a JSON answer. Hex is never empty, so an empty cell is a NULL."""
    heading, *rows = csv.reader(text.splitlines())
    reply: Json = {"rows": [[cell or None for cell in row[:-1]] for row in rows]}
    if bound := CSV_BOUND.fullmatch(heading[-1]):
        reply |= {"certified": bound[1] == "certified", "block": int(bound[2]), "block_hash": bound[3]}
        reply |= {"funds_version": int(bound[4]), "decoder_version": int(bound[5])}
        reply |= {"last_read": reply["block"], "final": postgres.is_final(heading[-1])}
        if bound[6]:
            reply |= {"block": int(bound[6]), "block_hash": bound[7]}
    return reply


def query_nodes(cluster: Json) -> list[Json]:
    return [node for node in cluster["nodes"] if "query" in node.get("roles", ["query"])]
