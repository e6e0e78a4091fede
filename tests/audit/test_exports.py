"""Real exports verify, and every change to one is found and located."""

import copy
import json
from decimal import Decimal

import pytest

from riverbend.audit.export import export_ledger, export_result
from riverbend.audit.ledger_lines import read_record
from riverbend.audit.lines import Codec, VerificationError, ViolationError, check_rendering
from riverbend.audit.verify import verify_export
from riverbend.deploy.authority import CertificateAuthority
from riverbend.protocol.encoding import encode
from riverbend.protocol.ledger import compute_record_hash
from riverbend.system.errors import InvalidRequestError, PermissionDeniedError
from riverbend.transport.identity import Verifier
from tests.console.studies import approve_study, restore_hospital_afterward, run_study, submit_study

PLAINTEXT_FIELDS = ("values", "salt", "noised_omitted_count")


def read_lines(path):
    return [json.loads(text) for text in path.read_text().splitlines()]


def list_entry_indexes(lines):
    return [index for index, line in enumerate(lines) if "position" in line]


def list_leaf_paths(value, path=()):
    """Yield the path of each scalar. Of a list, only the first and last items are visited."""
    if not isinstance(value, dict | list):
        yield path
    elif value:
        for key in value if isinstance(value, dict) else {0, len(value) - 1}:
            yield from list_leaf_paths(value[key], (*path, key))


def change_leaf(lines, index, path):
    lines = [*lines[:index], copy.deepcopy(lines[index]), *lines[index + 1 :]]
    parent = lines[index]
    for key in path[:-1]:
        parent = parent[key]
    value = parent[path[-1]]
    if isinstance(value, str):
        parent[path[-1]] = ("2" if value.startswith("1") else "1") + value[1:]
    else:
        parent[path[-1]] = not value if isinstance(value, bool) else (value or 0) + 1
    return lines


@pytest.fixture
def find_failure(history, tmp_path):
    def verify_lines(lines):
        path = tmp_path / "changed.jsonl"
        texts = (line if isinstance(line, str) else json.dumps(line) for line in lines)
        path.write_text("\n".join(texts))
        with pytest.raises(VerificationError) as failure:
            verify_export(path, history.ca_path)
        return failure.value

    return verify_lines


def test_ledger_export_shows_what_was_released(cluster, history):
    report = verify_export(history.ledger_path, history.ca_path)
    assert (report.hospital, report.release_count, report.notes) == ("hospital-01", 2, [])
    with cluster.connect("hospital-01-owner-1") as owner:
        assert report.budgets == [owner.get_budget(cluster.datasets[0])]
    lines = read_lines(history.ledger_path)
    debits = [line for line in lines if line.get("type") == "debit"]
    expected_values = [result.partials["hospital-01"] for result in history.results[:2]]
    assert [debit["values"] for debit in debits] == expected_values
    assert (debits[0]["epsilon"], debits[0]["parameters"]) == ("0.1", {"age": "18"})
    request = next(line["request"] for line in lines if line.get("type") == "integration")
    assert request["draft"]["statistic"]["sql"] == history.request.sql
    assert "payload" not in request
    assert history.ledger_path.stat().st_mode & 0o077 == 0


def test_every_changed_field_names_its_entry(history, find_failure):
    lines = read_lines(history.ledger_path)
    for index, line in enumerate(lines[1:], 1):
        for path in list_leaf_paths(line):
            failure = find_failure(change_leaf(lines, index, path))
            assert failure.line_number == index + 1, (path, failure)
            if "position" in line:
                assert f"position {line['position']} " in str(failure)


