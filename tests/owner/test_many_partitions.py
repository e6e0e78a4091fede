"""A scan of under a second meets the default deadline, also over an index with many values."""

from riverbend.model.schema import Column, Index, Schema
from tests.console.studies import approve_study, run_study, submit_study

COLUMNS = Column("patient_id", "identifier"), Column("code", "integer", maximum=2**31 - 1)
SCHEMA = Schema("visits", "patient_id", COLUMNS, indexes=(Index("code"),))
SQL = "SELECT COUNT(DISTINCT patient_id) FROM visits WHERE code > 0"


def test_first_run_over_many_partitions_meets_the_default_deadline(create_cluster, tmp_path):
    path = tmp_path / "visits.csv"
    path.write_text("patient_id,code\n" + "".join(f"{n // 5},{n + 1}\n" for n in range(150_000)))
    cluster = create_cluster(hospital_count=1, schema=SCHEMA, data_files=[str(path)])
    request = approve_study(cluster, submit_study(cluster, sql=SQL))
    assert run_study(cluster, request).excluded == {}
