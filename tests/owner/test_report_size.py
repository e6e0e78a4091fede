"""A report is one command in the hub's log, so its size is bounded for any number of datasets."""

from msgspec.structs import replace

from riverbend.owner.leader.receipts import ReceiptBuilder
from riverbend.protocol.encoding import encode
from tests.owner.state_harness import DATASET, UNIT, OwnerHarness


def test_a_new_session_divides_the_schemas_among_reports():
    owner = OwnerHarness()
    schema = owner.state.governance.datasets[DATASET].schema
    schema = replace(schema, columns=schema.columns * 100)
    for index in range(40):
        assert owner.publish_dataset("a", UNIT, f"hospital-01/table-{index}", schema) is None
    builder = ReceiptBuilder(owner.state, None, owner.state.ledger.position)
    reports = []
    while (report := builder.build_report(session=1, number=1)).schemas:
        reports.append(report)
    sizes = [len(encode(report)) for report in reports]
    assert max(sizes) < 2**20 < sum(sizes) / 2
    names = list(owner.state.governance.datasets)
    assert [name for report in reports for name in report.schemas] == names
    assert [budget.dataset for report in reports for budget in report.budgets] == names
