"""A further node for a local cluster, which waits for `group add`."""

from riverbend.deploy.addresses import choose_addresses
from riverbend.deploy.authority import CertificateAuthority
from riverbend.deploy.configuration import create_node_config
from riverbend.system.configuration import Member, get_node_role


def provision_joiner(cluster, group, name, **fields):
    """Write the node's files, and return its configuration. fields are those of NodeConfig."""
    path = cluster.get_config_path(name)
    template = cluster.load_node_config(cluster.get_node_names(group)[0])
    authority = CertificateAuthority(cluster.directory / "authority")
    files = authority.issue_identity(name, get_node_role(group), group, path.parent)
    create_node_config(
        path,
        files,
        members=[*template.members, Member(name, *choose_addresses(2))],
        data_directory=str(cluster.directory / "data" / name),
        witness_directory=None,
        hub_addresses=template.hub_addresses,
        worker_count=1,
        joining=True,
        **fields,
    )
    return cluster.load_node_config(name)
