"""A ledger entry tells a data owner what was released, whatever its author called it."""

from tests.console.studies import approve_study, fetch_pages, run_study, submit_study


def test_ledger_entry_names_the_columns_behind_an_alias(cluster):
    sql = "SELECT diagnosis_code LIKE 'F32%' AS is_weekend, COUNT(*) FROM visits GROUP BY 1"
    run_study(cluster, approve_study(cluster, submit_study(cluster, sql=sql)))
    with cluster.connect("hospital-01-owner-1") as owner:
        (debit,) = owner.list_debits(cluster.datasets[0])
    (text,) = fetch_pages(cluster, "hospital-01-owner-1", [f"ledger/{debit.position}"])
    assert "diagnosis_code LIKE" in text
