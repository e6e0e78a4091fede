import re

from riverbend.importing.mapping import load_mapping, validate_mapping
from riverbend.model.schema import load_schema
from tests.data.samples import SCHEMA


def test_documented_mapping_and_schema_are_valid(pytestconfig, tmp_path):
    guide = (pytestconfig.rootpath / "docs" / "import.md").read_text()
    mapping_text, schema_text, tables_text = re.findall(r"```toml\n(.*?)```", guide, re.DOTALL)
    (tmp_path / "mapping.toml").write_text(mapping_text)
    (tmp_path / "schema.toml").write_text(schema_text)
    validate_mapping(load_mapping(tmp_path / "mapping.toml"), SCHEMA)
    assert load_schema(tmp_path / "schema.toml").table == "labs"
    (tmp_path / "tables.toml").write_text(tables_text)
    assert load_schema(tmp_path / "tables.toml").get_table("drug").order_column == "day"
