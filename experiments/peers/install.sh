#!/bin/bash
# Installs what run.py needs: the peers and a browser's driver in the directory given, and Debian's Chromium if there is none.
set -euo pipefail
python3 -m venv "$1"
"$1/bin/pip" install --quiet chdb duckdb playwright
command -v chromium > /dev/null || { apt-get update -qq && apt-get install -qq --yes chromium > /dev/null; }
