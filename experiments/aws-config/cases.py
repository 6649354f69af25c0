#!/usr/bin/env python3
"""Asks both ways of finding credentials, in each of some environments. Every endpoint is one mock on loopback."""

import json
import subprocess
import sys
import tempfile
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qs

END = "2099-01-01T00:00:00Z"
ROLE = "arn:aws:iam::123456789012:role/logs"
CONFIG = f"""
[profile plain]
aws_access_key_id = PLAIN # a comment
aws_secret_access_key = dummy
[profile role]
role_arn = {ROLE}
source_profile = plain
external_id = abc
[profile chained]
role_arn = {ROLE}
source_profile = role
[profile circle]
role_arn = {ROLE}
source_profile = circle
[profile program]
credential_process = cat keys.json
[profile web]
role_arn = {ROLE}
web_identity_token_file = token
[profile of-the-instance]
role_arn = {ROLE}
credential_source = Ec2InstanceMetadata
[profile of-the-container]
role_arn = {ROLE}
credential_source = EcsContainer
[profile of-the-environment]
role_arn = {ROLE}
credential_source = Environment
"""


class Mock(BaseHTTPRequestHandler):
    def reply(self, text: str, status: int = 200) -> None:
        self.send_response(status)
        self.send_header("content-length", str(len(text)))
        self.send_header("x-aws-ec2-metadata-token-ttl-seconds", "600")
        self.end_headers()
        self.wfile.write(text.encode())

    def do_PUT(self) -> None:
        self.reply("token")

    def do_GET(self) -> None:
        if self.path == "/broken":
            return self.reply("", 500)
        if self.path.endswith("security-credentials/"):
            return self.reply("role")
        key = "CONTAINER" if self.path == "/container" else "INSTANCE"
        keys = {"AccessKeyId": key, "SecretAccessKey": "dummy", "Token": "dummy", "Expiration": END}
        self.reply(json.dumps(keys | {"Code": "Success"}))

    def do_POST(self) -> None:
        """STS. The key that it gives is named after the one that asked."""
        [action] = parse_qs(self.rfile.read(int(self.headers["content-length"])).decode())["Action"]
        asker = self.headers.get("authorization", "=WEB/").split("=")[1].split("/")[0]
        keys = {
            "AccessKeyId": f"BY{asker}",
            "SecretAccessKey": "dummy",
            "SessionToken": "dummy",
            "Expiration": END,
        }
        xml = "".join(f"<{name}>{value}</{name}>" for name, value in keys.items())
        for element in ["Credentials", f"{action}Result", f"{action}Response"]:
            xml = f"<{element}>{xml}</{element}>"
        self.reply(xml)

    def log_message(self, format: str, *args: object) -> None:
        pass


def cases(url: str) -> list[tuple[str, dict[str, str], str]]:
    keys = {"AWS_ACCESS_KEY_ID": "KEYS", "AWS_SECRET_ACCESS_KEY": "dummy"}
    web = {"AWS_WEB_IDENTITY_TOKEN_FILE": "token", "AWS_ROLE_ARN": ROLE}
    container = {"AWS_CONTAINER_CREDENTIALS_FULL_URI": f"{url}/container"}
    return [
        ("keys", keys, "KEYS"),
        ("keys and a profile", keys | {"AWS_PROFILE": "plain"}, "KEYS"),
        ("a profile", {"AWS_PROFILE": "plain"}, "PLAIN"),
        ("a misspelt profile", {"AWS_PROFILE": "plian"}, "refused"),
        ("a role", {"AWS_PROFILE": "role"}, "BYPLAIN"),
        ("a chain of roles", {"AWS_PROFILE": "chained"}, "BYBYPLAIN"),
        ("a circle of roles", {"AWS_PROFILE": "circle"}, "refused"),
        ("a program", {"AWS_PROFILE": "program"}, "PROGRAM"),
        ("a web identity", web, "BYWEB"),
        ("a web identity in a profile", {"AWS_PROFILE": "web"}, "BYWEB"),
        ("a web identity with no file", web | {"AWS_WEB_IDENTITY_TOKEN_FILE": "none"}, "refused"),
        ("a container with no token", container, "CONTAINER"),
        ("a container whose agent fails", {"AWS_CONTAINER_CREDENTIALS_FULL_URI": f"{url}/broken"}, "refused"),
        ("an instance", {}, "INSTANCE"),
        ("the instance as a role's source, in a pod", web | {"AWS_PROFILE": "of-the-instance"}, "BYINSTANCE"),
        ("the container as a role's source, with none", {"AWS_PROFILE": "of-the-container"}, "refused"),
        ("keys as a role's source, with none", {"AWS_PROFILE": "of-the-environment"}, "refused"),
    ]


def main() -> None:
    program, server = Path(sys.argv[1]).resolve(), ThreadingHTTPServer(("127.0.0.1", 0), Mock)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    url = f"http://127.0.0.1:{server.server_port}"
    endpoints = ["ENDPOINT_URL", "ENDPOINT_URL_STS", "METADATA_ENDPOINT", "EC2_METADATA_SERVICE_ENDPOINT"]
    with tempfile.TemporaryDirectory() as home:
        Path(home, "config").write_text(CONFIG)
        Path(home, "token").write_text("dummy")
        Path(home, "keys.json").write_text('{"Version":1,"AccessKeyId":"PROGRAM","SecretAccessKey":"dummy"}')
        common = {f"AWS_{name}": url for name in endpoints} | {"HOME": home, "AWS_CONFIG_FILE": "config"}
        common |= {"AWS_REGION": "us-east-1", "SPOOR_INSTANCE_CREDENTIALS": "true"}
        for name, variables, expected in cases(url):
            print(f"{name}: {expected}")
            for way in ["spoor", "sdk"]:
                said = subprocess.check_output([program, way], env=common | variables, cwd=home, text=True)
                if said.split()[0] != expected:
                    print(f"    {way} differs: {said.strip()}")


if __name__ == "__main__":
    main()
