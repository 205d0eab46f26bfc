"""Turn the licence files of installed packages into record files for `bodega demo`.

    python examples/collect_licenses.py corpus && bodega demo corpus/*.jsonl

Each client gets a group of Python and Debian packages, and each paragraph is a record. Licences
repeat their boilerplate, so the clients overlap naturally.
"""

import argparse
import importlib.metadata
import json
import re
from pathlib import Path

LICENSE_NAME = re.compile(r"licen[cs]e|copying|copyright|notice", re.IGNORECASE)


def find_license_files():
    """Yield the licence files of one package at a time."""
    for distribution in sorted(importlib.metadata.distributions(), key=lambda package: package.name):
        files = (file for file in distribution.files or () if file.suffix not in (".py", ".pyc"))
        yield [Path(file.locate()) for file in files if LICENSE_NAME.search(file.name)]
    for path in sorted(Path("/usr/share/doc").glob("*/copyright")):
        yield [path]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--clients", type=int, default=6)
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    packages = list(find_license_files())
    for index in range(arguments.clients):
        paths = [
            path for package in packages[index :: arguments.clients] for path in package if path.is_file()
        ]
        texts = (path.read_text(encoding="utf-8", errors="replace") for path in paths)
        paragraphs = [
            part.strip() for text in texts for part in re.split(r"\n\s*\.?\s*\n", text) if part.strip()
        ]
        output_path = arguments.output_directory / f"packages-{index + 1}.jsonl"
        output_path.write_text("".join(json.dumps({"text": text}) + "\n" for text in paragraphs))
        print(f"{output_path}: {len(paragraphs)} paragraphs from {len(paths)} files")


if __name__ == "__main__":
    main()