def test_removed_reordered_repeated_and_truncated_entries_are_named(history, find_failure):
    lines = read_lines(history.ledger_path)
    indexes = list_entry_indexes(lines)
    for index, next_index in zip(indexes, [*indexes[1:], None], strict=True):
        position = lines[index]["position"]
        failures = {
            "truncated": find_failure(lines[:index]),
            "malformed": find_failure([*lines[:index], json.dumps(lines[index])[:-9]]),
        }
        if next_index:
            swapped = list(lines)
            swapped[index], swapped[next_index] = lines[next_index], lines[index]
            failures["out of order"] = find_failure(swapped)
            failures["removed"] = find_failure(lines[:index] + lines[index + 1 :])
        for cause, failure in failures.items():
            assert failure.position == position and cause in str(failure)
        assert find_failure(lines[: index + 1] + lines[index:]).position == position + 1


def test_recomputed_hashes_do_not_hide_a_change(history, find_failure):
    lines = read_lines(history.ledger_path)
    codec = Codec(Verifier(history.ca_path.read_bytes()))
    for line in lines:
        if line.get("type") == "certificate":
            codec.read_certificate(line)
    debit, *later_entries = (
        lines[index]
        for index in list_entry_indexes(lines)
        if index >= next(i for i, line in enumerate(lines) if line.get("type") == "debit")
    )

    def update_hash(line):
        line["hash"] = compute_record_hash(encode(read_record(codec, line)[0])).hex()

    debit["parameters"]["age"] = "19"
    update_hash(debit)
    assert find_failure(lines).position == debit["position"]
    for previous, line in zip([debit, *later_entries], later_entries, strict=False):
        line["previous_hash"] = previous["hash"]
        update_hash(line)
    assert "does not end in the signed head" in str(find_failure(lines))


def test_hidden_values_and_added_fields_are_named(history, find_failure):
    lines = read_lines(history.ledger_path)
    index, debit = next(item for item in enumerate(lines) if item[1].get("type") == "debit")
    for replacement, cause in (
        ({k: v for k, v in debit.items() if k not in PLAINTEXT_FIELDS}, "values of run"),
        (debit | {"comment": "approved by the board"}, "'comment'"),
        ('{"epsilon": "0.001", ' + json.dumps(debit)[1:], "repeats a field"),
        ("[" * 100_000, "malformed"),
    ):
        failure = find_failure([*lines[:index], replacement, *lines[index + 1 :]])
        assert failure.position == debit["position"] and cause in str(failure)


def test_payload_that_is_not_canonical_is_kept_and_must_match_its_fields(cluster):
    with cluster.connect("hospital-01-owner-1") as owner:
        credentials = owner.asynchronous.credentials
    fields = {"kind": "approve", "dataset": cluster.datasets[0], "request_id": "1"}
    signed, codec = credentials.sign("decision", encode(fields)), Codec(credentials.verifier)
    line = codec.write_field("decision", signed)
    assert "payload" in line and codec.read_field("decision", line) == signed
    changed_line = line | {"kind": "reject"}
    expected = codec.write_field("decision", codec.read_field("decision", changed_line))
    with pytest.raises(ViolationError, match="'kind'"):
        check_rendering(changed_line, expected)


def test_export_survives_an_editor(history, tmp_path):
    path, lines = tmp_path / "saved.jsonl", read_lines(history.ledger_path)
    texts = [json.dumps(line, ensure_ascii=False, sort_keys=True) for line in lines]
    path.write_text("\r\n".join([*texts, "", ""]), encoding="utf-8-sig")
    assert verify_export(path, history.ca_path).release_count == 2


def test_other_authorities_versions_and_files_are_refused(history, tmp_path):
    other_authority = CertificateAuthority.create(tmp_path / "authority")
    for path in (history.ledger_path, history.result_path):
        with pytest.raises(VerificationError, match="CA did not issue"):
            verify_export(path, other_authority.certificate_path)
    path = tmp_path / "export.jsonl"
    for content, cause in (
        (b"", "not a Riverbend export"),
        (history.ledger_path.read_text().encode("utf-16"), "UTF-8"),
        (b'{"format": "riverbend-ledger", "version": 7}', "format version 7"),
    ):
        path.write_bytes(content)
        with pytest.raises(InvalidRequestError, match=cause):
            verify_export(path, history.ca_path)
    with pytest.raises(InvalidRequestError, match="not a PEM certificate"):
        verify_export(history.ledger_path, history.ledger_path)


