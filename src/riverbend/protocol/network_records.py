"""The facts about the whole network, of which every hospital keeps a copy for the hub."""

from typing import Literal

import msgspec

from riverbend.protocol.documents import Document
from riverbend.protocol.encoding import Count, Name, Signed


class MembershipDocument(Document, frozen=True, kw_only=True):
    """The admin's removal or admission of a hospital. The highest number wins, then a removal."""

    owner: Name
    is_removed: bool
    number: Count


class Departure(msgspec.Struct, frozen=True):
    """A removed hospital's votes at its certificates' revocation. The highest number wins."""

    number: Count
    # False if the hospital has connected with a new certificate since.
    is_active: bool = True
    # The (request id, dataset, vote) of each of its votes against a request.
    negative_votes: list[tuple[Name, Name, Literal["rejected", "withdrawn"]]] = []
    # The pending requests on which it had not voted.
    undecided_request_ids: list[Name] = []


class NetworkRecords(msgspec.Struct, frozen=True):
    """A hospital stores these as it gets them, and only the hub merges them."""

    # Increases with each change. Only the versions that one session has seen are comparable.
    version: Count = 0
    # PEM certificate revocation lists. Empty if there are none.
    revocation_list: bytes = b""
    # The signed MembershipDocument in force for each hospital that has one.
    memberships: list[Signed] = []
    # Each known hospital, with every Report.ledger_origin that it has had.
    roster: dict[Name, list[bytes]] = {}
    # The latest signed CatalogDocument of each catalog.
    catalogs: list[Signed] = []
    # By hospital.
    departures: dict[Name, Departure] = {}
    # The hospitals whose first connection, admission or removal too few hospitals have stored.
    uncertain_names: list[Name] = []
    # The requests whose entry of catalogs too few hospitals have stored.
    uncertain_catalog_ids: list[Name] = []
    # The hub's current generation and its last predecessors. A hospital that has stored these has
    # already shown whatever the hub had lost before each of them.
    generations: list[Count] = []
