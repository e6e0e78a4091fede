"""Replaces the files that a request names by their content, which its id then covers."""

import os
from collections.abc import Mapping
from pathlib import Path

from msgspec.structs import replace

from riverbend.cohorts.code_list_files import read_code_list, read_file
from riverbend.cohorts.concept_sets import (
    ConceptSetExpression,
    describe_unknown_ids,
    expand_concept_sets,
)
from riverbend.cohorts.conversion import load_cohort
from riverbend.cohorts.reference_tables import embed_vocabulary_rows
from riverbend.cohorts.vocabulary import Vocabulary, open_vocabulary
from riverbend.model.request_file import (
    RequestDraft,
    RequestSource,
    check_keys,
    format_named_tables,
    load_request_draft,
    parse_table,
    validate_draft,
)
from riverbend.model.scalars import parse_boolean
from riverbend.model.schema import Schema
from riverbend.model.statistic import check_table_name
from riverbend.system.errors import InvalidRequestError, prefix_errors
from riverbend.system.text import escape_for_terminal, quote_value


def load_expanded_draft(source: RequestSource) -> RequestDraft:
    """Return the draft of a request that may name files. A dict's paths start at the cwd."""
    return RequestLoader().load_draft(source)


class RequestLoader:
    """Loads one request in two steps, since the second needs the schema of its datasets."""

    _vocabulary: Vocabulary | None = None

    def load_draft(self, source: RequestSource) -> RequestDraft:
        """Return the draft with the content of its code lists and cohorts."""
        return load_request_draft(source, self._expand_source)

    def embed_vocabulary(self, draft: RequestDraft, schema: Schema) -> RequestDraft:
        """Return the loaded draft with the rows that its SQL needs of the vocabulary's tables."""
        statistic = embed_vocabulary_rows(draft.statistic, schema, self._vocabulary)
        if statistic is not draft.statistic:
            validate_draft(draft := replace(draft, statistic=statistic))
        return draft

    def _expand_source(self, source: Mapping[str, object], directory: Path) -> Mapping[str, object]:
        request = parse_table(source, "the request")
        location = request.pop("vocabulary", None)
        path = None if location is None else _parse_path(location, "vocabulary")
        self._vocabulary = open_vocabulary(path, directory)
        return _expand_files(request, directory, self._vocabulary)


def _expand_files(
    request: dict[str, object], directory: Path, vocabulary: Vocabulary | None
) -> Mapping[str, object]:
    """Return request without any path. Its paths are relative to directory."""
    code_lists = parse_table(request.get("code_lists", {}), "code_lists")
    code_lists |= _expand_code_lists(code_lists, directory, vocabulary)
    cohorts = parse_table(request.get("cohorts", {}), "cohorts")
    for name, (path, _) in _list_files(cohorts, "cohorts").items():
        if path.suffix.lower() == ".sql":
            with prefix_errors(f"cohorts.{name}: {escape_for_terminal(str(path))}"):
                cohorts[name] = {"sql": read_file(directory / path)}
            continue
        cohort = load_cohort(directory / path, vocabulary, name)
        if names := cohort.code_lists.keys() & code_lists.keys():
            raise InvalidRequestError(
                f"code_lists.{min(names)} is also a concept set of cohorts.{name}; rename it"
            )
        sections = format_named_tables({name: cohort.sql}, cohort.code_lists)
        cohorts |= sections["cohorts"]
        code_lists |= sections["code_lists"]
    return request | {"code_lists": code_lists, "cohorts": cohorts}


def _parse_path(value: object, name: str) -> Path:
    if not isinstance(value, str | os.PathLike) or not str(value).strip():
        raise InvalidRequestError(f"{name} must be a path in quotes, got {quote_value(value)}")
    return Path(str(value).strip()).expanduser()


def _list_files(
    entries: Mapping[str, object], section: str, *optional_keys: str
) -> dict[str, tuple[Path, Mapping[str, object]]]:
    """Return the path and the keys of each entry that names a file."""
    files = {}
    for name, entry in entries.items():
        if isinstance(entry, Mapping) and "file" in entry:
            check_table_name(name, section)
            table: Mapping[str, object] = parse_table(entry, f"{section}.{name}")
            check_keys(table, f"{section}.{name}", ["file"], optional_keys)
            files[name] = _parse_path(entry["file"], f"{section}.{name}.file"), table
    return files


def _expand_code_lists(
    entries: Mapping[str, object], directory: Path, vocabulary: Vocabulary | None
) -> dict[str, object]:
    expanded: dict[str, object] = {}
    expressions = {}
    for name, (path, table) in _list_files(entries, "code_lists", "include_descendants").items():
        with prefix_errors(f"code_lists.{name}: {escape_for_terminal(str(path))}"):
            content = read_code_list(directory / path)
            if parse_boolean(table.get("include_descendants", False), "include_descendants"):
                content = _include_descendants(content, name)
        if isinstance(content, ConceptSetExpression):
            expressions[name] = content
        else:
            expanded[name] = {"codes": content}
    with prefix_errors("code_lists"):
        lists, unknown_ids = expand_concept_sets(list(expressions.values()), vocabulary)
        if unknown_ids:
            raise InvalidRequestError(describe_unknown_ids(unknown_ids))
    return expanded | {name: {"codes": ids} for name, ids in zip(expressions, lists, strict=True)}


def _include_descendants(
    content: ConceptSetExpression | tuple[str, ...], name: str
) -> ConceptSetExpression:
    if not isinstance(content, ConceptSetExpression):
        raise InvalidRequestError(
            "include_descendants needs a column concept_id; for text codes, list patterns such "
            f"as E11% and write LIKE ANY (${name})"
        )
    items = (replace(item, include_descendants=True) for item in content.items)
    return ConceptSetExpression(tuple(items))
