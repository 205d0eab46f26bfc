"""The part of the S3 protocol that a backup of small files uses, in memory and on loopback."""

import contextlib
import http.server
import os
import re
import threading
import time
import urllib.parse

FORBIDDEN = b"Every request for a file with this content gets status 403."
_DATE = "<LastModified>2020-01-01T00:00:00Z</LastModified>"


class _Files(dict):
    """The objects by key, and the server's faults."""

    def __init__(self):
        self.conflict_counts = {}  # By key, the number of writes that get status 409.
        self.is_conditional = True
        self.byte_seconds = 0.0  # The delay after each byte of a download.


class _Handler(http.server.BaseHTTPRequestHandler):
    def handle_method(self):
        url, files = urllib.parse.urlsplit(self.path), self.server.files
        key, query = url.path.removeprefix("/bucket/"), dict(urllib.parse.parse_qsl(url.query))
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        status, reply = 200, b""
        if "Credential=dummy/" not in self.headers["Authorization"] or files.get(key) == FORBIDDEN:
            status = 403
        elif self.command == "PUT" and files.conflict_counts.get(key):
            status, files.conflict_counts[key] = 409, files.conflict_counts[key] - 1
        elif (
            self.command == "PUT" and self.headers["If-None-Match"] and key in files and files.is_conditional
        ):
            status = 412
        elif self.command == "PUT":
            files[key] = body
        elif self.command == "POST":  # DeleteObjects
            [key] = re.findall("<Key>(.*?)</Key>", body.decode())
            files.pop(key, None)
            reply = f"<DeleteResult><Deleted><Key>{key}</Key></Deleted></DeleteResult>".encode()
        elif "list-type" in query:
            rows = "".join(
                f"<Contents><Key>{key}</Key><Size>{len(data)}</Size>{_DATE}</Contents>"
                for key, data in list(files.items())
                if key.rpartition("/")[0] + "/" == query["prefix"]
            )
            reply = f"<ListBucketResult>{rows}</ListBucketResult>".encode()
        else:
            status, reply = (200, files[key]) if key in files else (404, b"")
        self.send_response(status)
        self.send_header("Content-Length", str(len(reply)))
        self.send_header("ETag", '"0"')
        self.end_headers()
        if self.command == "GET" and key in files and files.byte_seconds:
            for byte in reply:
                self.wfile.write(bytes([byte]))
                time.sleep(files.byte_seconds)
        elif self.command != "HEAD":
            self.wfile.write(reply)

    do_GET = do_HEAD = do_PUT = do_POST = handle_method  # noqa: N815

    def log_message(self, *arguments):
        pass


@contextlib.contextmanager
def serve_bucket(monkeypatch):
    """Yield the files of s3://bucket. Its static credentials exclude any metadata look-up."""
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), _Handler) as server:
        server.files, endpoint = _Files(), f"http://127.0.0.1:{server.server_port}"
        for name in list(os.environ):
            if name.startswith("AWS_") or name.lower().endswith("_proxy"):
                monkeypatch.delenv(name)
        for name, value in {
            "AWS_ENDPOINT_URL": endpoint,
            "AWS_METADATA_ENDPOINT": endpoint,
            "AWS_TIMEOUT": "5m",
            "AWS_ALLOW_HTTP": "true",
            "AWS_ACCESS_KEY_ID": "dummy",
            "AWS_SECRET_ACCESS_KEY": "dummy",
        }.items():
            monkeypatch.setenv(name, value)
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield server.files
        finally:
            server.shutdown()
