"""Follows docs/upgrade.md on a network that release 0.2 has deployed and used."""

from tests.deploy.test_upgrade_from_first_release import check_upgrade

SECOND_RELEASE_COMMIT = "ba74bd4"


def test_a_network_keeps_its_history_and_a_late_hospital_is_not_charged(tmp_path):
    check_upgrade(tmp_path, SECOND_RELEASE_COMMIT, "0.2.0", "deadline")
