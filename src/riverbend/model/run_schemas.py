"""The datasets' schemas, for a result whose request has no record of what they prove."""

from collections.abc import Mapping
from typing import NamedTuple

from riverbend.model.schema import Schema

# By owner: the schema of its dataset, and the id of the publication that has it.
Publications = dict[str, tuple[Schema, str]]


class RunSchemas(NamedTuple):
    """The known schemas of a run's datasets."""

    schemas: tuple[Schema, ...] = ()
    # Whether they are those that every contributor answered from. A later one can be narrower.
    is_exact: bool = False


def select_schemas(publications: Publications, publication_ids: Mapping[str, str]) -> RunSchemas:
    """Return the schemas for a run whose contributors answered from publication_ids."""
    known_ids = {(owner, text) for owner, (_, text) in publications.items() if text}
    schemas = tuple(dict.fromkeys(schema for schema, _ in publications.values()))
    return RunSchemas(schemas, bool(schemas) and known_ids.issuperset(publication_ids.items()))
