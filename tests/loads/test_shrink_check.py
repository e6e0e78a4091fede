"""Whether an import is refused as too small does not depend on the excluded patients."""

from tests.loads.clinic import write_export


def write_drugs(directory, drug_patients):
    return write_export(
        directory,
        person=[(patient, 40) for patient in range(20)],
        visit=[(patient, f"V{patient}", "2024-01-01", "E11", 1) for patient in range(20)],
        drug=[(patient, f"V{patient}", 5) for patient in drug_patients],
    )


def test_row_counts_are_compared_before_exclusions(clinic, tmp_path):
    export = write_drugs(tmp_path, (1, 1, 1, 2, 3, 4, 5, 6, 7, 8))
    clinic.import_rows(export)
    (tmp_path / "opt-outs.txt").write_text("1\n")
    clinic.run_command("exclude-patients", tmp_path / "opt-outs.txt")
    assert "5 rows were left out" in clinic.import_rows(export).stderr
    outcome = clinic.import_rows(write_drugs(tmp_path, range(2, 9)), expected_exit_code=3)
    assert "from 10 to 7 rows" in outcome.stderr
    (tmp_path / "opt-outs.txt").write_text("\n".join(map(str, range(20))))
    clinic.run_command("exclude-patients", tmp_path / "opt-outs.txt")
    assert "now has 0 rows" in clinic.import_rows(export).stdout
