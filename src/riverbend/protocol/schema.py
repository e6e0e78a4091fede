"""The schema that a dataset has unless its hospital names another."""

from riverbend.model.schema import SCHEMA_DIRECTORY, Schema, load_schema


def load_default_schema() -> Schema:
    """Return the schema of the patient-visit table."""
    return load_schema(SCHEMA_DIRECTORY / "visits.toml")
