"""The request files in examples/, by the schema that they read."""

from pathlib import Path

EXAMPLES_DIRECTORY = Path(__file__).parents[1] / "examples"
OMOP_EXAMPLE_PATHS = sorted(EXAMPLES_DIRECTORY.glob("omop/*.toml"))
# Those with a declared analysis, whose SQL does not aggregate across patients.
STUDY_EXAMPLE_PATHS = sorted(EXAMPLES_DIRECTORY.glob("studies/*.toml"))
# The others of the default schema.
EXAMPLE_PATHS = sorted(
    set(EXAMPLES_DIRECTORY.rglob("*.toml")).difference(OMOP_EXAMPLE_PATHS, STUDY_EXAMPLE_PATHS)
)
