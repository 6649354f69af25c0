"""Serves an engine that comes as a Python library: POST a statement, get its rows as JSON lines.

Usage: python sql_server.py PORT chdb CONNECTION_STRING, or python sql_server.py PORT duckdb
"""

import importlib
import json
import queue
import sys
import threading
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

Run = Callable[[str], bytes]


def clickhouse(connection_string: str) -> Run:
    chdb = importlib.import_module("chdb")
    # A connection runs one statement at a time, and the first one loads the tables.
    idle = queue.SimpleQueue[Run]()
    connecting = threading.Lock()

    def connect() -> Run:
        with connecting:
            connection = chdb.connect(connection_string)
        return lambda statement: bytes(connection.query(statement, "JSONEachRow").bytes())

    def run(statement: str) -> bytes:
        try:
            connection = idle.get_nowait()
        except queue.Empty:
            connection = connect()
        try:
            return connection(statement)
        finally:
            idle.put(connection)

    idle.put(connect())
    return run


def duckdb() -> Run:
    offline = {"autoinstall_known_extensions": False}
    connection = importlib.import_module("duckdb").connect(config=offline)

    def run(statement: str) -> bytes:
        cursor = connection.cursor().execute(statement)
        names = [column[0] for column in cursor.description]
        rows = (dict(zip(names, row, strict=True)) for row in cursor.fetchall())
        return "\n".join(map(json.dumps, rows)).encode()

    return run


def serve(port: int, run: Run) -> None:
    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def do_GET(self) -> None:
            self.reply(200, b"")

        def do_POST(self) -> None:
            statement = self.rfile.read(int(self.headers["Content-Length"])).decode()
            try:
                status, body = 200, run(statement)
            except Exception as error:  # noqa: BLE001 - the caller shows it and ends the run
                status, body = 500, str(error).encode()
            self.reply(status, body)

        def reply(self, status: int, body: bytes) -> None:
            self.send_response_only(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    class Server(ThreadingHTTPServer):
        request_queue_size = 1024

    Server(("127.0.0.1", port), Handler).serve_forever()


if __name__ == "__main__":
    engines: dict[str, Callable[..., Run]] = {"chdb": clickhouse, "duckdb": duckdb}
    serve(int(sys.argv[1]), engines[sys.argv[2]](*sys.argv[3:]))
