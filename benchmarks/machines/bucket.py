"""One bucket on many machines, whose disks and links add up. It keeps one copy.

Each machine runs a plain MinIO. The first has the record and the query log. An nginx beside each of the bucket's users
sends a pack to one of the others by the hash of its name, and a listing of packs to a server that joins theirs.
"""

import json
import re
import subprocess
import urllib.parse
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from html import unescape
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from .layout import Layout, Machine, until_listening

NAME, PREFIX = "books", "run"
ARCHIVE = f"s3://{NAME}/{PREFIX}"

# It is for a private network and a simulated chain.
USER = PASSWORD = "benchmark"

# Above the layout's port.
MINIO, ROUTER, LISTINGS, CONSOLE = 5, 6, 7, 8


def variables(machine: Machine) -> dict[str, str]:
    return {
        "AWS_ACCESS_KEY_ID": USER,
        "AWS_SECRET_ACCESS_KEY": PASSWORD,
        "AWS_REGION": "us-east-1",
        "AWS_ENDPOINT_URL": f"http://{machine.host}:{machine.layout.port + ROUTER}",
        "AWS_ALLOW_HTTP": "true",
    }


def request(layout: Layout, host: str, method: str, path: str, body: bytes = b"") -> bytes:
    """A signed one, straight to that host's MinIO."""
    signing = ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{USER}:{PASSWORD}"]
    patience = ["--retry", "30", "--retry-delay", "1", "--retry-connrefused"]
    sending = ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", *(["--data-binary", "@-"] if body else [])]
    url = f"http://{host}:{layout.port + MINIO}/{path}"
    command = ["curl", "--fail", "-sS", "--noproxy", "*", "-X", method, *signing, *patience, *sending, url]
    return subprocess.run(command, input=body, stdout=subprocess.PIPE, check=True).stdout


def start_minio(machine: Machine) -> None:
    layout = machine.layout
    address, console = (f"{machine.bind}:{layout.port + offset}" for offset in (MINIO, CONSOLE))
    folder = str(machine.folder / "objects")
    command = [machine.program("minio"), "server", folder, "--address", address, "--console-address", console]
    settings = {"MINIO_ROOT_USER": USER, "MINIO_ROOT_PASSWORD": PASSWORD, "MINIO_UPDATE": "off", "MINIO_BROWSER": "off"}
    machine.spawn("minio", command, settings | {"MINIO_API_REQUESTS_MAX": "2000"})
    until_listening(machine.host, layout.port + MINIO)
    request(layout, machine.host, "PUT", NAME)
    rule = {"Effect": "Allow", "Principal": "*", "Action": "s3:ListBucket", "Resource": f"arn:aws:s3:::{NAME}"}
    policy = json.dumps({"Version": "2012-10-17", "Statement": [rule]})
    request(layout, machine.host, "PUT", f"{NAME}?policy=", policy.encode())


def start_router(machine: Machine) -> None:
    layout, folder = machine.layout, machine.folder
    first, *others = layout.buckets
    servers = " ".join(f"server {host}:{layout.port + MINIO} max_fails=0;" for host in others)
    temporary = " ".join(f"{it}_temp_path {folder};" for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (folder / "nginx.conf").write_text(f"""
        daemon off; master_process off; pid {folder}/nginx.own-pid; error_log stderr;
        events {{ worker_connections 8192; }}
        http {{
            {temporary}
            access_log off; client_max_body_size 0; client_body_buffer_size 256k; keepalive_requests 1000000;
            proxy_http_version 1.1; proxy_set_header Host $http_host; proxy_set_header Connection "";
            proxy_request_buffering off; proxy_buffering off; proxy_next_upstream off;
            proxy_buffer_size 256k; proxy_buffers 4 256k; proxy_read_timeout 1h; proxy_send_timeout 1h;
            upstream packs {{ hash $uri; {servers} keepalive 256; }}
            upstream record {{ server {first}:{layout.port + MINIO} max_fails=0; keepalive 32; }}
            upstream listings {{ server {first}:{layout.port + LISTINGS} max_fails=0; }}
            server {{
                listen {machine.bind}:{layout.port + ROUTER};
                location /{NAME}/{PREFIX}/files/ {{ proxy_pass http://packs; }}
                location / {{
                    if ($arg_prefix ~ "^{PREFIX}(/|%2F)files") {{ proxy_pass http://listings; }}
                    proxy_pass http://record;
                }}
            }}
        }}""")
    machine.spawn("nginx", [machine.program("nginx"), "-e", "stderr", "-c", str(folder / "nginx.conf")], {})


def serve_listings(machine: Machine) -> None:
    """Gives each listing as one page."""
    layout = machine.layout
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def entries(host: str, query: dict[str, str]) -> list[str]:
        url = f"http://{host}:{layout.port + MINIO}/{NAME}?{urllib.parse.urlencode(query)}"
        page = opener.open(url).read().decode()
        found = re.findall(r"<Contents>.*?</Contents>|<CommonPrefixes>.*?</CommonPrefixes>", page)
        more = re.search(r"<NextContinuationToken>(.+?)<", page)
        return found + (entries(host, query | {"continuation-token": unescape(more[1])}) if more else [])

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            query = dict(urllib.parse.parse_qsl(urllib.parse.urlsplit(self.path).query))
            with ThreadPoolExecutor(len(layout.buckets)) as pool:
                found = {it for some in pool.map(lambda host: entries(host, query), layout.buckets[1:]) for it in some}
            body = f"<ListBucketResult>{''.join(sorted(found))}</ListBucketResult>".encode()
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    ThreadingHTTPServer((machine.bind, layout.port + LISTINGS), Handler).serve_forever()
