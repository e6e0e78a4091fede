"""An OMOP vocabulary on the user's own machine: a directory with one file for each table."""

import glob
import os
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Any

from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import escape_for_terminal
from riverbend.system.toml_files import read_text

if TYPE_CHECKING:
    import duckdb

VOCABULARY_VARIABLE = "RIVERBEND_VOCABULARY"
# The concepts of the synthetic data. A directory of this name takes precedence.
SYNTHETIC_NAME = "synthetic"
SYNTHETIC_DIRECTORY = Path(__file__).parent / "synthetic_vocabulary"
TABLE_NAMES = (
    "concept",
    "concept_ancestor",
    "concept_class",
    "concept_relationship",
    "concept_synonym",
    "domain",
    "drug_strength",
    "relationship",
    "source_to_concept_map",
    "vocabulary",
)
MISSING_VOCABULARY_ADVICE = (
    f'set vocabulary = "DIRECTORY" in the request file, or {VOCABULARY_VARIABLE}'
)
_MAX_HEADER_LENGTH = 4096

VocabularySource = str | os.PathLike[str] | None


class Vocabulary:
    """Queries the files in place, each time with one pass over each table that is read."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory

    def _find_file(self, name: str) -> Path:
        paths = {path.name.lower(): path for path in self.directory.iterdir()}
        if path := paths.get(f"{name}.parquet") or paths.get(f"{name}.csv"):
            return path
        raise InvalidRequestError(f"it has no file {name.upper()}.csv or {name}.parquet")

    def query_rows(
        self, sql: str, table_names: Collection[str], parameters: Mapping[str, object] | None = None
    ) -> list[tuple[Any, ...]]:
        """Return the rows of sql, which reads the tables table_names."""
        import duckdb

        try:
            with duckdb.connect(config={"autoinstall_known_extensions": False}) as database:
                # A cursor has no progress bar. Disabling it fails in a notebook without ipywidgets.
                connection = database.cursor()
                for name in table_names:
                    self._open_table(connection, name).create_view(name)
                # sql can hold a part of a request, which must not embed any other file.
                paths = [str(path.absolute()) for path in map(self._find_file, table_names)]
                connection.execute("SET allowed_paths = ?", [[*paths, *map(glob.escape, paths)]])
                connection.execute("SET enable_external_access = false")
                return connection.execute(sql, parameters).fetchall()
        except (duckdb.Error, OSError, ValueError, InvalidRequestError) as error:
            raise self._build_error(error) from None

    def _build_error(self, cause: Exception) -> InvalidRequestError:
        lines = " ".join(str(cause).splitlines()[:3])[:400]
        return InvalidRequestError(
            escape_for_terminal(f"cannot query the vocabulary {self.directory}: {lines}")
        )

    def _open_table(
        self, connection: "duckdb.DuckDBPyConnection", name: str
    ) -> "duckdb.DuckDBPyRelation":
        path = self._find_file(name)
        pattern = glob.escape(str(path.absolute()))
        if path.suffix.lower() == ".parquet":
            rows = connection.read_parquet(pattern)
        else:
            # Athena's files have tabs and no quoting.
            header = read_text(path, _MAX_HEADER_LENGTH).partition("\n")[0]
            delimiter, quote = ("\t", "") if "\t" in header else (",", '"')
            rows = connection.read_csv(
                pattern,
                header=True,
                auto_detect=False,
                delimiter=delimiter,
                quotechar=quote,
                escapechar=quote,
                columns=dict.fromkeys(_parse_header(header.split(delimiter), path), "VARCHAR"),
            )
        return rows.project(", ".join(map(_convert_column, filter(str.isidentifier, rows.columns))))


def _parse_header(items: list[str], path: Path) -> list[str]:
    """Return a distinct name for each column. Only the CDM's names are identifiers."""
    names = [item.strip('"') for item in items]
    # After ", " in the header, every value would start with a space, and match no condition.
    if sum(map(str.isidentifier, names)) < 2 or any(item.startswith(" ") for item in items):
        raise InvalidRequestError(
            f"line 1 of {path.name} must have the CDM's column names, separated only by tabs or "
            "only by commas"
        )
    return [
        name.rstrip() if name.rstrip().isidentifier() else f"column {index}"
        for index, name in enumerate(names)
    ]


def _convert_column(name: str) -> str:
    """Return the select item that gives the column name its type in the CDM."""
    name = name.lower()
    value = f"nullif(\"{name}\"::VARCHAR, '')"
    if "concept_id" in name or name.endswith(("_separation", "_size")):
        value = f'"{name}"::BIGINT'
    elif name.endswith("_value"):
        value = f'"{name}"::DOUBLE'
    elif name.endswith("_date"):
        value = f"strptime({value}[:10], ['%Y%m%d', '%Y-%m-%d'])::DATE"
    return f'{value} AS "{name}"'


def open_vocabulary(source: VocabularySource, base_directory: Path = Path()) -> Vocabulary | None:
    """Return the vocabulary at source, or else that of VOCABULARY_VARIABLE, or else None."""
    if source is None:
        source, base_directory = os.environ.get(VOCABULARY_VARIABLE), Path()
    if not source:
        return None
    directory = base_directory / Path(source).expanduser()
    is_shipped = str(source) == SYNTHETIC_NAME and not directory.exists()
    return Vocabulary(SYNTHETIC_DIRECTORY if is_shipped else directory)
