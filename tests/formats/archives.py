"""The stored clusters of all releases."""

import re

from riverbend.deploy.addresses import choose_addresses
from riverbend.protocol.version import SOFTWARE_VERSION
from tests.formats.fixture import ARCHIVE_DIRECTORY

ARCHIVE_NAMES = sorted(path.name for path in ARCHIVE_DIRECTORY.glob("*.tar.xz"))
CURRENT_ARCHIVE_NAME = f"{SOFTWARE_VERSION}.tar.xz"
ADDRESS_PATTERN = re.compile(r"127\.[0-9.]+:[0-9]+")


def replace_addresses(directory):
    """Give the nodes unused addresses, so that several copies can run on one machine."""
    texts = {path: path.read_text() for path in directory.rglob("*.toml")}
    old_addresses = set(ADDRESS_PATTERN.findall("".join(texts.values())))
    addresses = dict(zip(old_addresses, choose_addresses(len(old_addresses)), strict=True))
    for path, text in texts.items():
        path.write_text(ADDRESS_PATTERN.sub(lambda match: addresses[match[0]], text))
