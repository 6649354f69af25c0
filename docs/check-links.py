#!/usr/bin/env python3
"""Fails if a relative link in a tracked Markdown file names a file or a heading that does not exist."""

import os
import re
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from functools import cache
from pathlib import Path
from urllib.parse import unquote, urlsplit

ROOT = Path(__file__).resolve().parent.parent
FENCED = re.compile(r"^ *(`{3,}|~{3,})[^`\n]*\n.*?^ *\1 *$", re.MULTILINE | re.DOTALL)
CODE = re.compile(r"(?<!`)(`+)(?!`).*?(?<!`)\1(?!`)")
LINK = re.compile(r"\]\(([^()\s]+)(?: \"[^\"]*\")?\)|^\[[^\]^]+\]: +(\S+)")
HEADING = re.compile(r"^#{1,6} +(.*?) *$", re.MULTILINE)


def prose(page: Path) -> str:
    """The page with its fenced blocks left blank, so that line numbers still hold."""
    return FENCED.sub(lambda block: "\n" * block[0].count("\n"), page.read_text())


@cache
def anchors(page: Path) -> set[str]:
    """The anchors that GitHub gives the page's headings. A repeated heading is numbered."""
    seen: Counter[str] = Counter()
    found = set()
    for heading in HEADING.findall(prose(page)):
        text = re.sub(r"\]\([^)]*\)", "", heading)
        slug = re.sub(r"[^\w\- ]", "", text.lower()).replace(" ", "-")
        found.add(f"{slug}-{seen[slug]}" if seen[slug] else slug)
        seen[slug] += 1
    return found


def links(page: Path) -> Iterator[tuple[int, str]]:
    for number, line in enumerate(prose(page).split("\n"), start=1):
        for link in LINK.finditer(CODE.sub("", line)):
            yield number, link[1] or link[2]


def fault(page: Path, link: str, tracked: set[Path]) -> str | None:
    url = urlsplit(link)
    if url.scheme or url.netloc:
        return None
    target = Path(os.path.normpath(page.parent / unquote(url.path))) if url.path else page
    if target not in tracked:
        return "no such tracked file"
    if url.fragment and target.suffix == ".md" and unquote(url.fragment) not in anchors(target):
        return "no such heading"
    return None


def main() -> int:
    names = subprocess.check_output(["git", "ls-files", "-z"], cwd=ROOT, text=True).split("\0")
    files = [ROOT / name for name in names if name and (ROOT / name).exists()]
    tracked = {*files, *(folder for file in files for folder in file.parents)}
    faults = [
        f"{page.relative_to(ROOT)}:{number}: {link}: {why}"
        for page in files
        if page.suffix == ".md"
        for number, link in links(page)
        if (why := fault(page, link, tracked))
    ]
    for line in faults:
        print(line)
    return 1 if faults else 0


if __name__ == "__main__":
    sys.exit(main())
