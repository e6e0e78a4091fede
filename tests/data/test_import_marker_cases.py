"""A NULL marker means the same in every column of a file, in any case of its letters."""

import pytest

from riverbend.system.errors import InvalidRequestError
from tests.data.exports import import_values
from tests.data.test_import_kinds import TEXT, create_csv
from tests.data.test_import_records import AGE, import_export, write_schema


@pytest.mark.parametrize("marker", ["(NULL)", "(Null)", "[null]", "N/a", "#n/a"])
def test_an_unambiguous_marker_is_null_in_open_text(tmp_path, marker):
    assert import_values(tmp_path, TEXT, create_csv(marker)) == [str(None)]


@pytest.mark.parametrize("marker", ["NAN", "na", "NONE", "nat"])
def test_a_word_is_refused_only_if_it_is_null_in_a_numeric_column(tmp_path, marker):
    schema = write_schema(tmp_path, f"code = {{ type = {TEXT} }}\nage = {{ type = {AGE} }}")
    with pytest.raises(InvalidRequestError, match="may be a text or a missing value"):
        import_export(tmp_path, schema, f"person,code,age\n1,{marker},{marker}\n")
    assert import_values(tmp_path, TEXT, create_csv(marker)) == [marker]
