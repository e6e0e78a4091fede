"""The steps after an upgrade that let a stored request run again."""

from tests.formats.fixture import DATA_OWNER, DATASET


def renew_request(cluster, request_id):
    """Confirm the dataset, resubmit and approve the request, and return the id that now runs."""
    with cluster.connect("hospital-01-operator") as operator:
        operator.confirm_dataset(DATASET)
    with cluster.connect("rika") as rika, cluster.connect(DATA_OWNER) as data_owner:
        return data_owner.approve_request(rika.resubmit_request(request_id).id).id
