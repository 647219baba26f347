"""The least of an OpenID Connect provider that a cluster needs. It vouches for whomever the checker names."""

import base64
import json
import secrets
import ssl
import threading
import time
from http.server import BaseHTTPRequestHandler
from pathlib import Path
from socketserver import ThreadingTCPServer
from urllib.parse import parse_qsl, urlsplit

from checker.history import Json
from checker.proofs import Signer

CLIENT_ID = "ledgerproof"
TOKEN_LIFE_S = 86_400


def _base64(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


class Provider(ThreadingTCPServer):
    """Serves until the process ends. `pem` has its certificate and key, which it needs off loopback."""

    daemon_threads = True

    def __init__(self, host: str, pem: Path | None = None) -> None:
        super().__init__((host, 0), _Handler)
        if pem:
            tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            tls.load_cert_chain(pem)
            self.socket = tls.wrap_socket(self.socket, server_side=True, do_handshake_on_connect=False)
        self.issuer = f"{'https' if pem else 'http'}://{host}:{self.server_address[1]}"
        self._signer = Signer()
        self._claims: dict[str, Json] = {}
        """By code, which also serves as the refresh token."""
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def authorize(self, url: str, person: str, group: str) -> str:
        """Stands for the browser's visit to `url`, and gives the code that it comes back with."""
        code, nonce = secrets.token_hex(16), dict(parse_qsl(urlsplit(url).query))["nonce"]
        self._claims[code] = {"sub": person, "email": person, "email_verified": True, "groups": [group], "nonce": nonce}
        return code

    def handle_error(self, request: object, client_address: object) -> None:
        """A node may be killed in the middle of a call."""

    def description(self) -> Json:
        """One document serves for discovery and as the set of keys."""
        key = {"kty": "OKP", "crv": "Ed25519", "x": _base64(self._signer.key)}
        addresses = dict.fromkeys(("issuer", "authorization_endpoint", "token_endpoint", "jwks_uri"), self.issuer)
        return addresses | {"keys": [key]}

    def tokens(self, code: str) -> Json:
        claims = self._claims[code] | {"iss": self.issuer, "aud": CLIENT_ID, "exp": int(time.time()) + TOKEN_LIFE_S}
        signed = ".".join(_base64(json.dumps(part).encode()) for part in ({"alg": "EdDSA"}, claims))
        id_token = f"{signed}.{_base64(self._signer.sign(signed.encode()))}"
        return {"access_token": code, "refresh_token": code, "id_token": id_token}


class _Handler(BaseHTTPRequestHandler):
    server: Provider

    def do_GET(self) -> None:
        self._reply(self.server.description())

    def do_POST(self) -> None:
        form = dict(parse_qsl(self.rfile.read(int(self.headers["Content-Length"])).decode()))
        self._reply(self.server.tokens(form.get("code") or form["refresh_token"]))

    def _reply(self, content: Json) -> None:
        body = json.dumps(content).encode()
        self.send_response_only(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)