def test_failed_export_keeps_the_earlier_file(cluster, tmp_path):
    path = tmp_path / "ledger.jsonl"
    path.write_text("earlier")
    with cluster.connect("hospital-01-operator") as operator, pytest.raises(PermissionDeniedError):
        export_ledger(operator, path)
    assert [item.read_text() for item in tmp_path.iterdir()] == ["earlier"]


def test_result_export_is_recombined(history, find_failure):
    report, result = verify_export(history.result_path, history.ca_path), history.results[-1]
    assert (report.rows, report.intervals) == (result.rows, result.intervals)
    assert (report.contributors, report.excluded) == (result.contributors, result.excluded)
    assert "not signed" in report.notes[0]
    lines = read_lines(history.result_path)
    for index, line in enumerate(lines[1:], 1):
        # A certificate line may come between the removed line and the one that shows its absence.
        line_number = find_failure(lines[:index] + lines[index + 1 :]).line_number
        assert line_number in (index + 1, index + 2)
        for path in set(list_leaf_paths(line)) - {("reason",)}:
            failure = find_failure(change_leaf(lines, index, path))
            assert failure.line_number == index + 1, (path, failure)
    assert "added" in str(find_failure([*lines, lines[-1]]))


def test_an_edited_version_excuses_no_interval_of_a_new_request(history, find_failure):
    lines = read_lines(history.result_path)
    lines[0]["version"], lines[-1]["intervals"]["visits"] = 2, [-1.5, 1.5]
    assert find_failure(lines).line_number == len(lines)


def test_partial_of_another_run_is_refused(history, find_failure, tmp_path):
    export_result(history.results[0], tmp_path / "other.jsonl")
    other_lines, lines = read_lines(tmp_path / "other.jsonl"), read_lines(history.result_path)
    certificates = [line for line in other_lines if line.get("type") == "certificate"]
    partial = next(line for line in other_lines if line.get("type") == "partial")
    index = next(i for i, line in enumerate(lines) if line.get("type") == "exclusion")
    failure = find_failure([*lines[:index], *certificates, partial, *lines[index + 1 :]])
    assert "answers another run" in str(failure)


def test_ledger_verifies_after_a_restore_of_every_disk(create_cluster, tmp_path):
    cluster = create_cluster(hospital_count=1)
    kept_request = approve_study(cluster, submit_study(cluster))
    run_study(cluster, kept_request)
    with restore_hospital_afterward(cluster, tmp_path):
        lost_request = approve_study(cluster, submit_study(cluster))
        for request in (kept_request, lost_request):
            run_study(cluster, request)
        with cluster.connect("hospital-01-owner-1") as owner:
            owner.revoke_request(lost_request.id)
            assert export_ledger(owner, tmp_path / "ledger.jsonl") is None
    assert run_study(cluster, kept_request).state == "complete"
    with cluster.connect("hospital-01-owner-1") as owner:
        assert export_ledger(owner, tmp_path / "ledger.jsonl") == tmp_path / "ledger.1.jsonl"
    earlier = verify_export(tmp_path / "ledger.1.jsonl", cluster.directory / "authority/ca.pem")
    assert earlier.release_count == 3
    report = verify_export(tmp_path / "ledger.jsonl", cluster.directory / "authority/ca.pem")
    assert (report.recovered_count, report.release_count) == (2, 2)
    assert report.budgets[0].spent == Decimal("0.4")
    assert "recovered from receipts" in report.notes[0]


def test_an_export_keeps_each_different_file_at_its_path(history, tmp_path):
    path, contents = tmp_path / "result.jsonl", []
    for result in (history.results[0], history.results[-1], history.results[0]):
        export_result(result, path)
        contents.append(path.read_bytes())
        assert export_result(result, path) is None
    names = ["result.1.jsonl", "result.2.jsonl", "result.jsonl"]
    assert sorted(item.name for item in tmp_path.iterdir()) == names
    assert [(tmp_path / name).read_bytes() for name in names] == contents
